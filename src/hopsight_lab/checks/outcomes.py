"""Promise 1: every probe sent gets exactly one durable outcome within 10 s, and that outcome is true."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from hopsight.base.records import Outcome
from hopsight.topology.load import build_fabric
from hopsight_lab.checks.downtime import Downtime, Spans
from hopsight_lab.checks.limits import EDGE_S, OUTCOME_S, most
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record.record import NULL, SWITCHED_OFF, Episode, Fate, Leg, Record, find

CLOCK_SLACK_S = 0.1
BY_SWITCH = Fate.switch_dropped, Fate.corrupted_dropped, Fate.prober_dropped
# The promised shares of untrue outcomes.
ON_THE_LINE = 1e-4  # the lab and the prober may disagree on a reply that takes just 1 s
NEVER = 1e-5  # a tenth of the quietest loss of interest
UNDECIDED = 0.1  # each failed prober, and the full restart, costs about 3 s
WRONG_SIDE = 0.02  # host or network rests on one or two copies, of which 1% may be lost


def _tell(wrong: np.ndarray, probe_ids: np.ndarray, what: str, allowed: float = 0) -> Iterator[str]:
    if (count := np.count_nonzero(wrong)) > allowed:
        yield f"{count} {what} (allowed: {int(allowed)}), such as probe {probe_ids[np.argmax(wrong)]}"


def outcomes_once(record: Record) -> Iterator[str]:
    wire, feed, downtime = record.wire, record.outcomes, Downtime(record)
    yield from _tell(record.wire_sampled & (record.said == NULL), wire.probe_id, "probes have no outcome")
    for reading, outcomes in (("first", feed), ("second", record.final_outcomes)):
        yield from _tell(np.diff(outcomes.probe_id) == 0, outcomes.probe_id, f"repeats in the {reading} reading")
    # Outcomes near either end may be those of probes that left before or after the lab was counting.
    inside = (feed.seen_at > downtime.deadline(0, OUTCOME_S)) & (
        feed.seen_at < record.scenario.duration - record.slack(EDGE_S)
    )
    claimed = inside & record.sampled(feed.probe_id) & (feed.outcome != Outcome.insufficient_evidence)
    never_left = ~find(feed.probe_id, wire.probe_id)[1]
    yield from _tell(claimed & never_left, feed.probe_id, "probes never left, yet have a definite outcome")


def outcomes_durable(record: Record) -> Iterator[str]:
    first, second = record.outcomes, record.final_outcomes
    rows, kept = find(first.probe_id, second.probe_id)
    yield from _tell(record.sampled(first.probe_id) & ~kept, first.probe_id, "outcomes were lost in the restart")
    changed = second.outcome[rows[kept]] != first.outcome[kept]
    yield from _tell(changed, first.probe_id[kept], "outcomes changed in the restart")


def outcomes_in_time(record: Record) -> Iterator[str]:
    """A failed store or API node earns no more time. Near an outage no outcome is due; in a strict record its time
    only begins afresh."""
    wire, downtime, said, delay_s = record.wire, Downtime(record), record.said, record.outcome_delay_s
    owed = (said != NULL) & ~downtime.no_outcomes.near(wire.sent_at, before_s=OUTCOME_S)
    timed, wait_s = owed, delay_s
    if record.is_strict:
        timed, wait_s = (
            said != NULL,
            delay_s + wire.sent_at - downtime.no_outcomes.clock_starts(wire.sent_at, OUTCOME_S),
        )
    worst_s = wait_s[timed].max(initial=0)
    yield from _tell(timed & (wait_s > OUTCOME_S), wire.probe_id, f"outcomes came late, by up to {worst_s:.1f} s")
    # A prober frozen in the act of sending lets those probes go as it wakes, long after they were given up.
    pauses = [f for f in record.failures if f.spec.kind == "pause" and any(n.startswith("prober") for n in f.nodes)]
    waking = Spans(tuple((pause.end, pause.end) for pause in pauses)).near(wire.sent_at, 1, 1)
    straggler = waking & (said == Outcome.insufficient_evidence)
    yield from _tell(owed & (delay_s < -CLOCK_SLACK_S) & ~straggler, wire.probe_id, "outcomes came before the probe")


def outcomes_true(record: Record) -> Iterator[str]:
    """The many unmarked probes must not hide errors among the few marked ones."""
    for marked in (True, False):
        yield from _true(record, record.said, marked)
    if record.is_strict:
        yield from _within_promised_shares(record)


def _within_promised_shares(record: Record) -> Iterator[str]:
    """Holds the untrue outcomes to the promised shares. Those leave no room for chance, so they take a long run."""
    wire, said = record.wire, record.said
    prompt, clear = wire.fate == Fate.answered, wire.marked & ~_looks_like_the_host(record)
    by_switch = clear & np.isin(wire.fate, BY_SWITCH)
    by_host = clear & np.isin(wire.fate, (Fate.late, Fate.host_dropped))
    for probes, truth, outcome, share in (
        (prompt, "were answered", Outcome.host_timeout, ON_THE_LINE),
        (prompt, "were answered", Outcome.network_timeout, NEVER),
        (prompt, "were answered", Outcome.insufficient_evidence, UNDECIDED),
        (by_switch, "a switch lost", Outcome.host_timeout, WRONG_SIDE),
        (by_host, "a host failed", Outcome.network_timeout, WRONG_SIDE),
    ):
        what = f"of all probes that {truth} are called {outcome.name}"
        yield from _tell(probes & (said == outcome), wire.probe_id, what, share * np.count_nonzero(probes))
    event, ids, on_host = wire.event[by_switch], wire.probe_id[by_switch], said[by_switch] == Outcome.host_timeout
    for fault in record.faults:  # a dead switch's drops must not hide those of a quiet one
        own = event == fault.index
        yield from _tell(own & on_host, ids, f"drops by {fault} are put on hosts", 2 + np.count_nonzero(own) / 5)


def _true(record: Record, said: np.ndarray, marked: bool) -> Iterator[str]:
    """Checks the outcomes against the probes' fates. Host or network rests on a copy or two, so it may err about as
    often as those go missing."""
    wire, noise = record.wire, record.scenario.noise
    group = (wire.marked == marked) & (said != NULL)
    prompt, late = group & (wire.fate == Fate.answered), group & (wire.fate == Fate.late)
    host_ate = group & (wire.fate == Fate.host_dropped)
    switch_ate = group & np.isin(wire.fate, BY_SWITCH)
    plainly_switch, slip = switch_ate & ~_looks_like_the_host(record), 0.01 + 2 * noise.mirror_loss
    count = np.count_nonzero
    for probes, truth, outcome, allowed in (
        (host_ate | switch_ate, "got no reply", Outcome.answered, 0),
        (
            plainly_switch,
            "a switch lost",
            Outcome.host_timeout,
            most((slip + noise.busy_hosts) * count(plainly_switch)),
        ),
        (host_ate | late, "a host failed", Outcome.network_timeout, most(slip * count(host_ate | late))),
        (prompt, "were answered", Outcome.network_timeout, most(1e-5 * count(prompt))),
        (prompt, "were answered", Outcome.host_timeout, most(1e-5 * count(prompt) + 0.02 * count(late))),
    ):
        what = f"{'marked' if marked else 'unmarked'} probes that {truth} are called {outcome.name}"
        yield from _tell(probes & (said == outcome), wire.probe_id, what, allowed)


def _looks_like_the_host(record: Record) -> np.ndarray:
    """Switch drops whose copies show just what a silent host's would. In a strict record only these count: the host
    was off, its ToR ate the reply with its copy, or the reply was late already, since that very rack was stalled."""
    wire = record.wire
    rows = np.flatnonzero(wire.harmed & (wire.nic != NULL))
    event, reply = wire.event[rows], wire.leg[rows] == Leg.reply
    at_tor = np.isin(wire.switch[rows], [record.layout.number[tor] for tor in record.layout.tiers["tor"]])
    no_copy = np.isin(
        event, [fault.index for fault in record.faults if fault.spec.eats_mirror or fault.spec.kind == "switch_down"]
    )
    last_hop = (event == NULL) | (reply & no_copy) | record.caused_by("host_off")[rows]
    # An early egress copy is still made after whatever is lost on the way in.
    on_way_in = np.isin(event, [fault.index for fault in record.faults if fault.spec.stage == "ingress"])
    is_unseen = _misses_last_hop(record, rows) & ~(on_way_in & record.scenario.fabric.mirror_egress)
    last_hop |= is_unseen & ~reply & ~no_copy
    already_late = reply & Spans.of(record.of_kind("host_stall")).near(wire.sent_at[rows], after_s=0)
    if record.is_strict:
        eaten = np.isin(event, [fault.index for fault in record.faults if fault.spec.eats_mirror])
        last_hop &= (reply & eaten) | record.caused_by("host_off")[rows]
        stalls = [stall for stall in record.of_kind("host_stall") if stall.spec.rack]
        already_late[np.flatnonzero(already_late)] = _to_their_racks(record, rows[already_late], stalls, 0)
    found = np.zeros(len(wire.probe_id), bool)
    found[rows] = (at_tor & last_hop) | already_late
    return found


def _misses_last_hop(record: Record, rows: np.ndarray) -> np.ndarray:
    """Whether each of these probes went to a rack whose ToR did not then show, by an egress copy, that it had left."""
    early = _to_their_racks(record, rows, record.of_kind("early_egress_copy"), EDGE_S)
    return early | (not record.scenario.fabric.mirror_egress)


def _to_their_racks(record: Record, rows: np.ndarray, episodes: list[Episode[Any]], edge_s: float) -> np.ndarray:
    """Whether each of these probes went to a rack of one of the events, during it or that close to it."""
    wire, found = record.wire, np.zeros(len(rows), bool)
    if episodes:
        fabric, nic = build_fabric(topology_of(record.scenario)), wire.nic[rows]
        for episode in episodes:
            in_rack = np.isin(fabric.target_switch, [fabric.number[switch] for switch in episode.switches])
            theirs = np.flatnonzero(in_rack[nic] & (nic != NULL))
            found[theirs] |= Spans.of([episode]).near(wire.sent_at[rows[theirs]], edge_s, edge_s)
    return found


def outcomes_decided(record: Record) -> Iterator[str]:
    """`insufficient_evidence` is never false, so it needs a limit of its own."""
    wire, fabric, downtime = record.wire, record.scenario.fabric, Downtime(record)
    unsure = record.said == Outcome.insufficient_evidence
    calm = record.wire_sampled & ~downtime.any_process.near(wire.sent_at, before_s=OUTCOME_S)
    prompt = calm & (wire.fate == Fate.answered)
    for probes, name in ((prompt, "answered probes"), (prompt & wire.marked, "answered marked probes")):
        yield from _tell(probes & unsure, wire.probe_id, f"{name} are undecided", np.count_nonzero(probes) / 1000)
    if fabric.unmirrored:
        return
    few_copies = Spans.of(record.mirror_trouble + record.of_kind("switch_down", "mirror_limit", "mirror_mtu"))
    lost = (wire.fate == Fate.switch_dropped) | (wire.fate == Fate.corrupted_dropped)
    lost |= wire.fate == Fate.host_dropped
    rows = np.flatnonzero(lost)
    may_be_host = (wire.fate[rows] == Fate.host_dropped) | _looks_like_the_host(record)[rows]
    lost[rows[may_be_host & _misses_last_hop(record, rows)]] = False
    in_view = calm & wire.marked & lost & ~record.caused_by(*SWITCHED_OFF)
    in_view &= ~few_copies.near(wire.sent_at, before_s=OUTCOME_S)
    allowed = most(np.count_nonzero(in_view) / 2)
    yield from _tell(in_view & unsure, wire.probe_id, "probes lost in plain view are undecided", allowed)
