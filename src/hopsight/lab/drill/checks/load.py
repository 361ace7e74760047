"""The drill was real, first half: the system carried the load that it claims to."""

import math
from collections.abc import Iterable, Iterator

import numpy as np

from hopsight.lab.drill.checks.downtime import Downtime
from hopsight.lab.drill.checks.limits import CENSUS_PER_NIC, fewest
from hopsight.lab.drill.layout import tier_of
from hopsight.lab.drill.record import NULL, Record

WINDOW_S = 5
INGRESS_COPIES = 2  # at each tier: one of the probe, one of its reply
EGRESS_COPIES = {"border": 1, "spine": 2, "leaf": 0, "tor": 1}


def check(record: Record) -> Iterator[str]:
    downtime = Downtime(record)
    yield from _wire_is_whole(record)
    yield from _census(record, downtime)
    yield from _copies(record, downtime)
    per_nic = record.run.probes_sent / record.scenario.duration / record.run.nics
    if per_nic > 1.05 * (record.scenario.probe_budget or math.inf):
        yield f"{per_nic:.2f} probes a second for each NIC are over the budget"


def census_per_nic(record: Record) -> float:
    return min(CENSUS_PER_NIC, record.scenario.probe_budget or math.inf)


def probe_rates(record: Record, downtime: Downtime, among: np.ndarray | bool = True) -> np.ndarray:
    """Probes a second in each window during which the system could probe in full."""
    edges = np.arange(0, record.scenario.duration + 0.01, WINDOW_S)
    if len(edges) < 2:
        return np.empty(0)
    counts, _ = np.histogram(record.wire.sent_at[record.wire_sampled & among], len(edges) - 1, (0, edges[-1]))
    return counts[~downtime.fewer_probes.near(edges[:-1], before_s=WINDOW_S)] * record.sample / WINDOW_S


def _wire_is_whole(record: Record) -> Iterator[str]:
    if np.any(np.diff(record.wire.probe_id) == 0):
        yield "a probe ID entered the fabric twice"
    rows, due = np.count_nonzero(record.wire_sampled), record.run.probes_sent / record.sample
    slack = 0.001 * due if record.sample == 1 else 0.05 * due + 4 * math.sqrt(due)
    if abs(rows - due) > slack:
        yield f"the wire has {rows} sampled probes, but the lab's count implies {due:.0f}"


def _census(record: Record, downtime: Downtime) -> Iterator[str]:
    wire, nics, due = record.wire, record.run.nics, census_per_nic(record)
    census = record.wire_sampled & wire.marked & (wire.nic != NULL)
    rates = probe_rates(record, downtime, census) / nics
    if len(rates):
        rows_due = due * nics * WINDOW_S * len(rates) / record.sample
        mean_due = due * (0.98 if record.sample == 1 else 0.98 - 4 / math.sqrt(rows_due))
        if rates.mean() < mean_due or rates.min() < due / 2:
            yield f"NICs got {rates.mean():.2f} marked probes a second, and {rates.min():.2f} at worst, not {due:g}"
    each_due = due * downtime.fewer_probes.seconds_clear(0, record.scenario.duration) / record.sample
    none_missed_by_chance = nics * math.exp(-each_due) < 0.001
    neglected = np.bincount(wire.nic[census], minlength=nics) < max(fewest(each_due / 2), none_missed_by_chance)
    if neglected.any():
        yield f"{neglected.sum()} NICs got too few marked probes, such as NIC {neglected.argmax()}"


def _copies(record: Record, downtime: Downtime) -> Iterator[str]:
    scenario, run = record.scenario, record.run
    copies = {tier: INGRESS_COPIES + egress * scenario.fabric.mirror_egress for tier, egress in EGRESS_COPIES.items()}
    per_probe = sum(copies.values())

    def share_from(switches: Iterable[str]) -> float:
        return sum(copies[tier] / len(record.layout.tiers[tier]) for tier in map(tier_of, switches)) / per_probe

    def share_kept(lost: float) -> float:
        return max(0, 1 - lost - scenario.noise.mirror_loss)

    lossy = record.of_kind("mirror_loss")
    lost = sum(
        share_from(episode.switches) * episode.spec.rate * (episode.end - episode.start) / scenario.duration
        for episode in lossy + record.of_kind("mirror_off", "switch_down")
    )
    # Probes beyond the census may all have been aimed through the lossiest switch of each tier.
    lost_at_worst = lost
    for onset in lossy:
        active = [episode for episode in lossy if episode.start <= onset.start <= episode.end]
        on_path = sum(e.spec.rate * copies[tier] for e in active for tier in set(map(tier_of, e.switches)))
        lost_at_worst = max(lost_at_worst, on_path / per_probe)

    census = per_probe * census_per_nic(record) * run.nics * scenario.duration
    seconds = math.ceil(scenario.duration)
    probing = downtime.fewer_probes.seconds_clear(0, seconds) / seconds
    due = census * share_kept(lost) * (1 - share_from(record.layout.unmirrored)) * probing
    if run.copies_sent < 0.9 * due:
        yield f"the switches sent {run.copies_sent} copies, where the census alone makes {due:.0f}"
    beyond = max(0, run.copies_sent - census)
    delivered = (run.copies_sent - beyond) * share_kept(lost) + beyond * share_kept(lost_at_worst)
    if run.copies_received < 0.9 * delivered * downtime.an_analyzer.seconds_clear(0, seconds) / seconds:
        yield f"the analyzers took in only {run.copies_received} of {run.copies_sent} copies"
