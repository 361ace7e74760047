"""The arms of experiments: ways through the fabric that are spelled out switch by switch, and marked only in part.

A probe wears one layer of IP-in-IP for each switch of its `route`. Layer h is the outermost as the probe enters hop h,
so that layer's DSCP decides whether hop h copies it on the way in, and hop h - 1 on the way out. The innermost header
counts as the layer after the last.
"""

import numpy as np

from hopsight.topology.routes import MAX_HOPS

ANY_PROBER = 255
LONGEST_RUN = 32  # derived: the analyzers keep a bit for each probe of a run
ARM = np.dtype(
    [
        ("number", "i4"),  # its cell's tag for it, anything but 0. Readings and losses carry it
        ("group", "i4"),  # loopbacks of one group that leave the choice of prober open are all sent by the same one
        ("rate", "f4"),  # probes a second
        ("first", "i4"),  # for the kinds RACKS and NICS, the rack or NIC to which it goes on after its route
        ("unmarked", "u4"),  # bit h leaves the mark off layer h. A probe to a host, and its reply, keep it
        ("foci", "u4"),  # bit h asks for a reading at hop h
        ("port", "u2"),  # its source port; 0 for a new one each time
        ("kind", "u1"),  # as in a segment: SWITCHES for a loopback
        ("prober", "u1"),  # that sends a loopback, or ANY_PROBER. A rack's probes always come from that rack's prober
        ("traffic", "u1"),
        ("large", "u1"),
        ("marked", "u1"),  # if not, no layer is
        ("run", "u1"),  # probes that are sent back to back
        ("every", "u1"),  # as in a segment
        ("plain_dscp", "u1"),  # of the layers with no mark. The prober fills it in
        ("hops", "u1"),  # of its route. A probe to a host may have any number, from 0 to all the levels
        ("route", "i4", MAX_HOPS),  # from a top switch on
    ],
    align=True,
)
NO_ARMS = np.zeros(0, ARM)
