"""What the routes for drains and maintenance take and give."""

from typing import Literal

from pydantic import BaseModel, Field

from hopsight.base.records import Maintenance
from hopsight.base.repairs import Work
from hopsight.repair.schema import LabelCounts
from hopsight.status.schema import MaintenanceRequest, Stale

# Derived: a probe's evidence takes 2 to 3 s to reach an api node, and a large fleet's links each get two a second.
# A client of 0.2.0 waits 8 s at most.
EVIDENCE_S = 7.0


class RackPaths(BaseModel):
    rack: str = Field(description="its ToR")
    paths: int = Field(description="to the top of the fabric, that it would keep over sound parts in service")
    of: int = Field(description="that the topology gives it")
    uplinks: int = Field(description="the switches above it that those lead through")
    of_uplinks: int


class Absence(BaseModel):
    part: str
    why: Literal["shut", "down", "maintenance", "faulty"]


class DrainReport(BaseModel):
    stale: Stale
    verdict: Literal["safe", "unsafe", "unknown"]
    answer: str
    parts: list[str]
    least_paths: float = Field(description="the share of its paths that a rack must keep, and of its ports a server")
    racks_affected: int
    racks: list[RackPaths] = Field(description="the worst off of them")
    cut_off: int = Field(description="how many servers would have no path at all")
    cut_off_servers: list[str] = Field(description="some of them")
    losing_a_port: int = Field(description="how many others would lose some of their ports")
    labels: LabelCounts
    already: list[Absence] = Field(description="some of the parts on those racks' paths that are not counted on")
    unseen: list[str] = Field(description="some switches that it would rely on, and that are not healthy")
    unseen_links: list[str] = Field([], description="and some links and ports, on which no traffic is seen")
    untested: list[str]


class WorksRequest(MaintenanceRequest):
    parts: list[str] = Field(min_length=1, description="each is SWITCH, SWITCH:PEER or SWITCH:INTERFACE, or a pattern")
    force: bool = Field(False, description="begin even if the drain is not safe")


class WorksReport(BaseModel):
    started: list[Work]
    drain: DrainReport


class StartedMaintenance(Maintenance):
    warning: str | None = Field(description="unless draining the switch is safe")
