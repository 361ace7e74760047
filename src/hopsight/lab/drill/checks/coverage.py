"""Promise 4, second half: what is not watched is never called healthy, and what is watched and well is."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from hopsight.lab.drill.checks.downtime import Downtime
from hopsight.lab.drill.checks.limits import AFTERMATH_S, NOTICE_S, RESOLVE_S
from hopsight.lab.drill.checks.load import census_per_nic, probe_rates
from hopsight.lab.drill.layout import tier_of
from hopsight.lab.drill.record import Episode, Record
from hopsight.lab.scenario import HostTrouble, MirrorTrouble, SwitchFault

LONGEST_GAP_S = 3
READ_AFTER_END_S = 13
ALERT_LAG_S = 3  # alerts and coverage are read apart, so they may disagree for this long
PROBES_PER_S_FOR_HEALTHY = 700  # with fewer, 0.1% loss may well drop nothing before the deadline
LOUD_RATE = 0.01


def check(record: Record) -> Iterator[str]:
    downtime = Downtime(record)
    yield from _always_readable(record, downtime)
    yield from _never_wrongly_healthy(record, downtime)
    yield from _healthy_is_paid_for(record, downtime)
    yield from _healthy_when_well(record, downtime)


def _always_readable(record: Record, downtime: Downtime) -> Iterator[str]:
    moments = [reading.seen_at for reading in record.coverage if reading.seen_at > 0]
    for earlier, later in pairwise([0, *moments, record.scenario.duration + READ_AFTER_END_S]):
        if downtime.patchy_api.seconds_clear(earlier, later) > LONGEST_GAP_S:
            yield f"coverage could not be read from {earlier:.0f} s to {later:.0f} s"


def _never_wrongly_healthy(record: Record, downtime: Downtime) -> Iterator[str]:
    alerted, everything = {alert.switch for alert in record.firing}, set(record.layout.switches)
    dark = downtime.all_analyzers | downtime.all_probers
    must_alert = list(filter(record.must_alert, record.faults))
    for reading in record.coverage:
        if (now := reading.seen_at) < 0:
            continue
        healthy = everything - reading.not_healthy
        unseen = set(record.layout.unmirrored if now >= NOTICE_S else ())
        for silence in record.mirrors_off:
            if downtime.deadline(silence.start, NOTICE_S) <= now <= silence.end:
                unseen |= silence.switches
        moments = (now - ALERT_LAG_S, now, now + ALERT_LAG_S)  # between the outer two it may resolve and fire again
        open_now = {s for s in healthy & alerted if all(record.is_open(s, at) for at in moments)}
        overdue = (f for f in must_alert if f.start + f.spec.within < now < f.end)  # no outage excuses this
        unfound = {fault.spec.switch for fault in overdue if fault.ends <= healthy}
        for wrong, why in (
            (unseen - reading.unobserved - (reading.faulty & alerted), "has no mirror but is not called unobserved"),
            (healthy & record.layout.unmirrored, "has no mirror but is called healthy"),
            (open_now, "has an open alert but is called healthy"),
            (unfound, "has been faulty for longer than its alert may take, but is called healthy"),
            (healthy if dark.near(now, -NOTICE_S, 0) else set(), "is called healthy while nothing is watching"),
        ):
            if wrong:
                yield f"at {now:.0f} s, {min(wrong)} {why}"


def _healthy_is_paid_for(record: Record, downtime: Downtime) -> Iterator[str]:
    tors, rates = set(record.layout.tiers["tor"]), probe_rates(record, downtime)
    healthy = [
        len(tors - reading.not_healthy)
        for reading in record.coverage
        if 0 <= reading.seen_at <= record.scenario.duration and not downtime.fewer_probes.near(reading.seen_at)
    ]
    if len(rates) and any(healthy) and (each := rates.mean() / np.mean(healthy)) < PROBES_PER_S_FOR_HEALTHY:
        yield f"only {each:.0f} probes a second were sent for each ToR called healthy"


def _healthy_when_well(record: Record, downtime: Downtime) -> Iterator[str]:
    """Calling everything unobserved would pass the checks above, and be of no use."""
    capped = record.scenario.probe_budget is not None
    reach = [(episode, _disturbed(record, episode), _starved(record, episode)) for episode in record.episodes]
    in_view = set(record.layout.switches) - record.layout.around(record.layout.unmirrored)
    readings: Counter[str] = Counter()
    doubted: Counter[str] = Counter()
    for reading in record.coverage:
        now = reading.seen_at
        if not NOTICE_S <= now <= record.scenario.duration or downtime.any_process.near(now, 0, 2 * NOTICE_S):
            continue
        well = in_view.difference(*(switches for e, switches, _ in reach if e.start <= now <= e.end + RESOLVE_S))
        starved = set().union(*(switches for e, _, switches in reach if e.start <= now <= e.end + AFTERMATH_S))
        partial = set() if capped else reading.partial - starved
        readings.update(map(tier_of, well))
        doubted.update(map(tier_of, well & (reading.faulty | reading.unobserved | partial)))
    if doubted.total() > 0.05 * readings.total():
        yield f"{doubted.total() / readings.total():.0%} of the undisturbed switches were not called healthy"
    for tier, switches in record.layout.tiers.items():
        census_suffices = census_per_nic(record) * record.run.nics >= 2 * PROBES_PER_S_FOR_HEALTHY * len(switches)
        if doubted[tier] > (0.05 if capped and census_suffices else 0.5) * readings[tier]:
            yield f"{doubted[tier] / readings[tier]:.0%} of the undisturbed {tier} switches were not called healthy"


def _disturbed(record: Record, episode: Episode) -> frozenset[str]:
    """The switches that an episode may rightly make faulty or unobserved."""
    if isinstance(episode.spec, MirrorTrouble) or episode.spec.kind == "switch_down":
        return record.layout.around(episode.switches)
    return episode.ends


def _starved(record: Record, episode: Episode) -> frozenset[str]:
    """The switches that an episode may rightly make partial, because it spoils the probes that cross them."""
    everything = frozenset(record.layout.switches)
    if isinstance(episode.spec, HostTrouble) and episode.spec.rack:
        if 2 * len(episode.switches) >= len(record.layout.tiers["tor"]):
            return everything
        racks_hit = Counter(leaf for tor in episode.switches for leaf in record.layout.neighbours(tor))
        return frozenset(leaf for leaf, hit in racks_hit.items() if 2 * hit >= record.scenario.fabric.tors_per_pod)
    if isinstance(episode.spec, SwitchFault) and episode.spec.rate >= LOUD_RATE:
        high_up = tier_of(episode.spec.switch) in ("border", "spine")
        return everything if high_up and record.is_hidden(episode) else record.layout.around(episode.switches)
    return frozenset()
