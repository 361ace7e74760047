"""What a switch's own system calls the interface that its container has as `eth1`."""

import re

SONIC_LANES = 4  # for each port of the virtual switch


def sonic_name(interface: str, lanes: int = SONIC_LANES) -> str:
    found = re.fullmatch(r"eth([1-9]\d*)", interface)
    return f"Ethernet{lanes * (int(found[1]) - 1)}" if found else interface


def eos_name(interface: str) -> str:
    """The interface's name in EOS, with what `show` commands shorten spelt out."""
    if bundle := re.fullmatch(r"(?i:po|port-channel)([1-9]\d*)", interface):
        return f"Port-Channel{bundle[1]}"
    found = re.fullmatch(r"(?i:et|eth|ethernet)([1-9]\d*(?:[_/]\d+)*)", interface)
    return f"Ethernet{found[1].replace('_', '/')}" if found else interface
