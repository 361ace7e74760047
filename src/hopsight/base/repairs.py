"""Records on the way to a repair: labels, maintenance of links, verifications and delays. No I/O."""

from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np
from pydantic import BaseModel, Field, computed_field

from hopsight.base.controls import Signed
from hopsight.base.records import Maintenance

LABEL_PATTERN = r"^[a-zA-Z_][a-zA-Z0-9_]{0,62}=[^\x00-\x1f\x7f,]{1,100}$"
SENT, LOST, UNANSWERED = COUNTS = range(3)  # the last axis of a verification's counts: see prober/verifier.py


class Label(Signed, frozen=True):
    name: str = Field(description="KEY=VALUE")
    hosts: tuple[str, ...] = Field(description="none once it has been removed")
    began: float | None = Field(None, description="when it was first given, if it has been set again since")
    imported_in: int | None = Field(None, description="the ledger's revision, if an import gave it these hosts")

    @property
    def start(self) -> float:
        return self.at if self.began is None else self.began


class LabelImport(Signed, frozen=True):
    id: str
    keys: frozenset[str] = Field(description="it replaces all labels that have one of these")


class LabelChange(BaseModel, frozen=True):
    """A change to a label that had hosts. At its removal it loses them all."""

    at: float
    began: float = Field(description="the label's `start`")
    gained: tuple[str, ...]
    lost: tuple[str, ...]


class LabelHistory(NamedTuple):
    present: Label | None
    changes: list[LabelChange]  # the oldest first


class Work(Maintenance):
    """The maintenance of a switch, or of one of its links."""

    peer: str | None = Field(None, description="the link's lower end: a switch or a host")
    since: float | None = Field(None, description="of a link: when it began. `at` is when it was last extended")
    after_event: int | None = Field(None, description="of a link: how many alert events there were when it began")

    @property
    def part(self) -> str:
        return f"{self.switch}:{self.peer}" if self.peer else self.switch


class Leg(BaseModel, frozen=True):
    """One stream of a verification's probes, which is sent in each class of traffic.

    link    loopbacks down the link from `peer` to `switch`, and back up it
    bounce  loopbacks down to the switch and back
    across  loopbacks through the switch, from one link below it to another
    nic     routed probes to the address `peer`, under the ToR `switch`
    """

    kind: Literal["link", "bounce", "across", "nic"]
    switch: str
    peer: str = ""
    rate: float = Field(description="probes a second in each class, from all probers together")
    name: str = Field("", description="for people; empty if it is only a control")
    controls: tuple[int, ...] = Field((), description="the legs that share its way, but for the part that it tests")
    excused: float = Field(0, description="the loss that known faults elsewhere may add to it")
    crosses_twice: bool = Field(False, description="each way, as on a link within one level")
    idle: tuple[str, ...] = Field((), description="a family that this part does not carry, as a class's name has it")


class Verification(Signed, frozen=True):
    """A request that the probers test one part hard. It goes by names, so it outlasts a change of topology."""

    id: str
    part: str
    seconds: float
    under: float = Field(description="it passes if the loss on each leg is shown to be less")
    legs: tuple[Leg, ...]
    avoided_switches: tuple[str, ...] = ()
    avoided_links: tuple[tuple[str, str], ...] = ()
    doubts: tuple[str, ...] = Field((), description="why it cannot pass, however little is lost")


class StandingQueue(BaseModel, frozen=True):
    """Every probe that has lately left a switch by one port was late, while the other ports on their ways were not."""

    switch: str
    peer: str
    traffic_class: str
    added_ms: float

    @property
    def sentence(self) -> str:
        return (
            f"a standing queue towards {self.peer} holds the {self.traffic_class} class for about {self.added_ms:g} ms"
        )


class Pause(BaseModel, frozen=True):
    """A port that holds a lossless class and not the default class, with no held port seen beyond it."""

    switch: str
    peer: str = Field(description="the server or switch that sends it pause frames")
    address: str | None = Field(None, description="of that server's NIC")
    traffic_class: str
    added_ms: float = Field(description="by this port alone")
    has_spread: bool = Field(False, description="whether the rest of that server's rack is held too")
    or_at: tuple[str, ...] = Field((), description="other links, as SWITCH:PEER, at which the pause may begin instead")
    or_at_more: int = Field(0, description="how many more such links there are")

    @property
    def link(self) -> str:
        return f"{self.switch}:{self.peer}"

    @computed_field  # type: ignore[prop-decorator]
    @property
    def sentence(self) -> str:
        held = f"{self.link} holds the lossless class {self.traffic_class} for about {self.added_ms:g} ms"
        if self.or_at:
            others = ", ".join(self.or_at) + f" and {self.or_at_more} more" * bool(self.or_at_more)
            return f"{held}. The pause begins at one or more of these: that link, {others}"
        if not self.address:
            return f"{held}. The pause comes from {self.peer}, which has no port that was found to be held"
        if self.has_spread:
            return f"{held}, and more is held upstream. The pause begins there, unless {self.peer} is itself paused"
        return f"{held}. The pause begins there"


class RoundTrips(NamedTuple):
    """Those of one stretch of racks, as in DelayReport."""

    first_rack: int
    p50_s: np.ndarray
    p99_s: np.ndarray


@dataclass(frozen=True)
class DelayReport:
    """One prober's round trips. Each array has a row for each of its racks, and a column for each class."""

    topology: int
    first_rack: int
    p50_s: np.ndarray  # float32; NaN where too few replies were timed
    p99_s: np.ndarray
    queues: list[StandingQueue]
    pauses: tuple[Pause, ...] = ()
    more: tuple[RoundTrips, ...] = ()  # for any other stretches that it has, while a prober is away

    @property
    def stretches(self) -> list[RoundTrips]:
        return [RoundTrips(self.first_rack, self.p50_s, self.p99_s), *self.more]
