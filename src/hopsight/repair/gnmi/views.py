"""What the collector tells its api node. Times are by their machine's monotonic clock."""

import math
from collections.abc import Collection
from typing import Literal, NamedTuple, Protocol

Port = tuple[str, str]  # a switch and its interface
Link = Literal["up", "down", "shut"]
Sample = tuple[float, int]  # when a counter was read, and its value
SOURCE = "the switches' own state"
RATE_S = 4.0  # chosen: a rate is over at least so long, if the samples reach back that far


class PortView(NamedTuple):
    link: Link | None
    since: float  # it has been so from then, or from before
    as_of: float  # until then at least
    is_distributing: bool | None = None  # whether LACP sends traffic over it; None if it has never been a member
    members: tuple[str, ...] = ()  # if it is a bundle with LACP
    samples: dict[str, list[Sample]] = {}  # by the fields of `CounterPaths`, the oldest first
    has_lacp: bool | None = True  # whether its switch tells of any LACP member; None if it is not asked to
    link_since: float = math.inf  # like `since`, but whatever LACP has done

    @property
    def carries(self) -> bool:
        return self.link == "up" and self.is_distributing is not False

    def rate(self, counter: str) -> float | None:
        """The counter's recent rate a second."""
        if len(samples := self.samples.get(counter, [])) < 2:
            return None
        (last_at, last), earlier = samples[-1], samples[-2::-1]
        first_at, first = next((each for each in earlier if last_at - each[0] >= RATE_S), samples[0])
        return (last - first) / (last_at - first_at)


UNKNOWN = PortView(None, math.inf, -math.inf)


class Views(NamedTuple):
    ports: dict[Port, PortView] = {}  # those whose switch's state is fresh, and the members of those
    heard_at: dict[str, float] = {}  # when anything last came from each switch, however it was dated
    is_loading: bool = False  # more will be known in a moment

    def of(self, port: Port) -> PortView:
        return self.ports.get(port, UNKNOWN)


class Source(Protocol):
    def read(self, ports: Collection[Port], counted: bool = False, patience_s: float = 0.0) -> Views:
        """The ports' views. If `counted`, their counters are read from now on for a while. It waits so long for what
        `is_loading`."""
