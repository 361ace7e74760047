"""What one prober may spend on following up, and who goes first when that runs short."""

from hopsight.plan import TRACER_TAG, Burst, Flow
from hopsight.prober.allowance import Allowance
from hopsight.rates import Rates
from hopsight.records import MAX_BATCH

# How much of an allowance each kind of need must leave. The last steps to an alert may overdraw it.
URGENT, CONFIRMED, ORDINARY, SPARE = -0.5, -0.3, 0.1, 0.5
OVERDRAFT_PROBES = 100_000
WIRE_SHARE, LEAST_RATE = 0.4, 20_000


class Purse:
    def __init__(self, rates: Rates, probers: int) -> None:
        self.probes = Allowance(rates.focus / probers, rates.focus_saved_s)
        # Leads and the localizer's orders each have their own. Out of one, leads starved the cross-checks that would
        # have named their cause, and so went on coming.
        self._for_leads = Allowance(rates.marked_focus / probers, 1.0)
        self._for_orders = Allowance(rates.marked_focus / probers, 1.0)
        self._probers, self._share = probers, 1.0
        self._full_rate = self.probes.per_second

    def share_out(self, live_probers: int) -> None:
        """Those that take over a prober's racks take over its allowance too."""
        self._share = self._probers / live_probers

    def fit(self, wire_rate: float) -> None:
        """Following up may take only a share of a wire that is known to carry no more than that."""
        self.probes.resize(min(self._full_rate, max(WIRE_SHARE * wire_rate / self._share, LEAST_RATE)))

    def refill(self, now: float, pace: float) -> None:
        for allowance in (self.probes, self._for_leads, self._for_orders):
            allowance.refill(now, pace * self._share)

    @property
    def most_at_once(self) -> int:
        """The probes that a focus batch needs room for."""
        return min(MAX_BATCH, int(self.probes.capacity) + OVERDRAFT_PROBES)

    def pay(self, bursts: list[Burst], reserve: float = SPARE, ordered: bool = False) -> bool:
        """For all of them, or for none."""
        probes = sum(burst.probes for burst in bursts)
        marked = sum(b.probes * _mirror_cost(b.flow) for b in bursts if b.marked and b.tag != TRACER_TAG)
        allowance = self._for_orders if ordered else self._for_leads
        if not self.probes.covers(probes, reserve) or (marked and not allowance.spend(marked, reserve)):
            return False
        return self.probes.spend(probes, reserve)


def _mirror_cost(flow: Flow) -> float:
    """What one marked probe costs the mirrors and the analyzers, where a small one to a host costs 1."""
    layers = len(flow.waypoints)
    return max(1.0, layers / 8) * (1 + (flow.payload + 10 * layers) / 512)
