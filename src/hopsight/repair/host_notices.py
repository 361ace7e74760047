"""The kinds of notice that concern a server, and what is said of it under each."""

SILENCES = "hosts_off", "hosts_silent"
PORT_TROUBLE = "host_port_silent", "last_hop_loss"
OF_HOSTS = {  # the verdict `hosts`, by the kind of notice that leads to it
    "hosts_off": "hopsight cannot say. Nothing leaves the switch for this server: it is off, or its link is dead.",
    "hosts_silent": "hopsight cannot say. Probes get to its switch, and it answers none. A server that is down, "
    "a firewall and a cable that drops everything all look like this.",
    "hosts_overloaded": "The delay is likely the servers' own: its rack answers later than a switch's queue would make "
    "it. Loss at its ports is hard to measure meanwhile.",
}
UNTESTED = [  # at a server's own port
    "packets of more than 1,500 bytes, RDMA, and pause frames outside a lossless class",
    "loss while the server is slow to answer, and outages of its link of under 6 s, which look the same",
]
