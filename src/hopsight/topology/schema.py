"""The topology file, as people and importers write it. docs/topology.md describes it."""

from typing import Literal

from pydantic import Field

from hopsight.base.inputs import Strict


class Mirror(Strict):
    erspan: Literal[1, 2, 3] = 3
    # Egress copies gain a ToR's loss towards its hosts told apart from the hosts' own; by how much was not measured.
    # Off because not every switch makes them, and one that is wrongly said to would mislead. Turn it on for each switch
    # that copies packets after its queues. No journal entry weighs it; see docs/outcomes.md, and
    # journal/missing-copies.md for what a missing copy is taken to mean.
    egress: Literal["none", "edge", "all"] = Field(
        "none", description="which leaving packets are copied too; `edge` is those for a host or a prober"
    )


class Switch(Strict):
    name: str
    address: str = Field(description="the source of its copies, and where it ends IP-in-IP")
    mac: str = Field(pattern=r"^[0-9a-fA-F]{2}(:[0-9a-fA-F]{2}){5}$", description="of its routed ports")
    tier: str = Field("", description="a label for people; the wiring decides the real level")
    pod: str = ""
    mirror: Mirror | None = Field(description="null if it has no mirror session")
    ports: list[str] = Field(description="the switch, host or prober on each port; a host once for each NIC")
    chips: list[int] = Field([], description="the line chip of each port, if there are several")
    interfaces: list[str] = Field([], description="the name of each port, for `hopsight mirror-config`")


class TopologyFile(Strict):
    switches: list[Switch] = Field(min_length=1)
    hosts: dict[str, list[str]] = Field(min_length=1, description="each host's NIC addresses")
    probers: dict[str, str] = Field(min_length=1, description="each prober's address")
