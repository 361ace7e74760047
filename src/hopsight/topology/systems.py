"""The switches' operating systems that `hopsight mirror-config` can print for."""

import re
from typing import Literal, get_args

System = Literal["sonic", "sonic-spectrum", "sonic-tofino", "eos"]


def system_of(platform: str) -> System | None:
    """The system that an inventory's platform names. `sonic` alone is left open, since it does not say which chip it
    runs on."""
    words = set(re.split("[^a-z]+", platform.lower()))
    if words & {"eos", "ceos", "veos"}:
        return "eos"
    return next((system for system in get_args(System) if "-" in system and words >= {*system.split("-")}), None)
