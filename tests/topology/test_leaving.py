"""When a node that has the new topology's file leaves the old one, with the clock in the test's hands."""

import math
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.base.controls import Controls
from hopsight.base.records import Coverage, Publication
from hopsight.cluster import node as runtime
from hopsight.cluster.liveness import AWAITED_S, HEARTBEAT_S, Liveness
from hopsight.cluster.messages import ANALYZER, LOCALIZER, PROBER
from hopsight.ledger.client import LedgerUnavailable
from hopsight.status import tracker as tracking
from hopsight.status.coverage import STALE_AFTER_S

STEP_S, AT, END = 0.125, 20.0, 60.0


class Left(Exception):
    pass


def leave(*_: object) -> None:
    raise Left


def node_leaves_at(monkeypatch, role: str, trouble: str, for_s: float) -> float:
    """The trouble is between the node and the only prober on its topology. The new file came long before."""
    own, prober, now = Liveness(f"{role}/a"), Liveness(f"{PROBER}/p"), 0.0
    own.meet(prober.label), prober.meet(own.label)

    def wait(*_: object) -> list:
        nonlocal now
        now += STEP_S + for_s * (trouble == "own pause" and now == AT)
        is_apart = AT < now < AT + for_s + 2 * HEARTBEAT_S  # it takes a moment to connect again
        if is_apart and trouble == "cut" and now > AT + 5:
            own.ledger.failed_at = now
        elif not is_apart or trouble != "cut":
            own.ledger.answered_at = now
        own.note_sent(prober.label, accepted=not is_apart or (trouble != "hangs up" and now < AT + 3))
        if not is_apart:
            prober.believes(own.header_for(prober.label, now), now)
            own.believes(prober.header_for(own.label, now), now)
        elif trouble == "heard on the new one":
            own.note_gone(prober.label)
        own.beat(now, lambda _: None)
        node.running = now < END
        return []

    node = object.__new__(runtime.Node)
    node.transport = SimpleNamespace(label=own.label, live=own.live, awaits=lambda role: own.awaits(role, now))
    node.topology, node.running = SimpleNamespace(outdated=False, filed=0), True
    vars(node).update(_role=role, _served=True, _wait=wait, _wind_up=leave, _certificate_ends_at=None)
    monkeypatch.setattr(runtime, "log", SimpleNamespace(info=lambda *_, **__: None))
    finished = None if role == LOCALIZER else lambda: not own.live(PROBER)
    with suppress(Left):
        node.serve(lambda _: setattr(node.topology, "outdated", now > 1) or 0.0, Counter(), finished=finished)
        return math.inf
    return now - AT


@pytest.mark.parametrize("role", [LOCALIZER, ANALYZER])
@pytest.mark.parametrize(("trouble", "for_s"), [("own pause", 4), ("own pause", 30), ("cut", 30), ("its pause", 5)])
def test_a_node_stays_with_a_prober_that_only_seemed_gone(monkeypatch, role, trouble, for_s):
    assert node_leaves_at(monkeypatch, role, trouble, for_s) == math.inf


@pytest.mark.parametrize(
    ("trouble", "within_s"), [("hangs up", STEP_S), ("heard on the new one", 1.25), ("dies", AWAITED_S + STEP_S)]
)
def test_a_node_follows_a_prober_that_has_gone(monkeypatch, trouble, within_s):
    assert 0 < node_leaves_at(monkeypatch, LOCALIZER, trouble, END) <= within_s


def api_leaves_at(monkeypatch, site, trouble: str, for_s: float, quiet_s: float, then: int = 0) -> float:
    return run_api(monkeypatch, site, trouble, for_s, quiet_s, then)[0]


def run_api(
    monkeypatch, site, trouble: str, for_s: float, quiet_s: float, then: int, filed: int = 1
) -> tuple[float, list[float]]:
    """No view is published for `quiet_s`, and `then` one of the old topology (0) or the new (1). Returns when the
    node first showed the new one, and each time at which it called the fleet blind."""
    now, left_at, view, blind_at = 0.0, math.inf, None, []
    both = [site.fabric, replace(site.fabric, tiers=["renamed", *site.fabric.tiers[1:]])]
    fabrics = SimpleNamespace(filed=both[filed].fingerprint, in_use={each.fingerprint: each for each in both}.get)

    def pass_time(seconds: float, is_awake: bool = True) -> None:
        nonlocal now, left_at
        for _ in range(max(1, round(seconds / STEP_S))):
            now += STEP_S
            if is_awake and now > AT and tracker.fabric is both[1]:
                left_at = min(left_at, now - AT)
            if is_awake and now > AT and tracker.picture().blind:
                blind_at.append(now - AT)
        if now > END:
            tracker.stop()

    def read_coverage() -> tuple[Publication, int]:
        nonlocal view
        if AT < now < AT + for_s:
            if trouble == "no quorum":
                raise LedgerUnavailable(trouble)
            pass_time(for_s, is_awake=trouble != "own pause")
        if not AT < now < AT + quiet_s:
            made = partial(Coverage, *np.zeros((2, len(site.fabric)), np.uint8), after_revision=int(now / STEP_S))
            view = made(topology=both[then * (now > AT)].fingerprint)
        return Publication(int(now / STEP_S), view), 0

    lineage = SimpleNamespace(current=SimpleNamespace(id=0))
    ledger = SimpleNamespace(read_present=lambda: (*read_coverage(), Controls(), lineage), read_applied=lambda: None)
    ledger.rollbacks = SimpleNamespace(loss=None)
    history = SimpleNamespace(await_alerts=lambda _, seconds: pass_time(max(seconds, 0)))
    monkeypatch.setattr(tracking, "time", SimpleNamespace(monotonic=lambda: now, time=lambda: now))
    tracker = tracking.Tracker(SimpleNamespace(probers=[]), site.fabric, ledger, history, fabrics)
    monkeypatch.setattr(tracker._stopped, "wait", pass_time)
    tracker._run()
    return left_at, blind_at


@pytest.mark.parametrize("trouble", ["no quorum", "slow read", "own pause"])
def test_an_api_node_stays_through_a_spell_without_the_ledger(monkeypatch, site, trouble):
    assert api_leaves_at(monkeypatch, site, trouble, for_s=5, quiet_s=9) == math.inf


@pytest.mark.parametrize(
    ("for_s", "quiet_s", "within_s"),
    [(5, 7, 7.5), (5, END, 6 + tracking.RECOVERY_S)],
    ids=["another topology's view comes", "none comes after the ledger is back"],
)
def test_an_api_node_follows_the_localizers(monkeypatch, site, for_s, quiet_s, within_s):
    assert api_leaves_at(monkeypatch, site, "no quorum", for_s, quiet_s, then=1) <= within_s


@pytest.mark.parametrize("filed", [0, 1], ids=["it has the old file", "it has the new file"])
@pytest.mark.parametrize("then", [0, 1], ids=["the only localizer was paused", "the localizers changed over"])
@pytest.mark.parametrize("quiet_s", [2, 4, 20])
def test_when_the_views_stop_an_api_node_is_blind_just_while_there_is_none(monkeypatch, site, quiet_s, then, filed):
    """Until the next view comes the two causes look the same, so no choice of topology may depend on the silence."""
    left_at, blind_at = run_api(monkeypatch, site, "no quorum", 0, quiet_s, then, filed)
    if then:
        assert left_at <= quiet_s + tracking.COVERAGE_POLL_S
    elif quiet_s < tracking.RECOVERY_S or not filed:
        assert left_at == math.inf
    assert min(blind_at, default=math.inf) >= STALE_AFTER_S - 2 * tracking.COVERAGE_POLL_S
    assert max(blind_at, default=0) <= quiet_s + tracking.COVERAGE_POLL_S
    assert set(np.arange(STALE_AFTER_S, quiet_s, STEP_S)) <= set(blind_at)


def test_an_api_node_shows_its_own_file_if_no_view_ever_comes_again(monkeypatch, site):
    assert api_leaves_at(monkeypatch, site, "no quorum", 0, END) <= tracking.RECOVERY_S + 1
