"""What the HTTP API takes and gives. The server and the client share these, and OpenAPI is drawn from them."""

from typing import Literal

from pydantic import BaseModel, Field

from hopsight.inputs import Strict
from hopsight.records import LONGEST_MAINTENANCE_S, MAINTENANCE_S, AlertEvent, Notice

State = Literal["healthy", "partial", "unobserved", "faulty"]
AS_OF_HEADER = "Hopsight-As-Of"


class AlertPage(BaseModel):
    events: list[AlertEvent]
    cursor: str = Field(description="resumes after the last event, at any API node")
    caught_up: bool = Field(description="the feed held nothing more")


class Signature(Strict):
    by: str = Field(min_length=1, max_length=100, description="with a token, its holder is recorded instead")
    note: str = Field("", max_length=2000)


class Acknowledgement(Signature):
    seq: int | None = Field(None, ge=1, description="of the firing event; if given, no later alert is acknowledged")


class MaintenanceRequest(Signature):
    for_s: float = Field(MAINTENANCE_S, ge=1, le=LONGEST_MAINTENANCE_S, description="seconds until it expires")


class CoverageReport(BaseModel):
    """A switch on none of the three lists is healthy."""

    blind: bool = Field(description="there is no quorum or no fresh analysis, so nothing is healthy")
    switches: int
    healthy: int
    faulty: list[str]
    unobserved: list[str]
    partial: list[str]
    notices: list[Notice]


class SwitchCoverage(BaseModel):
    switch: str
    tier: str
    pod: str
    coverage: State
    reason: str
    why: str
    floor: float = Field(description="the least one-way loss that would be alerted in time; 1 if none would")


class SwitchReport(SwitchCoverage):
    alerts: list[AlertEvent] = Field(description="the events of its last alert, open or not")
    notices: list[Notice]


class Status(BaseModel):
    api: str = Field(description="the node that answered")
    ready: bool = Field(description="coverage is fresh, every prober and analyzer reports, and every switch is probed")
    blind: bool
    waiting_for: list[str] = Field(description="why it is not ready")
    troubles: list[str] = Field(description="what is wrong with the ledger, the archive or a receiver of alerts")
    coverage: dict[State, int]
    nodes: dict[str, dict[str, float]] = Field(description="each live node's counters since its `started_at`")


class Hop(BaseModel):
    switch: str | None
    leg: Literal["probe", "reply"]
    ingress: bool = Field(description="whether a copy showed it entering")
    egress: bool
    changed: bool = Field(description="a copy showed its payload changed")


class ProbeReport(BaseModel):
    probe_id: str
    outcome: Literal["answered", "host_timeout", "network_timeout", "insufficient_evidence"]
    marked: bool | None = Field(description="null if its plan is lost, or was made under another topology")
    prober: str | None = None
    target: str | None = Field(None, description="the host; null for a tour, which visits none")
    target_address: str | None = None
    source_port: int | None = None
    payload_bytes: int | None = None
    route: list[str] = Field([], description="the switches that it was steered through by IP-in-IP")
    hops: list[Hop] = Field(description="kept only for marked probes that were lost, up to a cap for each batch")


class HoleReport(BaseModel):
    """Outcomes that were confirmed, and that the archive has lost."""

    batches: int
    cursor: str = Field(description="resumes the outcome feed after the hole")


class Problem(BaseModel):
    detail: str
    hole: HoleReport | None = None
