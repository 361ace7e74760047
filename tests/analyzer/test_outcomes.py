"""Real probes cross the lab's network; some of their copies and replies are withheld, and the rest shuffled."""

from collections import Counter
from random import Random

import numpy as np
import pytest

from hopsight.analyzer.capture import Capture
from hopsight.analyzer.evidence import Summarizer
from hopsight.analyzer.join import Join, beat_at
from hopsight.analyzer.mirrors import Mirrors
from hopsight.analyzer.verdict import Round, judge
from hopsight.base.records import Outcome, batch_id
from hopsight.cluster.messages import CORRUPTED, PROMPT, Heard
from hopsight.plan.rounds import NICS, Plan, segment
from hopsight.wire.trains import pack, unpack
from hopsight_lab.network.model import Network

BATCH, PROBES, VICTIM, PAYLOAD = batch_id(2, 5), 40, 17, 1460
ROWS = [segment(NICS, 3, PROBES, large=True, port=20000)]
PLAN = Plan.of(0, ROWS)


@pytest.fixture(scope="module")
def copies(site, small_scenario, write) -> list[list[bytes]]:
    """Each probe's twelve copies, in the order of its hops."""
    network, found = Network(small_scenario, site.fabric), []
    for number, probe in enumerate(write(ROWS, first=BATCH).packets):
        network.carry("prober-0", pack([probe]), number + 1.0)
        own = [copy for name, packets in network.due(number + 1.5) if "analyzer" in name for copy in unpack(packets)]
        found.append(sorted(own, key=lambda copy: int(traces_of(site, [copy])["seen"].max())))
    return found


def traces_of(site, packets: list[bytes], counters: Counter | None = None) -> np.ndarray:
    counters = Counter() if counters is None else counters
    capture, join = Capture(site, counters), Join(site, counters)
    traces = join.expect(BATCH, PLAN)
    capture.read(pack(packets))
    for _, records in capture.shuffle(["a", "b"]):
        join.add(records)
    return traces


def outcome_of(site, packets: list[bytes], sound: bool = True, age_s: float = 2.0) -> Outcome:
    traces, silent = traces_of(site, packets), np.arange(PROBES) == VICTIM
    mirrors, outcomes = Mirrors(site.fabric), np.zeros(PROBES, np.uint8)
    mirrors.count(PLAN, traces, silent, False)
    sent = Round(PLAN.segments, traces, silent, sound, sound, True, beat_at(age_s), beat_at(age_s))
    judge(sent, mirrors.counts, site.fabric.egress, outcomes)
    return Outcome(outcomes[VICTIM])


def cut_short(copies: list[list[bytes]], kept: int) -> list[bytes]:
    return [copy for index, own in enumerate(copies) for copy in (own[:kept] if index == VICTIM else own)]


def test_a_reply_seen_only_as_the_report_came_is_not_called_lost(site, copies):
    on_its_way = cut_short(copies, 8)
    assert outcome_of(site, on_its_way, age_s=0.1) == Outcome.insufficient_evidence
    assert outcome_of(site, on_its_way, age_s=1.0) == Outcome.network_timeout


def test_order_and_repeats_make_no_difference(site, copies):
    packets = cut_short(copies, 12)
    jumbled = Random(1).sample(packets + packets[::3], len(packets) + len(packets[::3]))
    assert len(packets) == 12 * PROBES
    assert traces_of(site, jumbled).tobytes() == traces_of(site, packets).tobytes()


@pytest.mark.parametrize("kept", range(13))
def test_where_the_copies_stop_decides_the_outcome(site, copies, kept):
    expected = {6: Outcome.host_timeout, 12: Outcome.insufficient_evidence}.get(kept, Outcome.network_timeout)
    assert outcome_of(site, cut_short(copies, kept)) == expected


@pytest.mark.parametrize("kept", [4, 5, 6])
def test_a_lossy_mirror_at_the_tor_decides_nothing(site, copies, kept):
    thinned = [own[:4] + own[7:] if index % 3 == 0 else own for index, own in enumerate(copies)]
    assert outcome_of(site, cut_short(thinned, kept)) == Outcome.insufficient_evidence


@pytest.mark.parametrize("kept", [0, 9])
def test_the_probers_own_drops_are_not_the_networks(site, copies, kept):
    assert outcome_of(site, cut_short(copies, kept), sound=False) == Outcome.insufficient_evidence


def swapped(copy: bytes) -> bytes:
    at = len(copy) - PAYLOAD + 4
    return copy[:at] + copy[at + 2 : at + 4] + copy[at : at + 2] + copy[at + 4 :]


def flipped(copy: bytes) -> bytes:
    return copy[:-1] + bytes([copy[-1] ^ 1])


@pytest.mark.parametrize(("change", "outcome"), [(flipped, Outcome.network_timeout), (swapped, Outcome.host_timeout)])
def test_a_changed_probe_excuses_its_silent_host_only_if_its_checksum_fails(site, copies, change, outcome):
    assert outcome_of(site, [*cut_short(copies, 3), *map(change, copies[VICTIM][3:6])]) == outcome


def test_a_change_that_keeps_the_checksum_is_found_at_its_boundary(site, copies):
    own = copies[VICTIM]
    packets = [*cut_short(copies, 3), *map(swapped, own[3:6]), *own[6:]]
    traces, heard = traces_of(site, packets), Heard(BATCH, np.full(PROBES, PROMPT, np.uint8), 0.1, False)
    (loss,) = Summarizer(site).evidence(PLAN, traces, traces["seen"].copy(), heard).losses
    assert loss[["probe_id", "last", "limit"]].item() == (BATCH + VICTIM, 3, 4) and loss["flags"] & CORRUPTED


def test_copies_from_strangers_or_for_probes_never_sent_are_counted_and_dropped(site, copies):
    copy, counters = copies[0][0], Counter()
    stranger, other_token = (
        copy[:12] + bytes([192, 0, 2, 1]) + copy[16:],
        copy[: -PAYLOAD - 16] + b"junk" + copy[-PAYLOAD - 12 :],
    )
    assert not traces_of(site, [stranger, other_token, copy[:30]], counters)["seen"].any()
    assert [counters[name] for name in ("copies_from_strangers", "copies_unmatched", "copies_malformed")] == [1, 1, 1]


def test_a_replayed_copy_is_no_sign_of_its_mirrors_life(site, copies):
    capture, join = Capture(site, Counter()), Join(site, Counter())
    join.expect(BATCH, PLAN)
    for _ in range(3):
        capture.read(pack(copies[0]))
        join.add(capture.shuffle(["a"])[0][1])
        assert join.copies.sum() == len(copies[0])
