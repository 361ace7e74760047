"""The host that a name means, where a scheduler or an inventory spells it otherwise than the topology. No I/O."""

import re
import socket
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress

LONGEST_NAME = 255  # as in DNS
MOST_DOTS = 8  # chosen: a name is cut at no later one, which bounds the work for it
ADDRESS, IPV4_IN_IPV6 = re.compile(r"([0-9a-fA-F:.]+)(/[0-9]+)?"), bytes(10) + b"\xff\xff"


class HostNames:
    def __init__(self, hosts: Iterable[str]) -> None:
        self._whole, self._short = dict[str, str | None](), dict[str, str | None]()  # None: several hosts'
        for host in dict.fromkeys(hosts):
            whole, *shorter = _forms_of(host)
            for names, form in ((self._whole, whole), *((self._short, form) for form in shorter)):
                names[form] = None if form in names else host

    def meant(self, given: Iterable[str], named: set[str]) -> dict[str, str]:
        """The host's name or address for each given name that means one host. `named` are the hosts that the same
        request has as the topology spells them.

        Two names with different domains are two machines, such as a server and its BMC, or two halls' servers. If both
        could be one host, neither is taken for it.
        """
        addresses, found = dict[str, str](), dict[str, tuple[str, str]]()
        for name in (name for name in given if len(name) <= LONGEST_NAME):
            bare = name.rpartition("@")[2]  # MPI allows user@host
            if (address := _address_in(bare)) is not None:
                addresses[name] = address
            elif host := self._host_called(forms := _forms_of(bare)):
                found[name] = host, forms[0]
        spellings = {*found.values(), *((host, _forms_of(host)[0]) for host, _ in found.values() if host in named)}
        machines = Counter(host for host, _ in spellings)
        return addresses | {
            name: host for name, (host, form) in found.items() if machines[host] == 1 or form == _forms_of(host)[0]
        }

    def _host_called(self, forms: list[str]) -> str | None:
        return next((self._whole[form] for form in forms if form in self._whole), self._short.get(forms[0]))


def _forms_of(name: str) -> list[str]:
    """The whole name, and then without more and more of its domain."""
    labels = name.casefold().removesuffix(".").split(".", MOST_DOTS)
    return [".".join(labels[:count]) for count in range(len(labels), 0, -1)]


def _address_in(name: str) -> str | None:
    """The address that a name spells, without its prefix length. A RoCE GID holds an IPv4 address."""
    if found := ADDRESS.fullmatch(name):
        with suppress(OSError):
            packed = socket.inet_pton(socket.AF_INET6, found[1] if ":" in found[1] else f"::ffff:{found[1]}")
            return (
                socket.inet_ntoa(packed[-4:])
                if packed.startswith(IPV4_IN_IPV6)
                else socket.inet_ntop(socket.AF_INET6, packed)
            )
    return None
