"""What the console's routes take and give."""

from typing import Annotated, Literal

from pydantic import BaseModel, Field

from hopsight.base.inputs import Strict
from hopsight.base.records import Either, Loss, Notice, Severity, Suspect
from hopsight.base.repairs import Pause, StandingQueue
from hopsight.repair.schema import Event
from hopsight.status.schema import Lacking, Mitigated, Paused, Stale, State, SwitchCoverage, Untested

AlertEvents = Annotated[int, Field(description="how far this node has read the alert feed")]


class Row(BaseModel):
    tier: str
    switches: list[int] = Field(description="positions in the layout's `names`")


class Pod(BaseModel):
    name: str = Field(description="empty for the switches that are in no pod")
    rows: list[Row]


class Meaning(BaseModel):
    coverage: State
    why: str


class Layout(BaseModel):
    """What changes only with the topology or the configuration."""

    version: str
    names: list[str]
    left_out: list[str] = Field(description="the switches that are never probed, and are not drawn")
    why_left_out: str
    pods: list[Pod]
    meanings: dict[str, Meaning] = Field(description="of each letter in an overview's `reasons`")
    apis: list[str] = Field(description="every API node's address")
    lab: bool


class AlertLine(BaseModel):
    switch: str
    seq: int = Field(description="of the firing event")
    last_seq: int = Field(description="to acknowledge it by")
    last_at: float = Field(description="likewise")
    state: Literal["firing", "acknowledged", "resolved"]
    severity: Severity
    fault: str
    fired_at: float
    open_s: int
    affected: str
    grew: str | None = Field(description="why it last paged again, while nobody has acknowledged that")
    worst: str | None = Field(description="what it said at its worst, if that is not `fault`")
    mitigated: Mitigated = None
    unconfirmed: bool = Field(False, description="it was raised or changed while the ledger was away")
    pod: str = ""
    tier: str = ""
    scope: str = ""
    raised_seq: int = Field(description="of the event that last paged")
    ends: list[str] = Field(description="every switch, host and prober that it names")
    pods: list[str] = Field(description="of those switches")
    tiers: list[str] = Field(description="likewise")
    names_a_host: bool
    by: str | None
    note: str | None


class Overview(BaseModel):
    layout: str = Field(description="the version of the layout that `reasons` follows")
    stale: Stale
    blind: bool
    paused: Paused
    troubles: list[str] = Field(description="with hopsight itself")
    reasons: str = Field(description="a letter for each switch")
    alerts: list[AlertLine] = Field(description="the open ones, worst first")
    alert_events: AlertEvents
    notices: list[Notice]
    queues: list[StandingQueue] = []
    pauses: list[Pause] = []
    suspects: list[Suspect]
    untested: Untested


class CurvePoint(BaseModel):
    start: float
    end: float
    own: Loss
    peers: Loss | None


class Ladder(BaseModel):
    """A path, and the probes that were harmed at one place on it."""

    forward: list[str | None]
    back: list[str | None] = Field(description="empty for a loopback probe, which visits no host")
    leg: Literal["probe", "reply"]
    last_point: int = Field(description="2h if last seen well entering hop h of both legs together, 2h + 1 if leaving")
    last_seen: str | None
    next: str | None
    host: str | None
    link: list[str] = Field(description="the ends of the alert's link, in the order in which they were to cross it")
    after_hop: int = Field(description="the hop after which they were harmed; -1 for the prober")
    probe_ids: list[str]


class PartLine(BaseModel):
    measured: list[str]
    fault: str
    severity: Severity
    peer: str | None
    peer_is_switch: bool
    loss: Loss | None
    servers_affected: int | None


class Happening(BaseModel):
    at: float
    state: str
    severity: Severity
    text: str
    loss: Loss | None = Field(description="as a firing or an update gave it")


class AlertView(BaseModel):
    stale: Stale
    alert_events: AlertEvents
    line: AlertLine
    kind: str
    direction: str
    chip: int | None
    peer: str | None
    peer_is_switch: bool
    interface: str | None
    bundle: list[str]
    peer_interfaces: list[str]
    parts: list[PartLine] = Field(description="each faulty part, if there are several")
    traffic_class: str | None
    large_packets: bool
    congestion: str | None = Field(description="whether that was ruled out")
    loss: Loss | None = Field(description="as it last said")
    measured: list[str] = Field(description="a line for each comparison behind its rate and details")
    curve: list[CurvePoint]
    ladders: list[Ladder]
    ruled_out: list[str]
    either: Either | None = Field(description="the causes, if several give the same packets")
    history: list[Happening]
    others: list[AlertLine] = Field(description="the same switch's other recent alerts")


class SwitchView(SwitchCoverage):
    alert_events: AlertEvents
    address: str
    alerts: list[AlertLine] = Field(description="its recent ones, the newest first")
    lacking: Lacking
    notices: list[Notice]
    suspect: Suspect | None
    untested: Untested
    above: list[str]
    below: list[str]
    hosts: list[str]


class Nic(BaseModel):
    address: str
    switch: str
    interface: str = Field("", description="the switch's port that it is plugged into")
    floor: float = Field(1, description="the most that its link can lately have lost; 1 if that was not measured")
    notice: str | None = Field(None, description="the kind of the notice that names it")
    is_alerted: bool = Field(False, description="its switch has an open alert that concerns this host")


class HostView(BaseModel):
    stale: Stale
    alert_events: AlertEvents
    host: str
    verdict: Literal["network", "port", "maybe", "hosts", "unknown", "clear"]
    answer: str = Field(description="to the question: is it the network?")
    nics: list[Nic]
    alerts: list[AlertLine] = Field(description="open on its ToRs or above them")
    notices: list[Notice]
    events: list[Event] = Field(description="what else is on its paths: queues, maintenance and other notices")
    gaps: list[SwitchCoverage] = Field(description="some of the switches on its paths that are not fully watched")
    untested: Untested


class Match(BaseModel):
    kind: Literal["pod", "switch", "host", "probe"]
    name: str
    exact: bool


class Injection(Strict):
    fields: dict[str, str | float | list[float]] = Field(description="of a scenario's event, but for `at`")


LinkState = Annotated[str, Field(description="critical, warning, shut, notice, queue or maintenance; or else empty")]


class MapNode(BaseModel):
    switches: list[str] = Field(description="several, if they are drawn as one")
    tier: str
    level: int


class MapLink(BaseModel):
    upper: int = Field(description="a position in `nodes`")
    lower: int
    state: LinkState
    part: str = Field(description="one of the links that it stands for")


class MapView(BaseModel):
    nodes: list[MapNode]
    links: list[MapLink]


class PortLine(BaseModel):
    interface: str
    peer: str
    peer_kind: Literal["switch", "host", "prober"]
    peer_interfaces: list[str]
    part: str
    state: LinkState
