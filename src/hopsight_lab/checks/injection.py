"""The drill was real, second half: everything in the scenario happened, on time, and shows on the wire."""

import math
from collections import Counter
from collections.abc import Iterator

import numpy as np

from hopsight_lab.checks.downtime import Downtime
from hopsight_lab.checks.limits import fewest, most
from hopsight_lab.checks.load import marked_per_nic
from hopsight_lab.record.record import NULL, Episode, Fate, Fault, Leg, Record
from hopsight_lab.scenario.conditions import SwitchOff
from hopsight_lab.scenario.schema import SwitchFault

SLACK_S = 1
RESTART_SLACK_S = 5
LATE_MS = 1000
FRAMES, FRAMING = (64, 1518), 18  # bytes: the shortest and longest frame, and what a frame adds to its IP packet


def faults_bit(record: Record) -> Iterator[str]:
    downtime, wire = Downtime(record), record.wire
    harmed, sampled_at = np.flatnonzero(wire.harmed), wire.sent_at[record.wire_sampled]
    sent_before = np.cumsum(np.bincount(sampled_at.clip(0).astype(int), minlength=1)) * record.sample
    harmed = harmed[np.argsort(wire.event[harmed], kind="stable")]
    starts = np.searchsorted(wire.event[harmed], np.arange(max((f.index for f in record.faults), default=0) + 2))
    for fault in record.faults:
        rows = harmed[starts[fault.index] : starts[fault.index + 1]]
        yield from _in_its_place(record, fault, rows)
        sent = np.ptp(np.interp([fault.start - 2, fault.end], np.arange(len(sent_before)), sent_before, left=0))
        yield from _at_its_rate(record, downtime, fault, len(rows) + fault.overtaken, sent)


def noise_bit(record: Record) -> Iterator[str]:
    yield from _hosts_suffered(record, Downtime(record))
    noise = record.scenario.noise
    # Where each switch draws its own rate, the few that most probes cross may be far from the mean.
    spread = 1 if len(set(noise.loss_range)) == 1 else 2
    drops, per_switch = (
        np.sum(record.wire.harmed & (record.wire.event == NULL)),
        noise.mean_loss * record.run.probes_sent,
    )
    # A probe crosses 8 switches on its way to a host and back; a loopback probe, or a lost one, more or fewer.
    if not fewest(2 * per_switch / spread) <= drops <= most(32 * per_switch * spread):
        yield f"background loss dropped {drops} probes, where about {8 * per_switch:.0f} were due"


def conditions_bit(record: Record) -> Iterator[str]:
    """Only these three conditions are sure to drop probes. Congestion comes in bursts, so it gets more room."""
    wire, nics, scenario, downtime = record.wire, record.run.nics, record.scenario, Downtime(record)
    to_nics = wire.nic[record.wire_sampled & (wire.nic != NULL)]
    median_rate = np.median(np.bincount(to_nics, minlength=nics)) * record.sample / scenario.duration
    by_switch = Counter(wire.event[wire.harmed].tolist())
    by_prober = Counter(wire.event[record.wire_sampled & (wire.fate == Fate.prober_dropped)].tolist())
    if strays := by_prober.keys() - {episode.index for episode in record.of_kind("prober_loss")}:
        yield f"a prober dropped probes for event {min(strays)}, which is no prober_loss"
    for episode in record.of_kind("host_off", "congestion", "prober_loss"):
        spec, is_prober = episode.spec, episode.spec.kind == "prober_loss"
        behind = int(nics / scenario.cluster.probers) if is_prober else _nics_behind(record, episode)
        nic_seconds = behind * downtime.fewer_probes.seconds_clear(episode.start, episode.end)
        met = max(marked_per_nic(record) * nic_seconds, episode.matched)
        if spec.kind == "congestion":
            due = max(met, median_rate * nic_seconds * spec.is_in_every_class) * spec.rate / 10
        else:
            due = met * (spec.rate / record.sample if is_prober else 1) / 4
        if (dropped := (by_prober if is_prober else by_switch)[episode.index]) < fewest(due):
            yield f"{episode} dropped only {dropped} probes"


def _nics_behind(record: Record, episode: Episode) -> int:
    """The fewest that an event at hosts, or at their ports, can have struck."""
    is_one_host = getattr(episode.spec, "host", None)
    each = record.scenario.fabric.nics_per_host if is_one_host else record.layout.smallest_rack_nics
    return int(len(episode.switches) * each * episode.spec.share)


def events_ran(record: Record) -> Iterator[str]:
    duration = record.scenario.duration
    if abs(record.run.ended_at - record.run.started_at - duration) > SLACK_S:
        yield f"the drill did not last {duration:g} s"
    if [episode.index for episode in record.episodes] != list(range(len(record.scenario.events))):
        yield "not every event was carried out once"
    for episode in record.episodes:
        overrun_s = episode.end - episode.spec.ends_at(duration)
        slack_s = RESTART_SLACK_S if episode.nodes else SLACK_S
        if abs(episode.start - episode.spec.at) > SLACK_S or not -SLACK_S <= overrun_s <= slack_s:
            yield f"{episode} ran from {episode.start:.1f} s to {episode.end:.1f} s, not when planned"


def _in_its_place(record: Record, fault: Fault, rows: np.ndarray) -> Iterator[str]:
    wire, sent_at = record.wire, record.wire.sent_at[rows]
    right = wire.switch[rows] == record.layout.number[fault.spec.switch]
    right &= (wire.fate[rows] == Fate.switch_dropped) != (fault.spec.kind == "corruption")
    # A stalled host's reply can meet a fault that began long after the probe was sent.
    right &= (sent_at <= fault.end + SLACK_S) & ((sent_at >= fault.start - SLACK_S) | (wire.leg[rows] == Leg.reply))
    if not right.all():
        yield f"{fault} harmed {np.sum(~right)} probes at another switch, at another time or in another way"


def _at_its_rate(record: Record, downtime: Downtime, fault: Fault, harmed: int, sent: float) -> Iterator[str]:
    """A broad fault meets a fair part of its switch's base load at least. The lab's count of matches says more."""
    spec = fault.spec
    low, high = 0.0, math.inf
    payloadless = spec.kind == "corruption" and spec.direction == "up"
    may_go_unmet = spec.per_bytes or spec.burst_ms or not spec.is_in_every_class  # which is then the system's miss
    narrow = spec.direction == "across" or spec.peer or spec.min_bytes or spec.chip is not None
    if not (payloadless or may_go_unmet or narrow):
        nics = _nics_met(record, fault)
        duty = spec.active / spec.every if spec.every and spec.active else 1
        seconds = duty * downtime.fewer_probes.seconds_clear(fault.start, fault.end)
        low = spec.rate * marked_per_nic(record) * nics * seconds / 4
    if spec.kind in ("loss", "corruption"):
        low, high = max(low, 0.9 * spec.rate * fault.matched), spec.rate * min(fault.matched, 4 * sent)
    if spec.per_bytes:  # all the frames may have been the shortest, or the longest
        low, high = (bound * size / (spec.per_bytes + FRAMING) for bound, size in zip((low, high), FRAMES, strict=True))
    if spec.burst_ms:  # outages are few, and each may or may not meet a train of probes
        low, high = low / 30, high * 10
    if not max(fewest(low), record.must_alert(fault) and not may_go_unmet) <= harmed <= most(high, deviations=5):
        yield f"{fault} harmed {harmed} probes, which does not fit its rate"


def _nics_met(record: Record, fault: Fault) -> float:
    """How many NICs' base load a broad fault meets. No reply need come up from a rack while it has firewalls."""
    layout, tier = record.layout, record.layout.tier_of(fault.spec.switch)
    racks = (layout.below(fault.spec.switch) | fault.switches).intersection(layout.tiers["tor"])
    meanwhile = (wall for wall in record.of_kind("host_firewall") if wall.start < fault.end and fault.start < wall.end)
    answering = racks.difference(*(wall.switches for wall in meanwhile if fault.spec.direction == "up"))
    if tier == "tor":
        return layout.smallest_rack_nics * len(answering)
    nics = record.run.nics if answering == racks else layout.smallest_rack_nics * len(answering)
    return nics / len(layout.tiers[tier])


def _share_reached(record: Record, trouble: Episode) -> float:
    """The share of probes for these hosts that a fault at their own ToR, or its being off, let through meanwhile."""
    moments = np.linspace(trouble.start, trouble.end, 100, endpoint=False)
    passed = {tor: np.ones(len(moments)) for tor in trouble.switches}
    for cut in record.faults + record.of_kind("switch_off"):
        if cut.spec.switch in passed and cut.peer is None:
            passed[cut.spec.switch][(cut.start <= moments) & (moments < cut.end)] *= 1 - _share_taken(cut.spec)
    return float(np.mean(list(passed.values())))


def _share_taken(cut: SwitchFault | SwitchOff) -> float:
    """The most that it takes of the probes to a ToR's hosts, or of their replies."""
    if isinstance(cut, SwitchOff):
        return 1
    spares_resets = cut.direction == "up" and (cut.kind == "corruption" or cut.min_bytes)
    if cut.direction == "across" or cut.keeps_checksum or spares_resets:
        return 0
    return cut.rate * (cut.active / cut.every if cut.every and cut.active else 1)


def _hosts_suffered(record: Record, downtime: Downtime) -> Iterator[str]:
    wire, scenario = record.wire, record.scenario
    failed = record.wire_sampled & ((wire.fate == Fate.late) | (wire.fate == Fate.host_dropped))
    by_event, rows_per_nic_s = Counter(wire.event[failed].tolist()), marked_per_nic(record) / record.sample
    for episode in record.host_trouble:
        seconds = downtime.fewer_probes.seconds_clear(episode.start, episode.end)
        rows = rows_per_nic_s * _nics_behind(record, episode) * seconds * _share_reached(record, episode)
        if by_event[episode.index] < fewest(rows * _chance_of_timeout(episode) / 4):
            yield f"{episode} delayed or dropped only {by_event[episode.index]} probes"
    busy = scenario.noise.busy_hosts * (1 - _silent_share(record))
    if by_event[NULL] < fewest(busy * rows_per_nic_s * record.run.nics * scenario.duration / 20):
        yield f"busy hosts delayed only {by_event[NULL]} probes"


def _silent_share(record: Record) -> float:
    """The share of hosts with firewalls, in the racks where the most have them."""
    return max((episode.spec.share for episode in record.of_kind("host_firewall")), default=0)


def _chance_of_timeout(episode: Episode) -> float:
    if episode.spec.kind == "host_down":
        return 1
    low_ms, high_ms = episode.spec.delay_ms
    prompt = float(np.clip((LATE_MS - low_ms) / (high_ms - low_ms), 0, 1)) if high_ms > low_ms else high_ms <= LATE_MS
    return 1 - (1 - episode.spec.drop) * prompt
