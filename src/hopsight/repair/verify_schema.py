"""What the routes for verifications take and give."""

from typing import Literal

from pydantic import BaseModel, Field

from hopsight.base.records import Loss
from hopsight.status.schema import Signature

LEAST_S, MOST_S = 10, 600  # a link that is shut has its notice within the first


class VerifyRequest(Signature):
    part: str = Field(min_length=1, max_length=500, description="a host, a switch, SWITCH:PEER or SWITCH:INTERFACE")
    seconds: float | None = Field(None, ge=LEAST_S, le=MOST_S, description="by default, as long as the bound takes")
    under: float | None = Field(None, ge=1e-6, le=0.01, description="the loss to show that it is under")


class LegReport(BaseModel):
    name: str
    traffic_class: str
    verdict: Literal["passed", "failed", "unknown"]
    loss: Loss | None = Field(description="of its probes, there and back; null if none was sent")
    control: Loss | None = Field(description="of those that went the same way, but for this link")


class VerifyReport(BaseModel):
    id: str
    part: str
    by: str
    at: float
    seconds: float
    under: float
    verdict: Literal["running", "passed", "failed", "unknown"]
    answer: str
    lost: int = Field(description="probes that got no answer, or came back changed")
    of: int
    bound: float = Field(description="the most that any one leg can lose, at 95% confidence; 1 if one was not probed")
    legs: list[LegReport] = Field(description="the worst of its links, in each class")
    untested: list[str]
    open_alerts: dict[str, int] = Field(
        {}, description="by switch, the last `seq` of each alert on the part that was still open when it passed"
    )
