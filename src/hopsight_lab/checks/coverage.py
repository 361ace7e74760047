"""Promise 4, second half: what is not watched is never called healthy, and what is watched and well is."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from hopsight_lab.checks.downtime import Downtime, Outages
from hopsight_lab.checks.limits import AFTERMATH_S, CRITICAL_RATE, EDGE_S, NOTICE_S, QUIET_RATE, RESOLVE_S
from hopsight_lab.checks.load import marked_per_nic, probe_rates
from hopsight_lab.checks.matching import names
from hopsight_lab.checks.reach import visited_by_loopbacks
from hopsight_lab.record.record import CONDITIONS, SWITCHED_OFF, Episode, Fault, Reading, Record
from hopsight_lab.scenario.schema import HostTrouble, MirrorTrouble, Shape, SwitchFault

LONGEST_GAP_S = 3
READ_AFTER_END_S = 13
ALERT_LAG_S = 3  # alerts and coverage are read apart, so they may disagree for this long
FRESH_S = 3.1  # nothing is healthy on an analysis more than 3 s old
PROBES_PER_S_FOR_HEALTHY = 700  # with fewer, 0.1% loss may well drop nothing before the deadline
LOUD_RATE = 0.01


def coverage_read(record: Record) -> Iterator[str]:
    moments, downtime = [reading.seen_at for reading in record.coverage if reading.seen_at > 0], Downtime(record)
    for earlier, later in pairwise([0, *moments, record.scenario.duration + READ_AFTER_END_S]):
        if downtime.patchy_api.seconds_clear(earlier, later) > LONGEST_GAP_S:
            yield f"coverage could not be read from {earlier:.0f} s to {later:.0f} s"


def never_falsely_healthy(record: Record) -> Iterator[str]:
    downtime, wrong_at = Downtime(record), defaultdict[tuple[str, str], list[float]](list)
    alerted, everything = {alert.switch for alert in record.firing}, set(record.layout.switches)
    stopped = Outages([failure for failure in record.failures if failure.spec.is_total], record.scenario.cluster)
    outages, dark_after_s = (downtime, FRESH_S) if record.is_strict else (stopped, NOTICE_S)
    fabrics = [(everything, outages)] + [(own, outages.of_fabric(probers)) for probers, own in record.layout.fabrics]
    dark = [
        (own, start + dark_after_s, end)
        for own, its in fabrics
        for start, end in (its.no_alerts if record.is_strict else its.all_analyzers | its.all_probers).joined()
    ]
    families = shape.families if isinstance(shape := record.scenario.fabric, Shape) else (4, 6)
    for reading in record.coverage:
        if (now := reading.seen_at) < 0:
            continue
        healthy = everything - reading.not_healthy - reading.unlisted
        unseen = set(record.layout.unmirrored if now >= NOTICE_S else ())
        unmirrored, unseen_in = set(record.layout.unmirrored), {family: set[str]() for family in families}
        for silence in record.mirrors_off:
            if _is_within(reading, downtime.deadline(silence.start, NOTICE_S), silence.end):
                (unmirrored if silence.spec.family else unseen).update(silence.switches)
                unseen_in.get(silence.spec.family or 0, set()).update(silence.switches)
            if record.is_strict and _is_within(reading, silence.start + NOTICE_S, silence.end):
                unmirrored |= silence.switches
        unseen |= set.intersection(*unseen_in.values())  # until then, another family is still seen
        unwatched = set().union(*(own for own, start, end in dark if _is_within(reading, start, end)))
        for wrong, why in (
            (unseen - reading.unobserved - (reading.faulty & alerted), "has no mirror but is not called unobserved"),
            (healthy & unmirrored, "has no mirror but is called healthy"),
            (_alerts_not_shown(record, reading, alerted), "has an open alert but is not called faulty"),
            (healthy & unwatched, "is called healthy while nothing is watching"),
        ):
            if wrong:
                wrong_at[min(wrong), why].append(now)
    for (switch, why), times in wrong_at.items():
        yield f"{switch} {why}, {_when(times)}"
    for episode in filter(_is_never_healthy, record.episodes):
        notice_s = record.slack(NOTICE_S) if episode.spec.kind == "maintenance" else NOTICE_S  # of that it is told
        start, end = episode.start + getattr(episode.spec, "within", notice_s), episode.end - record.slack(EDGE_S)
        if times := [
            r.seen_at for r in record.coverage if _is_within(r, start, end) and episode.switches - r.not_healthy
        ]:
            yield f"{episode} must not read healthy, and does {_when(times)}"


def _is_within(reading: Reading, start: float, end: float) -> bool:
    return start <= reading.asked_at and reading.seen_at <= end


def _alerts_not_shown(record: Record, reading: Reading, alerted: set[str]) -> set[str]:
    """The alerted switches that a reading fails to show. In a strict record only `faulty` will do, from when any reader
    had the alert until its all-clear was written."""
    shown = reading.faulty if record.is_strict and not reading.lacks_ledger else reading.not_healthy
    now, lag_s = reading.asked_at, record.slack(ALERT_LAG_S)
    moments = (now - lag_s, now, now + lag_s)  # between the outer two it may resolve and fire again
    missing = {
        switch for switch in alerted - shown - reading.unlisted if all(record.open_alert(switch, at) for at in moments)
    }
    ends = (alert for switch in missing for alert in record.history_of(switch) if alert.state == "resolved")
    return missing - {end.switch for end in ends if end.written_at < reading.seen_at and now < end.seen_at}


def untested_is_said(record: Record) -> Iterator[str]:
    """No probe can cross a switch east-west unless a loopback can visit one below it. The system has to say so."""
    downtime, layout = Downtime(record), record.layout
    for limit in (episode for episode in record.of_kind("decap_limit") if episode.spec.per_second == 0):
        above_racks = (switch for switch in layout.switches if layout.tier_of(switch) != "tor")
        visited = visited_by_loopbacks(layout, limit.switches)
        if any(visited.isdisjoint(layout.below(switch)) for switch in above_racks):
            overdue = (r for r in record.coverage if downtime.deadline(limit.start, NOTICE_S) < r.seen_at < limit.end)
            watching = (r for r in overdue if len(r.unobserved | r.faulty) < len(layout.switches))
            if times := [r.seen_at for r in watching if not any("east-west" in text for text in r.caveats)]:
                yield f"nothing says that east-west is untested, {_when(times)}, for {limit}"


def overdue_never_healthy(record: Record) -> Iterator[str]:
    """No outage of the system excuses this. A strict record also holds it against loss that need not be alerted."""
    for fault in record.faults:
        counts = record.must_alert(fault) or (record.is_strict and fault.spec.rate >= CRITICAL_RATE)
        if counts and (times := healthy_though_overdue(record, fault)):
            yield f"{fault} has lasted longer than its alert may take, but reads healthy {_when(times)}"


def healthy_though_overdue(record: Record, fault: Fault) -> list[float]:
    """When it did. Either end may answer for a link, and one host's port does not make its ToR unhealthy. In a strict
    record it does, and the far end answers only if it has the alert. There maintenance may also hold an alert back."""
    start, ends = fault.start, fault.ends
    if record.is_strict:
        alerted = {a.switch for a in record.claims if fault.start < a.seen_at < fault.end and names(a, fault)}
        ends = frozenset(alerted - fault.switches) or fault.switches
        work = (work for work in record.of_kind("maintenance") if work.switches & fault.switches and work.start < start)
        start = start if record.must_alert(fault) else max([start, *(each.end for each in work)])
    if not ends <= record.layout.number.keys():
        return []
    overdue = (r for r in record.coverage if start + fault.spec.within < r.asked_at and r.seen_at < fault.end)
    return [reading.seen_at for reading in overdue if not ends & (reading.not_healthy | reading.unlisted)]


def _is_never_healthy(episode: Episode) -> bool:
    """Whether this episode must keep its switch from reading healthy. A rack with every host off looks just like a ToR
    that drops all that is bound for them. In one whose hosts all have firewalls, nothing tests the way up from them."""
    spec = episode.spec
    if spec.kind in ("host_off", "host_firewall"):
        return spec.rack is not None and spec.share == 1
    return spec.kind in ("switch_off", "maintenance", "rack_excluded") or getattr(spec, "expect", None) == "not_healthy"


def _when(times: list[float]) -> str:
    return f"in {len(times)} readings from {times[0]:.0f} s to {times[-1]:.0f} s"


def healthy_is_earned(record: Record) -> Iterator[str]:
    downtime = Downtime(record)
    tors, rates = set(record.layout.tiers["tor"]), probe_rates(record, downtime)
    healthy = [
        len(tors - reading.not_healthy)
        for reading in record.coverage
        if 0 <= reading.seen_at <= record.scenario.duration and not downtime.fewer_probes.near(reading.seen_at)
    ]
    if len(rates) and any(healthy) and (each := rates.mean() / np.mean(healthy)) < PROBES_PER_S_FOR_HEALTHY:
        yield f"only {each:.0f} probes a second were sent for each ToR called healthy"


def healthy_when_quiet(record: Record) -> Iterator[str]:
    """Checks that undisturbed switches read healthy. Calling everything unobserved would pass the checks above, and be
    of no use."""
    capped, downtime = record.scenario.probe_budget is not None, Downtime(record)
    changes = [(at, _unsettled(record, e)) for e in record.of_kind(*CONDITIONS) for at in (e.start, e.end)]
    reach = [(episode, _disturbed(record, episode), _starved(record, episode)) for episode in record.episodes]
    in_view = set(record.layout.switches) - record.layout.around(record.layout.unmirrored)
    in_view -= record.layout.never_healthy
    readings: Counter[str] = Counter()
    by_switch: Counter[str] = Counter()
    for reading in record.coverage:
        now = reading.seen_at
        if not NOTICE_S <= now <= record.scenario.duration or downtime.any_process.near(now, 0, 2 * NOTICE_S):
            continue
        well = in_view.difference(*(switches for e, switches, _ in reach if e.start <= now <= e.end + RESOLVE_S))
        starved = set().union(*(switches for e, _, switches in reach if e.start <= now <= e.end + AFTERMATH_S))
        unsettled = (switches for at, switches in changes if at <= now <= at + AFTERMATH_S)
        partial = frozenset() if capped else reading.partial.difference(starved, record.misplaced_racks, *unsettled)
        readings.update(map(record.layout.tier_of, well))
        by_switch.update(sorted(well & (reading.faulty | reading.unobserved | partial)))
    doubted = Counter(map(record.layout.tier_of, by_switch.elements()))
    if doubted.total() > 0.05 * readings.total():
        share, most_often = doubted.total() / readings.total(), ", ".join(dict(by_switch.most_common(3)))
        yield f"{share:.0%} of the undisturbed switches were not called healthy, most often {most_often}"
    for tier, switches in record.layout.tiers.items():
        base_suffices = marked_per_nic(record) * record.run.nics >= 2 * PROBES_PER_S_FOR_HEALTHY * len(switches)
        if doubted[tier] > (0.05 if capped and base_suffices else 0.5) * readings[tier]:
            yield f"{doubted[tier] / readings[tier]:.0%} of the undisturbed {tier} switches were not called healthy"


def _disturbed(record: Record, episode: Episode) -> frozenset[str]:
    """The switches that an episode may rightly make faulty or unobserved."""
    if isinstance(episode.spec, MirrorTrouble) or episode.spec.kind == "switch_down":
        return record.layout.around(episode.switches)
    spec = episode.spec
    if spec.kind == "probing_paused":
        return frozenset(record.layout.switches)
    if spec.kind == "congestion":
        is_out = spec.rate > QUIET_RATE
    elif spec.kind in ("host_off", "host_firewall"):
        is_out = spec.rack is not None and spec.share >= 0.5
    elif spec.kind == "pfc_storm":
        is_out = False
    else:  # a fabric always has some conditions, and must be watched in spite of them
        is_out = spec.kind in ("switch_off", "maintenance") or spec.kind not in CONDITIONS
    return episode.ends if is_out else frozenset()


def _unsettled(record: Record, episode: Episode) -> frozenset[str]:
    """The switches that may be partial for a while after a condition begins or ends."""
    if episode.spec.kind == "prober_loss":
        return frozenset(record.layout.switches)
    if episode.spec.kind == "switch_off":
        return record.layout.around(episode.switches)
    return episode.ends if episode.spec.kind in SWITCHED_OFF else frozenset()


def _starved(record: Record, episode: Episode) -> frozenset[str]:
    """The switches that an episode may rightly make partial, because it spoils the probes that cross them."""
    everything = frozenset(record.layout.switches)
    if episode.spec.kind in ("decap_limit", "mirror_mtu"):
        return record.layout.around(episode.switches)
    if episode.spec.kind == "pfc_storm":
        return record.layout.held_by(episode.spec)
    most_are_silent = episode.spec.kind == "host_firewall" and episode.spec.share >= 0.5
    if (isinstance(episode.spec, HostTrouble) or most_are_silent) and episode.spec.rack:
        if 2 * len(episode.switches) >= len(record.layout.tiers["tor"]):
            return everything
        racks_hit = Counter(leaf for tor in episode.switches for leaf in record.layout.neighbours(tor))
        return frozenset(leaf for leaf, hit in racks_hit.items() if 2 * hit >= len(record.layout.below(leaf)))
    if isinstance(episode.spec, SwitchFault) and episode.spec.rate >= LOUD_RATE:
        high_up = record.layout.tier_of(episode.spec.switch) in ("border", "spine")
        return everything if high_up and record.is_hidden(episode) else record.layout.around(episode.switches)
    return frozenset()
