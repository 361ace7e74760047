"""What can be wrong with the lab's gNMI feed."""

from fnmatch import fnmatchcase
from typing import Literal

from pydantic import Field

from hopsight.base.inputs import Strict

LIES = "frozen", "all_down", "errors"


class Trouble(Strict, frozen=True):
    """
    lag       all that it sends arrives `seconds` late
    stop      it sends nothing
    clock     its clock is `seconds` ahead, or behind if that is negative
    frozen    it goes on giving signs of life, with its ports and counters as they were
    all_down  it says that all of its ports are down
    errors    it counts FCS errors on all of its ports
    """

    kind: Literal["lag", "stop", "clock", "frozen", "all_down", "errors"]
    switch: str = Field("*", description="a glob")
    seconds: float = Field(0, ge=-86_400, le=86_400)

    def strikes(self, switch: str) -> bool:
        return fnmatchcase(switch, self.switch)
