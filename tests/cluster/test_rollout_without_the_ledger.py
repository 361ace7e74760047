"""Nodes that cannot reach the ledger neither hold up a new topology, nor bring back an old one."""

from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.cluster.holders import VersionsHeld
from hopsight.cluster.messages import ANALYZER, PROBER
from hopsight.cluster.rollout import Rollout
from hopsight.cluster.versions import Versions
from tests.cluster.test_versions import CHANGES, WHOLE, site_of

OLD, NEW = site_of(WHOLE), site_of(next(iter(CHANGES.values()))[0])
FILED, APPLIED = OLD.fabric.fingerprint, NEW.fabric.fingerprint
LIVE = {PROBER: ["prober-0"], ANALYZER: ["analyzer-0", "analyzer-1", "analyzer-2"]}


def node(role: str, can_fetch: bool = True) -> tuple[Rollout, Versions, list[tuple]]:
    """The first node of that role, on its own file; and the list of what it sends."""
    sent, versions = [], Versions(OLD)
    peers = SimpleNamespace(name=LIVE[role][0], live=lambda it: LIVE.get(it, []), send=lambda *to: sent.append(to))
    return Rollout(versions, peers, role, lambda _: versions.build(NEW) if can_fetch else None), versions, sent


@pytest.mark.parametrize(("cut_off", "agreed"), [(1, APPLIED), (2, FILED)], ids=["one of three", "two of three"])
def test_the_probers_do_not_wait_for_a_few_nodes_that_cannot_fetch(cut_off, agreed):
    rollout, versions, _ = node(PROBER)
    lacking = VersionsHeld(ANALYZER, FILED, APPLIED, [FILED], is_cut_off=True)
    holding = VersionsHeld(ANALYZER, FILED, APPLIED, [FILED, APPLIED])
    said = [(name, lacking if number < cut_off else holding) for number, name in enumerate(LIVE[ANALYZER])]
    for now in np.arange(0, 1, 0.1):
        rollout.tick(said, APPLIED, now)
    assert versions.agreed.fingerprint == agreed


def test_a_node_that_cannot_follow_the_probers_keeps_out_until_it_has_the_ledger():
    rollout = node(ANALYZER, can_fetch=False)[0]
    rollout.is_cut_off = True
    rollout.tick([("prober-0", VersionsHeld(PROBER, FILED, APPLIED, [FILED, APPLIED]))], 0, 0.0)
    assert not rollout.is_lost, "it still has what they run"
    rollout.tick([("prober-0", VersionsHeld(PROBER, APPLIED, APPLIED, [APPLIED]))], 0, 1.0)
    assert rollout.is_lost
    rollout.is_cut_off = False
    rollout.tick([], 0, 2.0)
    assert not rollout.is_lost


def test_a_prober_that_has_not_read_the_ledger_leads_nobody_to_its_own_file():
    rollout, _, sent = node(PROBER)
    rollout.is_confirmed = False
    rollout.tick([], 0, 0.0)
    assert not sent
    rollout.is_confirmed = True
    rollout.tick([], FILED, 0.1)
    assert len(sent) == len(LIVE[ANALYZER])
