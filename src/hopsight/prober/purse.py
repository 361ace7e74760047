"""What one prober may spend on following up, and who goes first when that runs short."""

from hopsight.plan import TRACER_TAG, Burst, Flow
from hopsight.prober.allowance import Allowance
from hopsight.rates import Rates
from hopsight.records import MAX_BATCH

# How much of an allowance each kind of need must leave. The last steps to an alert may overdraw it.
URGENT, CONFIRMED, ORDINARY, SPARE = -0.5, -0.3, 0.1, 0.5
OVERDRAFT_PROBES = 100_000


class Purse:
    def __init__(self, rates: Rates, probers: int) -> None:
        self.probes = Allowance(rates.focus / probers, rates.focus_saved_s)
        self.marked = Allowance(rates.marked_focus / probers, 1.0)

    @property
    def most_at_once(self) -> int:
        """The probes that a focus batch needs room for."""
        return min(MAX_BATCH, int(self.probes.capacity) + OVERDRAFT_PROBES)

    def pay(self, bursts: list[Burst], reserve: float = SPARE) -> bool:
        """For all of them, or for none."""
        probes = sum(burst.probes for burst in bursts)
        marked = sum(b.probes * _mirror_cost(b.flow) for b in bursts if b.marked and b.tag != TRACER_TAG)
        if not self.probes.covers(probes, reserve) or (marked and not self.marked.spend(marked, reserve)):
            return False
        return self.probes.spend(probes, reserve)


def _mirror_cost(flow: Flow) -> float:
    """What one marked probe costs the mirrors and the analyzers, where a small one to a host costs 1."""
    layers = len(flow.waypoints)
    return max(1.0, layers / 8) * (1 + (flow.payload + 10 * layers) / 512)
