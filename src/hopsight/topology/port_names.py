"""What a switch's own system calls the interface that its container has as `eth1`."""

import re

SONIC_LANES = 4  # for each port of the virtual switch


def sonic_name(interface: str) -> str:
    found = re.fullmatch(r"eth([1-9]\d*)", interface)
    return f"Ethernet{SONIC_LANES * (int(found[1]) - 1)}" if found else interface


def eos_name(interface: str) -> str:
    found = re.fullmatch(r"(?:eth|[Ee]t)([1-9]\d*(?:[_/]\d+)*)", interface)
    return f"Ethernet{found[1].replace('_', '/')}" if found else interface
