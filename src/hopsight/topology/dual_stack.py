"""An address as a topology file gives it: in IPv4, in IPv6, or as a list of both."""

from collections.abc import Collection, Iterable
from contextlib import suppress
from ipaddress import IPv6Address
from itertools import chain
from typing import Annotated, Any, Self

from pydantic import PlainSerializer, ValidatorFunctionWrapHandler, WrapValidator

FAMILIES = 4, 6


class DualStack(str):
    """An IPv4 address, and the IPv6 address of the same switch, NIC or prober. It is equal to the first alone."""

    ipv6: str

    def __new__(cls, ipv4: str, ipv6: str = "") -> Self:
        both = super().__new__(cls, ipv4)
        both.ipv6 = ipv6
        return both


class Unpaired(list[str]):
    """A host's IPv4 addresses, from a plain list whose IPv6 addresses cannot be paired with them."""

    def __init__(self, ipv4: Iterable[str] = (), ipv6: Iterable[str] = ()) -> None:
        super().__init__(ipv4)
        self.ipv6 = [*ipv6]


def ipv6_of(address: str) -> str | None:
    return address.ipv6 if isinstance(address, DualStack) else address if ":" in address else None


def in_family(address: str, family: int) -> str | None:
    return ipv6_of(address) if family == 6 else None if ":" in address else str.__str__(address)


def family_of(address: str) -> int:
    return 6 if ":" in address else 4


def probed_addresses(probers: Collection[str]) -> list[str]:
    """Theirs, in each family that they all have."""
    return [str(in_family(own, family)) for family in sorted(families_in(probers)) for own in probers]


def families_in(addresses: Iterable[str]) -> set[int]:
    """The families that all of the addresses have."""
    return set(FAMILIES).intersection(*({it for it in FAMILIES if in_family(own, it) is not None} for own in addresses))


def out_of_reach(probers: dict[str, str], hosts: dict[str, list[str]], switches: dict[str, str]) -> set[str]:
    """The addresses of the NICs and switches that have none in a family of the probers'."""
    families, every = families_in(probers.values()), chain(switches.values(), *hosts.values())
    if 4 in families:
        return set() if 6 in families else {address for address in every if ":" in address}
    return {address for address in every if not ipv6_of(address)}


def is_of_one_machine(ipv6: str) -> bool:
    """Whether a switch would route to it."""
    address = IPv6Address(ipv6)
    is_special = address.is_link_local or address.is_multicast or address.is_loopback or address.is_unspecified
    return not (is_special or address.ipv4_mapped)


def one_address(given: str | list[str]) -> str:
    """The address of a switch, a prober or one NIC. Of several IPv6 addresses the first counts."""
    if isinstance(given, str):
        return _shortest(given) if type(given) is str else given
    ipv4, ipv6 = _by_family(given)
    if ipv4[1:] or not given:
        raise ValueError("give one IPv4 address, one IPv6 address, or one of each")
    return DualStack(ipv4[0], ipv6[0]) if ipv4 and ipv6 else (ipv4 or ipv6)[0]


def nic_addresses(given: str | list[str | list[str]]) -> list[str]:
    """A host's addresses, one for each NIC. A NIC with both families is a list of its own. A plain list with both has a
    NIC for each IPv4 address, and its IPv6 addresses are theirs in the same order; or are `Unpaired`, if it is not
    plain whose they are."""
    if isinstance(given, str):
        return [one_address(given)]
    plain = [address for address in given if type(address) is str]
    if len(plain) < len(given):
        return [*map(one_address, given)]
    if ":" not in "".join(plain):
        return plain
    ipv4, ipv6 = _by_family(plain)
    if ipv4 and (len(ipv4) == len(ipv6) or (len(ipv4) == 1 and ipv6)):
        return [*map(DualStack, ipv4, ipv6)]
    return Unpaired(ipv4, ipv6) if ipv4 and ipv6 else ipv4 or ipv6


def as_written(address: str) -> str | list[str]:
    return [str.__str__(address), address.ipv6] if isinstance(address, DualStack) else address


def _by_family(addresses: list[str]) -> tuple[list[str], list[str]]:
    """Link-local addresses and the like are left out, unless there is no other, for the rules to refuse."""
    ipv4, ipv6, unrouted = list[str](), list[str](), list[str]()
    for address in map(_shortest, addresses):
        try:
            (ipv4 if ":" not in address else ipv6 if is_of_one_machine(address) else unrouted).append(address)
        except ValueError:
            ipv4.append(address)
    return ipv4, ipv6 if ipv4 or ipv6 else unrouted


def _shortest(address: str) -> str:
    """One spelling for each IPv6 address. An interface's prefix length is left out."""
    if ":" in address:
        with suppress(ValueError):
            return str(IPv6Address(address.partition("/")[0].partition("%")[0]))
    return address


def _read_address(value: object, check: ValidatorFunctionWrapHandler) -> str:
    """Pydantic's own check is left to say what is wrong with anything else. It would make plain text of a DualStack."""
    is_list = isinstance(value, list) and all(isinstance(address, str) for address in value)
    return one_address(value if is_list or isinstance(value, str) else check(value))  # type: ignore[arg-type]


def _read_nics(value: Any, check: ValidatorFunctionWrapHandler) -> list[str]:
    if not isinstance(value, str):
        check(
            [each for nic in value for each in (nic if isinstance(nic, list) else [nic])]
            if isinstance(value, list)
            else value
        )
    return nic_addresses(value if isinstance(value, str) else [*value])


def _write_nics(addresses: list[str]) -> list[str | list[str]]:
    """A host's addresses as the file has them. A plain list of both families would be read as pairs."""
    written = [*map(as_written, addresses)]
    is_mixed = len({":" in address for address in addresses}) > 1
    return [[own] if is_mixed and isinstance(own, str) else own for own in written]


Address = Annotated[str, WrapValidator(_read_address), PlainSerializer(as_written)]
NicAddresses = Annotated[list[str], WrapValidator(_read_nics), PlainSerializer(_write_nics)]
