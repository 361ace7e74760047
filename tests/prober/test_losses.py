"""Timelines of one NIC's probes, one in each slice of 10 ms: which missing replies are called lost?"""

from collections.abc import Callable

import numpy as np
import pytest

from hopsight.cluster.messages import LOST
from hopsight.plan.rounds import BASELINE, NICS, RACKS, SWITCHES, Avoided, Plan, segment
from hopsight.prober.losses import LossDetector
from hopsight.prober.rows import SLICE_S
from hopsight.prober.tuning import SILENT_S
from hopsight.wire.trains import pack

PROBES, NEVER = 100, np.inf
TO_A_NIC = segment(NICS, 3, PROBES, purpose=BASELINE, marked=False)
LOOPBACKS = segment(SWITCHES, 0, PROBES, span=2, visits=1, purpose=BASELINE, marked=False)


def reply_to(probe: bytes) -> bytes:
    if probe[9] == 4:
        return probe[20:]
    ack = (int.from_bytes(probe[24:28]) + 1 + len(probe) - 40) % 2**32
    ip = probe[:2] + (40).to_bytes(2) + probe[4:12] + probe[16:20] + probe[12:16]
    return ip + probe[22:24] + probe[20:22] + bytes(4) + ack.to_bytes(4) + b"\x50\x14" + bytes(6)


class Timeline:
    def __init__(self, site, write, row: tuple, delay_s: Callable[[int], float]) -> None:
        """Each slice is looked over 20 ms after it ends."""
        flights, self.sent, probes, times = write([row], slices=PROBES)
        self.detector, self.flows = LossDetector(site, flights), []
        due = np.array([at + 0.0001 + delay_s(index) for index, at in enumerate(times)])
        for number in range(3 * PROBES):
            now = 100 + (number + 1) * SLICE_S
            for index in np.flatnonzero(due <= now).tolist():
                flights.hear(pack([reply_to(probes[index])], due[index]), min(number + 1, PROBES))
                due[index] = NEVER
            if 2 <= number < PROBES + 2:
                self.detector.look_over(self.sent)
            self.flows += self.detector.settle(now, Avoided()).tolist()
        self.lost = np.flatnonzero(self.sent.rows["state"] == LOST).tolist()


def dropping(indexes) -> Callable[[int], float]:
    return lambda index: NEVER if index in indexes else 0.0


@pytest.mark.parametrize("row", [TO_A_NIC, LOOPBACKS], ids=["to a NIC", "loopbacks"])
@pytest.mark.parametrize(
    ("missing", "are_lost"),
    [
        ([40], True),
        ([20, 21, 70], True),
        pytest.param(range(30, 70), False, id="a stall that drops, or a prober cut off for a while"),
        pytest.param(range(30, PROBES), False, id="switched off, or cut off for good"),
        pytest.param(range(30), False, id="switched on"),
    ],
)
def test_only_a_short_gap_between_prompt_replies_is_loss(site, write, row, missing, are_lost):
    timeline = Timeline(site, write, row, dropping(missing))
    assert timeline.lost == (list(missing) if are_lost else []) and len(timeline.flows) == len(timeline.lost)


@pytest.mark.parametrize("slices", [5, 40])
def test_a_stall_that_ends_with_all_the_replies_loses_nothing(site, write, slices):
    timeline = Timeline(site, write, TO_A_NIC, lambda index: max(0, 30 + slices - index) * SLICE_S * (index >= 30))
    assert not timeline.lost and not timeline.flows


def test_a_host_that_has_been_slow_is_given_as_long_again(site, write):
    delays = {10: 0.2, 40: 0.25, 55: 0.25, 60: NEVER}
    timeline = Timeline(site, write, TO_A_NIC, lambda index: delays.get(index, 0.0))
    keys = Plan.of(0, timeline.flows).segments["key"].tolist()
    assert timeline.lost == [60] and keys == [10, 60], "only its first slow reply came as a surprise"


@pytest.mark.parametrize(
    "row", [segment(RACKS, 1, 4 * PROBES, marked=False, key=12345), LOOPBACKS], ids=["to a rack", "loopbacks"]
)
def test_a_lost_probes_flow_takes_the_same_path_again(site, write, row):
    timeline = Timeline(site, write, row, dropping([41]))
    again = Plan.of(0, timeline.flows).probes(site.routing, np.arange(3))
    assert timeline.flows and (again == timeline.sent.plan.probes(site.routing, np.array([41] * 3))).all()


def test_a_marked_probe_is_called_lost_but_needs_no_repeat(site, write):
    timeline = Timeline(site, write, segment(NICS, 3, PROBES), dropping([40]))
    assert timeline.lost == [40] and not timeline.flows


@pytest.mark.parametrize("probes", [PROBES + 7, 23 * PROBES + 1])
def test_each_rack_is_credited_with_the_probes_that_it_answered(site, write, probes):
    row = segment(RACKS, 1, probes, span=5, purpose=BASELINE, marked=False, key=12346)
    timeline = Timeline(site, write, row, dropping([41]))
    racks = site.rack_of[np.delete(timeline.sent.rows["nic"], 41)]
    assert timeline.detector.take_counts(range(6), 101.0)[0][:, 0, 0].tolist() == np.bincount(racks).tolist()


def test_a_racks_counts_and_its_silent_nics(site, write):
    detector = Timeline(site, write, TO_A_NIC, dropping([40])).detector
    rack = int(site.fabric.nic_switch[3]) - site.fabric.first_tor
    answered, hosts, silent = detector.take_counts(range(6), 101.0)
    assert answered[rack, 0, 0] == answered.sum() == PROBES - 1
    assert hosts[rack].tolist() == [PROBES, PROBES - 1, 0, 0, 0, 0] and not len(silent)
    assert not len(detector.take_counts(range(6), 102 + SILENT_S)[2]), "NICs that get no probes are not called silent"
