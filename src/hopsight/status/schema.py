"""What the HTTP API takes and gives. The server and the client share these, and OpenAPI is drawn from them."""

from typing import Annotated, Literal, Self

from pydantic import BaseModel, Field, model_validator

from hopsight.base.config import MOST_RATE
from hopsight.base.controls import LEAST_LIMIT, MOST_RULES, Action, Applied, Change, Place, Rule, Signed
from hopsight.base.inputs import Strict
from hopsight.base.records import LONGEST_MAINTENANCE_S, MAINTENANCE_S, AlertEvent, Notice, Suspect
from hopsight.base.repairs import Pause

State = Literal["healthy", "partial", "unobserved", "faulty"]
AS_OF_HEADER = "Hopsight-As-Of"
Stale = Annotated[
    bool,
    Field(description="this node has no ledger or no fresh analysis: alerts are as last known, and nothing is healthy"),
]
Paused = Annotated[
    str | None, Field(description="why nothing is probed, if an operator asked for that; it is then blind")
]
Lacking = Annotated[str | None, Field(description="why its alerts that are only in the archive are left out")]
Mitigated = Annotated[str | None, Field(description="why no traffic crosses the parts that the open alert names")]
Untested = Annotated[list[str], Field(description="what `healthy` says nothing about")]


class AlertPage(BaseModel):
    events: list[AlertEvent]
    cursor: str = Field(description="resumes after the last event, at any API node")
    caught_up: bool = Field(description="the feed held nothing more")


class OpenAlerts(AlertPage):
    mitigated: dict[str, str] = Field(
        {}, description="by switch: why no traffic crosses the parts that its alert names"
    )


class Signature(Strict):
    by: str = Field(
        pattern=r"\S", min_length=1, max_length=100, description="with a token, its holder is recorded instead"
    )
    note: str = Field("", max_length=2000)


class Acknowledgement(Signature):
    seq: int | None = Field(None, ge=1, description="of the last event seen, so that no newer or graver alert is taken")
    at: float | None = Field(None, description="of that event, since a ledger that goes back uses a `seq` again")


class MaintenanceRequest(Signature):
    for_s: float = Field(MAINTENANCE_S, ge=1, le=LONGEST_MAINTENANCE_S, description="seconds until it expires")


class ProbingRequest(Signature):
    action: Action
    pods: list[str] = Field([], max_length=MOST_RULES)
    racks: list[str] = Field([], max_length=MOST_RULES, description="each by the name of its ToR")
    hosts: list[str] = Field([], max_length=MOST_RULES)
    limit: int | None = Field(None, ge=LEAST_LIMIT, le=MOST_RATE, description="probes a second, for each NIC")

    @property
    def places(self) -> tuple[Place, ...]:
        named = {"pod": self.pods, "rack": self.racks, "host": self.hosts}
        return tuple(Place(scope=scope, name=name) for scope, names in named.items() for name in names)

    @model_validator(mode="after")
    def _fits_its_action(self) -> Self:
        if self.action in ("pause", "resume"):
            if self.places:
                raise ValueError(f"{self.action} is for all probing; exclude or lift a pod, a rack or a host")
        elif self.action == "only" and (self.racks or self.hosts or not self.pods):
            raise ValueError("only takes one or more pods")
        elif not self.places:
            raise ValueError(f"{self.action} takes a pod, a rack or a host")
        if (self.limit is None) == (self.action == "limit"):
            raise ValueError("give `limit` with the action limit, and with no other")
        return self


class ProbingReport(BaseModel):
    paused: Signed | None
    rules: list[Rule]
    changes: list[Change] = Field(description="the latest ones, the newest first")


class TopologyReport(BaseModel):
    stale: Stale
    fingerprint: int = Field(description="of the topology that is being watched, as `hopsight check` prints it")
    switches: int
    nics: int
    applied: Applied | None = Field(description="the last that was applied")


class CoverageReport(BaseModel):
    """A switch on none of the three lists is healthy."""

    stale: Stale
    blind: bool = Field(description="it is stale, or no reply or no copy is arriving, so nothing is healthy")
    paused: Paused = None
    switches: int
    healthy: int
    faulty: list[str]
    unobserved: list[str]
    partial: list[str]
    notices: list[Notice]
    suspects: list[Suspect] = Field(description="switches near which probes are lost, and why each has no alert yet")
    untested: Untested


class SwitchCoverage(BaseModel):
    switch: str
    tier: str
    pod: str
    coverage: State
    reason: str
    why: str
    floor: float = Field(description="a measured upper bound on its one-way loss; 1 if there is none")
    stale: Stale


class SwitchReport(SwitchCoverage):
    alerts: list[AlertEvent] = Field(description="the events of its last alert, open or not")
    mitigated: Mitigated = None
    lacking: Lacking = None
    notices: list[Notice]
    pauses: list[Pause] = Field([], description="at its own ports, or at those that face it")
    suspect: Suspect | None = Field(description="why it has no alert yet, if probes are being lost near it")
    untested: Untested


class Status(BaseModel):
    api: str = Field(description="the node that answered")
    ready: bool = Field(description="it is not blind, every prober and analyzer reports, and every switch is probed")
    stale: Stale
    blind: bool
    paused: Paused = None
    waiting_for: list[str] = Field(description="why it is not ready")
    troubles: list[str] = Field(description="what is wrong with the ledger, the archive, gNMI or a receiver of alerts")
    coverage: dict[State, int]
    nodes: dict[str, dict[str, float]] = Field(description="each live node's counters from `started_at` to `clock_at`")


class Hop(BaseModel):
    switch: str | None
    leg: Literal["probe", "reply"]
    ingress: bool = Field(description="whether a copy showed it entering")
    egress: bool
    changed: bool = Field(description="a copy showed its payload changed")


class ProbeReport(BaseModel):
    probe_id: str
    outcome: Literal["answered", "host_timeout", "network_timeout", "insufficient_evidence"] | None = Field(
        description="null if only an alert knows of it: it has no outcome yet, or that is past its retention"
    )
    marked: bool | None = Field(description="null if its plan is lost, or its topology is missing")
    topology_missing: bool = Field(False, description="it was planned under an earlier topology that was not stored")
    prober: str | None = None
    target: str | None = Field(None, description="the host; null for a loopback probe, which visits none")
    target_address: str | None = None
    source_port: int | None = None
    payload_bytes: int | None = None
    route: list[str] = Field([], description="the switches that it was steered through by IP-in-IP")
    hops: list[Hop] = Field(description="kept only for marked probes that were lost, up to a cap for each batch")
    hops_from_alert: str | None = Field(
        None, description="the switch whose alert gave `hops`; they then show only the last copy that was seen well"
    )


class HoleReport(BaseModel):
    """Outcomes that were confirmed, and that the archive has lost."""

    batches: int = Field(description="or in the alert feed, events")
    cursor: str = Field(description="resumes the feed after the hole")


class WentBackReport(BaseModel):
    """The ledger was restored or has lost writes. What the lost positions held is gone, and others take them."""

    cursor: str = Field(description="resumes the feed at the last position that is sure to stand")
    void: int = Field(
        description="how many positions, alert events or batches, this reader had read beyond that. An alert's `seq` "
        "may come again for another event, and a probe with another outcome"
    )


class Problem(BaseModel):
    detail: str
    hole: HoleReport | None = None
    went_back: WentBackReport | None = None
