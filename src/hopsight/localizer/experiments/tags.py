"""An arm's number says all that a reader needs to know of it. So a standby, which ordered no arm, reads each alike.

A *site* is what one experiment tests: a switch, a way of sending probes through it, and a class of traffic.
"""

from hopsight.base.jit import step

# The ways of sending. Between them ABOVE and BELOW enter and leave a switch by each of its links.
ABOVE = 0  # loopbacks that come from a neighbour above, and go back to one
BELOW = 1  # the same with the neighbours below
ROUTED = 2  # probes to hosts, and their replies
SENDINGS = 3

# An arm's role.
EXTENT = 0  # through a fault that has been shown, to learn which traffic it spares. The baseline's losses have 0 too
OWN = 1  # through the site's switch
OWN_PORT = 2  # the same, to one NIC
TWIN = 3  # an OWN arm with a sibling in the switch's place
UPLINK = 4  # a loopback over an uplink of a ToR whose replies are lost
SURVEY = 5  # it serves only the screen and the map of gear
FOLLOW = 6  # through a fault that has been shown
REPLAY = 7  # a lost probe's flow again

MOST_FLOWS = 8
OF_CENSUS = 2  # the flow that is given to the census, where it must stand in for arms


@step
def tag_of(node, sending, traffic, role, is_long, is_large, flow):
    """`flow` tells a site's REPLAY arms apart, and its EXTENT arms."""
    return node << 12 | sending << 10 | traffic << 8 | flow << 5 | is_long << 4 | is_large << 3 | role


@step
def site_of(tag):
    return tag >> 12, tag >> 10 & 3, tag >> 8 & 3


@step
def role_of(tag):
    return tag & 7


@step
def flow_of(tag):
    return tag >> 5 & MOST_FLOWS - 1


@step
def is_of_census(tag):
    return role_of(tag) == OWN and flow_of(tag) == OF_CENSUS


@step
def has_long_runs(tag):
    return tag & 16 != 0


@step
def has_large_probes(tag):
    return tag & 8 != 0
