"""The topology file, as people and importers write it. docs/topology.md describes it."""

import re
from typing import Annotated, Literal

from pydantic import BeforeValidator, Field

from hopsight.base.inputs import Named, Strict
from hopsight.topology.dual_stack import Address, NicAddresses
from hopsight.topology.systems import System


def _with_colons(mac: object) -> object:
    """A MAC with colons. Switches print a MAC as 001c.7300.0099, and Windows as 00-1C-73-00-00-99."""
    if isinstance(mac, str) and re.fullmatch(r"[0-9a-fA-F]{12}", digits := re.sub("[.-]", "", mac)):
        return bytes.fromhex(digits).hex(":")
    return mac


def _as_number(value: object) -> object:
    return int(value) if value in ("1", "2", "3") else value


Mac = Annotated[str, Field(pattern=r"^[0-9a-fA-F]{2}(:[0-9a-fA-F]{2}){5}$"), BeforeValidator(_with_colons)]


LEAST_LIMIT = 1000  # copies a second


class Mirror(Strict):
    erspan: Annotated[Literal[1, 2, 3], BeforeValidator(_as_number)] | None = Field(
        None, description="if it is left out, each copy is taken for what it says it is"
    )
    # Egress copies gain a ToR's loss towards its hosts told apart from the hosts' own; by how much was not measured.
    # Off because not every switch makes them, and one that is wrongly said to would mislead. Turn it on for each switch
    # that copies packets after its queues. No journal entry weighs it; see docs/outcomes.md, and
    # journal/missing-copies.md for what a missing copy is taken to mean.
    egress: Literal["none", "edge", "all"] = Field(
        "none", description="which leaving packets are copied too; `edge` is those for a host or a prober"
    )
    limit: int | None = Field(None, ge=LEAST_LIMIT, le=10**9, description="the copies a second that its policer passes")

    @property
    def fullest_type(self) -> int:
        """The most that its copies may hold. Nodes rely on no number or clock that the copies turn out to lack."""
        return self.erspan or 3


class Switch(Named):
    name: str
    address: Address = Field(description="the source of its copies, and where it ends IP-in-IP")
    mac: Mac = Field(description="of its routed ports")
    tier: str = Field("", description="a label for people; the wiring decides the real level")
    pod: str = ""
    os: System | None = Field(None, description="for `hopsight mirror-config`")
    mirror: Mirror | None = Field(description="null if it has no mirror session")
    ports: list[str] = Field(description="the switch, host or prober on each port; a host once for each NIC")
    chips: list[int] = Field([], description="the line chip of each port, if there are several")
    interfaces: list[str] = Field([], description="the name of each port, for `hopsight mirror-config`")
    bundles: dict[str, list[str]] = Field({}, description="each port channel's member interfaces")


class TopologyFile(Named):
    switches: list[Switch] = Field(min_length=1)
    hosts: dict[str, NicAddresses] = Field({}, description="each host's NIC addresses; without any, only loopbacks go")
    probers: dict[str, Address] = Field(min_length=1, description="each prober's address")
