"""A scenario's events for what sound gear does in production. None of them is a switch fault."""

from typing import Annotated, Literal, Self

from pydantic import ConfigDict, Field, model_validator

from hopsight.base.inputs import Strict

Chance = Annotated[float, Field(ge=0, le=1)]
Queue = Literal["any", "default", "priority", "storage"]
Family = Annotated[Literal[4, 6] | None, Field(description="it spares the packets of the other")]


class Timed(Strict):
    model_config = ConfigDict(populate_by_name=True, serialize_by_alias=True)

    at: float = Field(ge=0)
    lasts: float | None = Field(None, alias="for", gt=0, description="seconds; without it, until the drill ends")

    def ends_at(self, duration: float) -> float:
        return duration if self.lasts is None else min(duration, self.at + self.lasts)


class OnHosts(Timed):
    """An event on one host, or on a share of all the hosts of some racks."""

    rack: str | None = None
    host: str | None = None
    share: Chance = 1

    @model_validator(mode="after")
    def _one_place(self) -> Self:
        if (self.rack is None) == (self.host is None):
            raise ValueError("rack: give either `rack` or `host`")
        return self


class Policer(Timed):
    """A token bucket."""

    per_second: float = Field(ge=0)
    burst: float = Field(1, ge=1)


class HostOff(OnHosts):
    kind: Literal["host_off"]
    eats_mirror: bool = Field(False, description="whether its ToR drops a probe for it before copying that probe")


class HostPolicer(OnHosts, Policer):
    kind: Literal["host_policer"]


class LinkDown(Timed):
    kind: Literal["link_down"]
    switch: str
    peer: str


class SwitchOff(Timed):
    kind: Literal["switch_off"]
    switch: str


class PlannedWork(Timed):
    """The system is told of it through the API. Nothing changes in the lab."""

    kind: Literal["maintenance"]
    switch: str


class RackExcluded(Timed):
    """An operator's `probing exclude` of a rack, by the name of its ToR, and the `lift` that ends it."""

    kind: Literal["rack_excluded"]
    switch: str


class ProbingPaused(Timed):
    kind: Literal["probing_paused"]


ProbingRule = RackExcluded | ProbingPaused  # only the simulator carries these out


class Congestion(Timed):
    kind: Literal["congestion"]
    switch: str
    direction: Literal["any", "down", "up"] = "any"
    share: Chance = Field(1, description="of the ports that way")
    rate: Chance = Field(description="the mean loss of such a port")
    burst_ms: float = Field(2, gt=0, description="how long a queue is full at a time")
    drop: float = Field(0.3, gt=0, le=1, description="the chance that a full queue drops a packet")
    queue_ms: float = Field(1, ge=0, le=1000, description="how long it holds the others")
    queue: Queue = "any"
    expect: Literal["alert", "either"] = "either"
    within: float = Field(10, gt=0)

    @model_validator(mode="after")
    def _possible(self) -> Self:
        if self.rate > self.drop:
            raise ValueError("rate: a queue that is always full loses only `drop`")
        return self

    @property
    def is_in_every_class(self) -> bool:
        return self.queue == "any"


class PfcStorm(Timed):
    """A server or a switch, the `peer`, keeps sending pause frames. They hold one queue, and drop nothing."""

    kind: Literal["pfc_storm"]
    switch: str
    peer: str
    hold_ms: float = Field(10, gt=0, le=100, description="the mean wait at a paused port; each has 0.5 to 1.5 of it")
    hops: int = Field(2, ge=0, le=4, description="how far upstream it spreads from that port")
    share: Chance = Field(1, description="of the switches' ports that feed a paused one, those that are paused too")
    hosts: Chance = Field(0, description="the same of the servers' NICs")
    queue: Literal["storage"] = "storage"
    within: float = Field(10, gt=0)


class Rebalance(Timed):
    kind: Literal["rebalance"]
    switch: str
    every_ms: float = Field(0, ge=0, description="0 is for each packet")


class SwitchLimit(Policer):
    kind: Literal["decap_limit", "mirror_limit"]
    switch: str
    family: Family = None


class ProberLoss(Timed):
    kind: Literal["prober_loss"]
    prober: str
    direction: Literal["any", "down", "up"] = "any"
    rate: Chance


class HostJitter(OnHosts):
    """Sound hosts take a varying time to answer, so replies overtake each other."""

    kind: Literal["host_jitter"]
    most_ms: float = Field(2, gt=0, le=20, description="each reply waits for a uniform draw up to this")


class HostFirewall(OnHosts, Policer):
    """No reset is sent. The limit on ICMP is Linux's."""

    kind: Literal["host_firewall"]
    family: Family = None
    icmp: bool = Field(False, description="whether it answers `administratively prohibited`, within the limit")
    per_second: float = Field(1, ge=0)
    burst: float = Field(6, ge=1)


class MirrorMtu(Timed):
    kind: Literal["mirror_mtu"]
    switch: str
    max_bytes: int = Field(
        1500, ge=68, description="of a copy's outer IP packet; the management path drops longer ones"
    )


class ChipDesign(Timed):
    """How some switch chips work."""

    kind: Literal["early_egress_copy", "interleaved_copies", "cut_through"]
    switch: str


class UniformDscp(Timed):
    """A chip that copies the outer DSCP inward as it ends IP-in-IP. Only the variant `uniform` draws it."""

    kind: Literal["uniform_dscp"]
    switch: str


class ProcessorLimit(Policer):
    """A switch that answers few probes for its own address, or none. Only the variant `unanswering` draws it."""

    kind: Literal["processor_limit"]
    switch: str


class InBandCopies(Timed):
    """A switch that sends its copies across the fabric, to analyzers that are beside the probers."""

    kind: Literal["in_band_copies"]
    switch: str


Condition = (
    HostOff | HostPolicer | LinkDown | SwitchOff | PlannedWork | Congestion | Rebalance | SwitchLimit | ProberLoss
)
RealGear = HostJitter | HostFirewall | MirrorMtu | ChipDesign  # where some gear differs from the lab's usual
