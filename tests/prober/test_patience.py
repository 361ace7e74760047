"""A prober waits for a missing reply as long as slow ones have lately taken. That must not stop it finding losses."""

import numpy as np
import pytest

from hopsight.cluster.messages import LOST
from hopsight.plan.rounds import BASELINE, RACKS, SWITCHES, Avoided, segment
from hopsight.prober.losses import LossDetector
from hopsight.prober.rows import SLICE_S
from hopsight.wire.trains import pack

SLICES, NEVER, VICTIM = 700, np.inf, 500
LOOPBACKS = segment(SWITCHES, 0, SLICES, span=2, visits=1, purpose=BASELINE, marked=False)


def reply_to(probe: bytes) -> bytes:
    if probe[9] == 4:
        return probe[20:]
    ack = (int.from_bytes(probe[24:28]) + 1 + len(probe) - 40) % 2**32
    ip = probe[:2] + (40).to_bytes(2) + probe[4:12] + probe[16:20] + probe[12:16]
    return ip + probe[22:24] + probe[20:22] + bytes(4) + ack.to_bytes(4) + b"\x50\x14" + bytes(6)


def run(site, write, delays_s: dict[int, float]) -> tuple[list[int], int]:
    """A probe to the smallest rack and a loopback in each slice; the loopbacks' indexes follow the others'. Returns
    those that are called lost, and how many are reported as watched around the victim's time."""
    to_a_rack = segment(RACKS, int(np.diff(site.fabric.rack_start).argmin()), SLICES, purpose=BASELINE, marked=False)
    flights, sent, probes, times = write([to_a_rack, LOOPBACKS], slices=SLICES)
    detector, watched = LossDetector(site, flights), 0
    due = np.array([at + 0.0001 + delays_s.get(index, 0.0) for index, at in enumerate(times)])
    for number in range(SLICES):
        now = 100 + (number + 1) * SLICE_S
        for index in np.flatnonzero(due <= now).tolist():
            flights.hear(pack([reply_to(probes[index])], due[index]), number + 1)
            due[index] = NEVER
        if number >= 2:
            detector.look_over(sent)
        detector.settle(now, Avoided())
        if number % 50 == 25:
            answered = int(detector.take_counts(range(6), now)[0].sum())
            watched += answered * (number == VICTIM + 25)
    return np.flatnonzero(sent.rows["state"] == LOST).tolist(), watched


@pytest.mark.parametrize("first", [0, SLICES], ids=["from its hosts", "among the loopbacks"])
def test_one_very_slow_reply_is_forgotten_though_slightly_slow_ones_keep_coming(site, write, first):
    delays_s = {first + index: 1.0 if index < 100 else 0.04 for index in range(1, SLICES, 7)}
    lost, watched = run(site, write, delays_s | {VICTIM: NEVER})
    assert VICTIM in lost and watched


@pytest.mark.parametrize("first", [0, SLICES], ids=["from its hosts", "among the loopbacks"])
def test_probes_whose_loss_would_not_be_noticed_are_not_reported_as_watched(site, write, first):
    lost, watched = run(site, write, {first + index: 1.0 for index in range(1, SLICES, 7)} | {VICTIM: NEVER})
    assert VICTIM in lost or not watched
