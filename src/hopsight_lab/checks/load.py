"""The drill was real, first half: the system carried the load that it claims to."""

import math
from collections.abc import Iterable, Iterator

import numpy as np

from hopsight_lab.checks.downtime import Downtime, Spans
from hopsight_lab.checks.limits import MARKED_PER_NIC, fewest, most
from hopsight_lab.record.record import NULL, Record
from hopsight_lab.scenario.fabric_file import FabricFile

WINDOW_S = 5
INGRESS_COPIES = 2  # at each tier: one of the probe, one of its reply


def marked_per_nic(record: Record) -> float:
    return min(MARKED_PER_NIC, record.scenario.probe_budget or math.inf)


def probe_rates(record: Record, downtime: Downtime, among: np.ndarray | bool = True) -> np.ndarray:
    """Probes a second in each window during which the system could probe in full."""
    edges = np.arange(0, record.scenario.duration + 0.01, WINDOW_S)
    if len(edges) < 2:
        return np.empty(0)
    counts, _ = np.histogram(record.wire.sent_at[record.wire_sampled & among], len(edges) - 1, (0, edges[-1]))
    return counts[~downtime.fewer_probes.near(edges[:-1], before_s=WINDOW_S)] * record.sample / WINDOW_S


def wire_is_whole(record: Record) -> Iterator[str]:
    if np.any(np.diff(record.wire.probe_id) == 0):
        yield "a probe ID entered the fabric twice"
    wire = record.wire
    if np.any(wire.harmed != (wire.switch != NULL)) or np.any(wire.leg[wire.harmed] == NULL):
        yield "a probe's switch and leg do not go with its fate"
    if np.any((wire.nic >= _all_nics(record)) | (wire.sent_at < -1) | (wire.sent_at > record.scenario.duration + 2)):
        yield "a probe has a NIC or a time that the drill did not have"
    rows, due = np.count_nonzero(record.wire_sampled), record.run.probes_sent / record.sample
    slack = 0.001 * due if record.sample == 1 else 0.05 * due + 4 * math.sqrt(due)
    if abs(rows - due) > slack:
        yield f"the wire has {rows} sampled probes, but the lab's count implies {due:.0f}"


def probe_load(record: Record) -> Iterator[str]:
    nics, due = record.run.nics, marked_per_nic(record)
    if not nics:
        return
    rates = probe_rates(record, Downtime(record), _marked_to_nics(record)) / nics
    if len(rates):
        rows_due = due * nics * WINDOW_S * len(rates) / record.sample
        mean_due = due * (0.98 if record.sample == 1 else 0.98 - 4 / math.sqrt(rows_due))
        if rates.mean() < mean_due or rates.min() < due / 2:
            yield f"NICs got {rates.mean():.2f} marked probes a second, and {rates.min():.2f} at worst, not {due:g}"


def every_nic_probed(record: Record) -> Iterator[str]:
    nics, seconds = record.run.nics, Downtime(record).fewer_probes.seconds_clear(0, record.scenario.duration)
    each_due = marked_per_nic(record) * seconds / record.sample
    none_missed_by_chance = nics * math.exp(-each_due) < 0.001
    each = np.bincount(record.wire.nic[_marked_to_nics(record)], minlength=nics)
    if isinstance(shape := record.scenario.fabric, FabricFile):
        each = (
            each + each[np.array(shape.bond_mates, int)]
        ) // 2  # the wire shows only the address, which a bond's two NICs share
    if (neglected := each < max(fewest(each_due / 2), none_missed_by_chance)).any():
        yield f"{neglected.sum()} NICs got too few marked probes, such as NIC {neglected.argmax()}"


def budget_kept(record: Record) -> Iterator[str]:
    nics = record.run.nics or len(record.layout.tiers["tor"])  # with no host, a budget is for each ToR
    per_nic = record.run.probes_sent / record.scenario.duration / nics
    if _counts_each_second(record):
        per_nic = max(per_nic, _busiest_second(record.wire.sent_at)[0] / nics)
    if per_nic > (1 + record.slack(0.05)) * (record.scenario.probe_budget or math.inf):
        yield f"{per_nic:.2f} probes a second for each NIC are over the budget"


def nic_cap_kept(record: Record) -> Iterator[str]:
    wire, nics, cap = record.wire, _all_nics(record), record.scenario.nic_cap
    rows = record.wire_sampled & (wire.nic != NULL)
    if _counts_each_second(record):
        for nic in np.unique(wire.nic[rows]).tolist():
            count, start = _busiest_second(wire.sent_at[wire.nic == nic])
            if count > cap:
                yield f"NIC {nic} got {count} probes in the second from {start:.1f} s, over the cap of {cap:g}"
        return
    cells, counts = np.unique(np.floor(wire.sent_at[rows]).astype(int) * nics + wire.nic[rows], return_counts=True)
    allowed = 1.1 * cap if record.sample == 1 else most(1.1 * cap / record.sample, deviations=6)
    if counts.max(initial=0) > allowed:
        second, nic = divmod(int(cells[counts.argmax()]), nics)
        yield f"NIC {nic} got {counts.max() * record.sample} probes in second {second}, over the cap of {cap:g}"


def _counts_each_second(record: Record) -> bool:
    """Whether a limit must hold in any one second, wherever that begins. It takes a record of every probe."""
    return record.is_strict and record.sample == 1


def _busiest_second(sent_at: np.ndarray) -> tuple[int, float]:
    """The probes of the busiest second, and when it began."""
    times = np.sort(sent_at)
    counts = np.searchsorted(times, times + 1) - np.arange(len(times))
    return int(counts.max()), float(times[counts.argmax()])


def copy_load(record: Record) -> Iterator[str]:
    copies = _Copies(record)
    probing = _share_clear(record, Downtime(record).fewer_probes)
    due = copies.base * copies.kept(copies.lost) * (1 - copies.share_from(record.layout.unmirrored)) * probing
    if record.run.copies_sent < 0.9 * due:
        yield f"the switches sent {record.run.copies_sent} copies, where the base load alone makes {due:.0f}"


def copies_taken_in(record: Record) -> Iterator[str]:
    copies, run = _Copies(record), record.run
    beyond = max(0, run.copies_sent - copies.base)
    delivered = (run.copies_sent - beyond) * copies.kept(copies.lost) + beyond * copies.kept(copies.lost_at_worst())
    if run.copies_received < 0.9 * delivered * _share_clear(record, Downtime(record).an_analyzer):
        yield f"the analyzers took in only {run.copies_received} of {run.copies_sent} copies"


def _all_nics(record: Record) -> int:
    shape = record.scenario.fabric
    return record.run.nics + (shape.upper_nics if isinstance(shape, FabricFile) else 0)


def _marked_to_nics(record: Record) -> np.ndarray:
    return record.wire_sampled & record.wire.marked & (record.wire.nic != NULL)


def _share_clear(record: Record, spans: Spans) -> float:
    seconds = math.ceil(record.scenario.duration)
    return spans.seconds_clear(0, seconds) / seconds


class _Copies:
    """How many copies the base load makes, and what share of them the scenario takes away."""

    def __init__(self, record: Record) -> None:
        self._record, self._tier_of, scenario = record, record.layout.tier_of, record.scenario
        self._at = {tier: INGRESS_COPIES + scenario.fabric.egress_copies(tier) for tier in record.layout.tiers}
        self._per_probe = sum(self._at.values())
        self.base = self._per_probe * marked_per_nic(record) * record.run.nics * scenario.duration
        self.lost = sum(
            self.share_from(episode.switches) * episode.spec.rate * (episode.end - episode.start) / scenario.duration
            for episode in record.of_kind("mirror_loss", "mirror_off", "switch_down")
        )

    def share_from(self, switches: Iterable[str]) -> float:
        tiers = self._record.layout.tiers
        return sum(self._at[tier] / len(tiers[tier]) for tier in map(self._tier_of, switches)) / self._per_probe

    def kept(self, lost: float) -> float:
        return max(0, 1 - lost - self._record.scenario.noise.mirror_loss)

    def lost_at_worst(self) -> float:
        """The largest share of copies that may have been lost. Probes beyond the base load may all have been aimed
        through the lossiest switch of each tier, and may all have been too large for a mirror with a small MTU."""
        lossy, worst = self._record.of_kind("mirror_loss", "mirror_mtu"), self.lost
        for onset in lossy:
            active = [episode for episode in lossy if episode.start <= onset.start <= episode.end]
            tiers = ((episode, tier) for episode in active for tier in set(map(self._tier_of, episode.switches)))
            on_path = sum(getattr(episode.spec, "rate", 1) * self._at[tier] for episode, tier in tiers)
            worst = max(worst, on_path / self._per_probe)
        return worst
