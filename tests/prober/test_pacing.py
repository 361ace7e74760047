"""When the sender sends, waits and gives up, and when the pacer sheds probes."""

import math
from collections import Counter

import numpy as np
import pytest

from hopsight.plan.rounds import EVERY_MS, SWITCHES, Plan, segment
from hopsight.prober.flight import Flights
from hopsight.prober.outlet import Outlet
from hopsight.prober.pacer import LEAST_FOLLOW_UP, MOST_FOLLOW_UP, BusyPacer, Pacer
from hopsight.prober.rows import SLICE_S
from hopsight.prober.sender import WINDOW_SLICES, Sender
from hopsight.prober.tuning import DEAF_S, SLICE_STEPS, STARVED_PACE
from hopsight.prober.writer import Writer
from hopsight.wire.trains import Packets, pack, unpack

SLICES, EACH = 100, 10


class EchoWire:
    """A wire to one border, which sends each loopback home unless it is cut, and a sender on it."""

    def __init__(self, site) -> None:
        self.clock, self.is_cut, self.counters, self._waiting = 100.0, False, Counter(), []
        flights, rows = Flights(site, 0), Plan.of(0, [segment(SWITCHES, 0, EACH * SLICES, visits=1)]).segments
        self.round = flights.claim(1 << 40, Plan(0, rows, SLICES * SLICE_STEPS))
        self.sender = Sender(
            self, flights, [Outlet(Writer(site, 0), flights.ring.rows, self.send, self.now)], self.counters
        )
        self.sender.due_at = self.clock

    def now(self) -> float:
        return self.clock

    def send(self, packets: Packets) -> bool:
        self._waiting += [] if self.is_cut else [packet[20:] for packet in unpack(packets)]
        return True

    def receive(self) -> Packets | None:
        waiting, self._waiting = self._waiting, []
        return pack(waiting, self.clock) if waiting else None

    def overflows(self) -> int:
        return 0

    def run_for(self, seconds: float) -> int:
        """Returns how many slices have been sent in all."""
        until = self.clock + seconds
        while self.clock < until:
            sending = [self.round] * (self.round.ended_at == math.inf)
            self.clock = max(self.clock + 1e-6, self.sender.send_slice(sending, self.sender.hear()))
        return self.counters["probes_sent"] // EACH


def test_slices_leave_on_time(site):
    wire = EchoWire(site)
    assert [wire.run_for(0.195), wire.run_for(2)] == [20, SLICES]
    assert wire.sender.was_sound(wire.round) and wire.sender.was_smooth(wire.round)
    assert wire.round.ended_at == pytest.approx(100 + SLICES * SLICE_S)


def test_a_round_knows_which_of_its_steps_left_together_after_a_pause(site):
    wire = EchoWire(site)
    before = wire.run_for(0.1)
    wire.clock += 3 * SLICE_S
    wire.run_for(2)
    late = wire.round.late_steps
    left_in = (np.arange(late.size).reshape(late.shape) + late)[before : before + 2, ::EVERY_MS]
    assert np.ptp(left_in) <= 1 and not late[:before].any() and not late[before + 3 :].any()


def test_the_sender_waits_for_a_slow_wire_but_not_for_one_that_is_cut(site):
    wire = EchoWire(site)
    before, wire.is_cut = wire.run_for(0.1), True
    assert wire.run_for(0.9 * DEAF_S) == before + WINDOW_SLICES and not wire.sender.is_deaf()
    assert wire.run_for(0.3 * DEAF_S) > before + WINDOW_SLICES and wire.sender.is_deaf()
    wire.is_cut = False
    wire.run_for(0.1)
    assert not wire.sender.is_deaf() and not wire.sender.was_sound(wire.round)


def test_after_a_long_pause_the_sender_does_not_make_up_all_of_the_time(site):
    wire = EchoWire(site)
    before = wire.run_for(0.1)
    wire.clock += 5
    assert 0 < wire.run_for(0.001) - before < 0.5 / SLICE_S


def test_nothing_is_sent_after_a_rounds_deadline(site):
    wire = EchoWire(site)
    wire.round.deadline = 100.305
    assert wire.run_for(1) <= 30 and wire.counters["rounds_cut_short"] == 1
    assert not wire.sender.was_sound(wire.round)


def paces_under(pacer: Pacer, delays_s: list[float]) -> list[float]:
    return [pacer.review(delay_s) or pacer.pace for delay_s in delays_s]


def test_only_a_lasting_delay_sheds_probes_and_only_until_it_ends():
    paces = paces_under(Pacer(lean_pace=1 / 4), [*[0] * 6, 0.5, 0, 0.5, 0.5, 0.5, 0.5, *[0] * 14])
    assert paces[5:9] == [1.0] * 4 and min(paces) == pytest.approx(0.49) and paces[-1] == 1.0
    assert 0.85 < paces[17] < 1, "it comes back quickly, but not at once to the pace that was too much"


@pytest.mark.parametrize("lean_pace", [1 / 4, 0.73, 1.0])
def test_only_a_choked_wire_takes_the_pace_below_what_the_promise_needs(lean_pace):
    pacer = Pacer(lean_pace)
    assert pacer.pace >= lean_pace, "the promise holds from the start"
    assert min(paces_under(pacer, [0.2] * 20)) >= lean_pace > paces_under(pacer, [0.5] * 4)[-1]
    assert paces_under(pacer, [0.2] * 20)[-1] == lean_pace


def test_a_full_machine_sheds_headroom_and_no_more():
    pacer = Pacer(lean_pace=0.6)
    assert [pacer.review(0.0, load=2.0) or pacer.pace for _ in range(20)][-10:] == [0.6] * 10
    assert [pacer.review(0.0, load=0.5) or pacer.pace for _ in range(20)][-1] == 1.0


def test_a_prober_that_takes_over_racks_keeps_its_rate_at_first():
    pacer = Pacer(lean_pace=1 / 4)
    pacer.share_out(probers=4)
    paces_under(pacer, [0] * 6)
    pacer.share_out(probers=2)
    assert pacer.pace == 0.5 and paces_under(pacer, [0] * 6)[-1] == 1.0


def paces_with_room_for(pacer: Pacer, most: float, reviews: int) -> list[float]:
    """The paces of a prober that falls behind at any pace over `most`, and catches up at any other."""
    paces, late_s = [], 0.0
    for _ in range(reviews):
        late_s = min(max(late_s + 0.5 * (1 - most / pacer.pace), 0), 0.25)
        paces.append(pacer.review(late_s, load=0.8) or pacer.pace)
    return paces


@pytest.mark.parametrize("most", [0.2, 0.55, 0.8])
def test_a_busy_prober_sends_nearly_all_that_it_has_room_for(most):
    pacer = BusyPacer(lean_pace=0.7)
    paces = paces_with_room_for(pacer, most, 100)[40:]
    assert sum(paces) / len(paces) == pytest.approx(most, rel=0.1) and min(paces) > most - 0.1
    assert paces_with_room_for(pacer, 2, 60)[-1] == 1.0


def test_on_a_full_machine_a_busy_prober_keeps_the_pace_that_healthy_needs():
    pacer = BusyPacer(lean_pace=0.7)
    assert [pacer.review(0.0, load=0.5) or pacer.pace for _ in range(60)][-1] == 1.0
    paces = [pacer.review(0.0, load=1.3) or pacer.pace for _ in range(40)][-20:]
    assert 0.7 < min(paces) <= max(paces) < 0.82
    assert [pacer.review(0.1, load=1.3) or pacer.pace for _ in range(20)][-10:] == [0.7] * 10
    assert [pacer.review(0.5, load=1.3) or pacer.pace for _ in range(8)][-1] < 0.5, "unless it falls far behind"


def test_a_busy_probers_baseline_gives_what_it_can_spare_to_follow_up_that_is_short():
    pacer = BusyPacer(lean_pace=0.7)
    for is_short, pace in ((False, 1.0), (True, 0.7), (False, 1.0)):
        pacer.is_follow_up_short = is_short
        assert [pacer.review(0.0, load=0.5) or pacer.pace for _ in range(20)][-1] == pace


@pytest.mark.parametrize(("load", "shares_a_machine"), [(0.5, False), (1.3, True)])
def test_a_busy_prober_makes_way_for_analyzers_while_they_lag(load, shares_a_machine):
    pacer = BusyPacer(lean_pace=0.7)

    def after_looks_of(waited_s: float, reviews: int) -> tuple[bool, bool]:
        for _ in range(reviews):
            pacer.note_look(waited_s)
            pacer.review(0.0, load)
        return pacer.marked_share < 0.5, pacer.pace < 0.55

    assert after_looks_of(0.3, 8) == (False, False)
    assert after_looks_of(0.8, 16) == (True, shares_a_machine)
    assert after_looks_of(0.3, 30) == (False, False)


def test_a_busy_prober_that_is_late_sheds_only_while_it_goes_on_losing_time():
    pacer = BusyPacer(lean_pace=0.7)
    pacer.is_losing_time = False
    assert [pacer.review(0.3, load=1.3) or pacer.pace for _ in range(20)] == [0.7] * 20


def test_a_busy_prober_that_is_losing_time_sheds_its_short_zigzags_before_it_must_give_any_up():
    pacer = BusyPacer(lean_pace=0.7)
    assert [pacer.review(0.15, load=1.3) or pacer.pace for _ in range(20)][3:] == pytest.approx([0.675] * 17, abs=0.006)


def test_in_a_large_fleet_follow_up_takes_the_time_in_hand_and_gives_it_back_before_the_baseline_is_shed():
    pacer = BusyPacer(lean_pace=0.96, is_large=True)
    pacer.is_follow_up_short = True
    assert [pacer.review(0.0, load=0.5) or pacer.follow_up_share for _ in range(10)][-1] == MOST_FOLLOW_UP
    steps = [pacer.review(0.3, load=1.3) or (pacer.follow_up_share, pacer.pace) for _ in range(10)]
    assert all(share == LEAST_FOLLOW_UP or pace == 0.96 for share, pace in steps) and steps[-1][1] < 0.9
    steps = [pacer.review(0.0, load=0.9) or (pacer.follow_up_share, pacer.pace) for _ in range(40)]
    assert all(share == LEAST_FOLLOW_UP or pace == 0.96 for share, pace in steps) and steps[-1][0] == MOST_FOLLOW_UP


def test_on_a_full_machine_a_busy_prober_is_soon_back_once_it_is_no_longer_held_up():
    pacer = BusyPacer(lean_pace=0.96)
    assert paces_with_room_for(pacer, 0.25, 40)[-1] < 0.3
    assert paces_with_room_for(pacer, 2, 16)[-1] >= 0.92


@pytest.mark.parametrize(("before", "after", "pace"), [(8, 7, 0.96), (5, 4, 0.96), (2, 1, 0.625)])
def test_a_busy_prober_takes_over_a_few_racks_at_the_pace_that_healthy_needs(before, after, pace):
    pacer = BusyPacer(lean_pace=0.96, is_large=True)
    pacer.share_out(before)
    assert paces_with_room_for(pacer, 2, 10)[-1] == 1.0
    pacer.share_out(after)
    assert pacer.pace == pytest.approx(pace)
    pacer.is_over_cap = True
    assert paces_with_room_for(pacer, 2, 20)[-1] == 0.96, "or the cap would take what `healthy` needs"


def test_in_a_large_fleet_top_ups_go_before_the_baseline_and_only_for_a_lasting_delay():
    pacer = BusyPacer(lean_pace=0.96, is_large=True)
    assert {pacer.review(delay_s, load=1.3) or pacer.top_up_share for delay_s in [0, 0.25, 0, 0.25, 0]} == {1.0}
    steps = [pacer.review(0.25, load=1.3) or (pacer.top_up_share, pacer.pace) for _ in range(10)]
    assert all(share == 0 or pace >= 0.96 for share, pace in steps) and steps[-1][1] < 0.9
    assert [pacer.review(0.0, load=0.9) or pacer.top_up_share for _ in range(30)][-1] == 1.0


def test_in_a_large_fleet_a_prober_that_stays_late_whatever_it_sheds_keeps_enough_to_find_faults():
    pacer = BusyPacer(lean_pace=0.96, is_large=True)
    assert min(pacer.review(0.25, load=1.8) or pacer.pace for _ in range(100)) > 0.55 > STARVED_PACE
