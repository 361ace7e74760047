"""Which probes are sent through a switch."""

from dataclasses import dataclass

from hopsight.topology.graph import NONE


@dataclass
class Aim:
    """The probes that are suspected."""

    way: int
    cell: int
    port: int = NONE
    side: int = NONE  # beyond which the neighbours could have lost the same probes
    to_prober: int = NONE  # a top switch's port, if all that it lost came from the prober there or went to it
    maybe_to_probers: tuple[int, ...] = ()  # any of which may be that port, if an alert of 0.2.0 does not say which
    only_port: int = NONE  # any port that nearly all its losses used, if the fault that fits best is wider
