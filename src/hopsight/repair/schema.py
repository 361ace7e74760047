"""What the routes for labels, `between`, the timeline and delay take and give."""

from typing import Annotated, Literal

from pydantic import BaseModel, Field, model_validator

from hopsight.base.repairs import LABEL_PATTERN, Pause, StandingQueue
from hopsight.ledger.repairs.happening import Happening
from hopsight.status.schema import Signature, Stale

IMPORT_ID_PATTERN, KEY_PATTERN = r"^[a-zA-Z0-9_-]{8,64}$", LABEL_PATTERN.partition("=")[0] + "$"
MOST_KEYS = 120  # derived: each is a condition of one commit
LabelCounts = Annotated[
    dict[str, int], Field(description="how many of the servers have each label, the commonest first")
]


class _LongRequest(BaseModel):
    @model_validator(mode="before")
    @classmethod
    def _has_few_fields(cls, given: object) -> object:
        """Refuses many fields at once: the body may be long, and each unknown field would get an error of its own."""
        if isinstance(given, dict) and len(given) > 2 * len(cls.model_fields):
            raise ValueError(f"expected only {', '.join(cls.model_fields)}")
        return given


class LabelRequest(_LongRequest, Signature):
    hosts: list[str] = Field(
        min_length=1, fail_fast=True, description="names, ranges such as gpu[01-64], globs, addresses or ToRs"
    )
    literal: bool = Field(False, description="each is one device's name or address, as an inventory lists them")
    import_id: str | None = Field(
        None, pattern=IMPORT_ID_PATTERN, description="it counts only once that import is committed"
    )


class ImportCommit(_LongRequest, Signature):
    keys: list[Annotated[str, Field(pattern=KEY_PATTERN)]] = Field(
        min_length=1, max_length=MOST_KEYS, description="every label with one of these is replaced or removed"
    )
    labels: int = Field(ge=0, description="how many were set with its ID")


class ImportRequest(_LongRequest):
    hosts: list[str] = Field(min_length=1, fail_fast=True, description="every device that an inventory lists")
    keys: list[str] = Field([], fail_fast=True, description="of the labels that it is to replace")


class ImportReport(BaseModel):
    meant: dict[str, str] = Field(description="the host or address for each name that the topology spells otherwise")
    switches: list[str]
    unmatched: list[str] = Field(description="the names of no host and no switch")
    left_out: list[str] = Field(description="the hosts that have a label with such a key, and that it does not list")


class LabelReport(BaseModel):
    name: str
    hosts: int = Field(description="how many of its hosts are probed")
    unknown_hosts: list[str] = Field(description="some of the others. They count once the topology has them")
    by: str
    note: str
    at: float


class Event(BaseModel):
    source: str = Field(
        description="alert, notice, maintenance, queue, spread, a rule on probing, or an api node's clock"
    )
    kind: str = Field(description="an alert's severity, or `mitigated`; or a notice's kind")
    switch: str
    seq: int | None = Field(description="of an alert's firing event")
    text: str = Field(description="for an alert in a past span, what it said at its worst")
    spans: list[tuple[float, float]] = Field(description="when it held, in Unix seconds")

    @classmethod
    def of(cls, happening: Happening) -> "Event":
        seq = int(happening.tag.partition("/")[0]) if happening.source == "alert" else None
        return cls.model_validate(happening._asdict() | {"seq": seq})


class NicReport(BaseModel):
    host: str
    address: str
    switch: str
    interface: str = Field(description="the switch's port")
    floor: float = Field(description="the most that its link can have lost; 1 if there is no such bound")
    loss: float | None = Field(description="what an alert says that it loses")
    trouble: str | None = Field(description="`alert`, `rule`, or the kind of the notice that names it")
    is_lone_silent: bool = Field(description="it gives no reply, while another NIC of its host does")


class Gap(BaseModel):
    reason: str
    why: str
    count: int
    switches: list[str] = Field(description="some of them")


class BetweenReport(BaseModel):
    stale: Stale
    verdict: Literal["network", "port", "maybe", "hosts", "unknown", "clear"]
    answer: str = Field(description="to the question: is it the network?")
    doubts: list[str] = Field([], description="the answer's sentences on links, paths and clocks that bar `clear`")
    since: float | None
    until: float | None
    hosts: int
    nics: int
    switches: int = Field(description="on their paths")
    links: int
    unknown_hosts: list[str] = Field(description="what was asked for, and is no probed host")
    labels: LabelCounts
    events: list[Event] = Field(description="on their paths and ports, alerts first")
    more_events: int
    worst_nics: list[NicReport]
    floor: float = Field(description="the bound on one-way loss at each of the switches; 1 if any of them has none")
    port_floor: float = Field(description="the same for each of the hosts' own links")
    gaps: list[Gap] = Field(description="the switches on their paths that were not healthy")
    gaps_s: float = Field(description="for how much of the span there was such a switch, at most")
    unrecorded_s: float = Field(description="how much of the span no api node saw, or is past its retention")
    untested: list[str]


class Impact(BaseModel):
    """Who is behind the parts that an alert names."""

    switch: str
    parts: list[str] = Field(description="as `drain-check`, `maintenance` and `verify` take them")
    ends: list[list[tuple[str, str]]] = Field(description="for each part that is a link: its ports, at both ends")
    count: int
    perhaps: int = Field(0, description="how many more may be, where the topology's `tier` and `pod` do not tell")
    are_listed: bool = Field(True, description="false in an underlay with no hosts: its servers are not known")
    servers: list[str] = Field(description="all of them, unless `limit` was given")
    labels: LabelCounts


class CoveragePoint(BaseModel):
    start: float
    end: float
    recorded_s: float
    unhealthy: int = Field(description="the switches that were not healthy at some time in it")


class TimelineReport(BaseModel):
    since: float
    until: float
    switches: int = Field(description="how many it is about")
    events: list[Event] = Field(description="the latest first. If there are too many, alerts and maintenance are kept")
    more_events: int
    coverage: list[CoveragePoint]


class DelayTable(BaseModel):
    stale: Stale
    racks: list[str] = Field(description="by their ToRs")
    pods: list[str] = Field(description="of each rack")
    p50_ms: dict[str, list[float | None]] = Field(description="for each class, of each rack; null if it is not known")
    p99_ms: dict[str, list[float | None]]
    queues: list[StandingQueue]
    lossless: list[str] = Field([], description="the classes in which pauses are looked for")
    pauses: list[Pause] = []


class PortState(BaseModel):
    switch: str
    interface: str
    link: Literal["up", "down", "shut"] | None
    discards: float | None = Field(description="a second, of packets that were to leave by it")
    fcs_errors: float | None = Field(description="a second")
    pauses: float | None = Field(None, description="pause frames a second that arrive at it; only over gNMI")

    @property
    def is_known(self) -> bool:
        return (self.link, self.discards, self.fcs_errors) != (None, None, None)


class CounterReport(BaseModel):
    """An alert's port counters. It is empty if the configuration has neither `gnmi` nor a Prometheus."""

    source: str = Field("your Prometheus", description="whose word this is")
    readings: list[str] = Field([], description="what the counters say, which packets cannot")
    ports: list[PortState] = Field([], description="at both ends of the alert's links, the worst first")
    trouble: str | None = Field(None, description="why there are none")
