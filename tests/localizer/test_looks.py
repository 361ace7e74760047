"""One burst to a stalled host, looked at several times."""

from collections.abc import Iterator

import numpy as np

from hopsight.analyzer.join import TRACE
from hopsight.analyzer.trails import replies_seen, trails_of
from hopsight.localizer.boundaries import Clue, Path
from hopsight.localizer.coverage import Surveyor
from hopsight.localizer.detective import Detective
from hopsight.localizer.dossier import Dossier
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.silence import Silence
from hopsight.localizer.verdict import Thresholds
from hopsight.messages import Trail
from hopsight.plan import Burst, Flow, Plan
from hopsight.topology.fabric import Fabric

PROBES, FIRST_ID = 3000, 1 << 22
TO_THE_HOST, AND_BACK, TOR_EGRESS, REPLY_AT_TOR = 0xDD, 0xDDDD, 1 << 7, 1 << 8
DROPPED, REPLY_DROPPED, COPY_LOST = [500, 1500, 2500], 1000, slice(50, None, 100)


def looks(fabric: Fabric, replies: list[int], dropped: list[int]) -> Iterator[Trail]:
    """By each look, the host has answered that many of the first probes."""
    plan, way_up = Plan.of_bursts(0, [Burst(Flow(20000, 8, 0), PROBES)]), [int(fabric.nic_switch[0])]
    while fabric.above[way_up[-1]]:
        way_up.append(fabric.above[way_up[-1]][0])
    traces, told = np.zeros(PROBES, TRACE), np.zeros(PROBES, bool)
    traces["tor"], traces["route"], traces["outward_hops"] = way_up[0], -1, fabric.levels
    half = traces["switches"].shape[1] // 2
    traces["switches"][:, : fabric.levels], traces["switches"][:, half:][:, : fabric.levels] = way_up[::-1], way_up
    traces["sequence"] = 5 * np.arange(PROBES)
    for replied in replies:
        unanswered = np.arange(PROBES) >= replied
        unanswered[[*dropped, REPLY_DROPPED]] = True
        traces["seen"] = np.where(unanswered, TO_THE_HOST, AND_BACK)
        traces["seen"][REPLY_DROPPED] |= REPLY_AT_TOR
        traces["seen"][dropped] ^= TOR_EGRESS
        traces["seen"][COPY_LOST] ^= TOR_EGRESS
        [trail] = trails_of(fabric, FIRST_ID, plan, traces, unanswered, True, told)
        yield trail
        told = replies_seen(traces, unanswered)


def clues_of(site, trails: Iterator[Trail]) -> Iterator[tuple[int, Clue]]:
    """Look n comes at second n, and the ToR does not number its copies."""
    silence, dossier = Silence(site.promise.loss), Dossier(site.fabric, Mirrors(site.fabric))
    for now, trail in enumerate(trails, 1):
        path = Path(site.fabric, trail._replace(numbered=0), lambda _: False)
        yield from ((now, clue) for clue in silence.view(path, dossier.clues_in(path, now), True, 1.0, now).clues)


def indexes(clue: Clue) -> list[int]:
    return [probe - FIRST_ID for probe in clue.found.probe_ids]


def test_each_drop_is_a_clue_once_and_one_on_the_way_out_dates_from_the_first_look(site):
    found = clues_of(site, looks(site.fabric, [1200, 2999, 3000], DROPPED))
    assert [(now, clue.at, indexes(clue)) for now, clue in found] == [(1, 1, [REPLY_DROPPED]), (2, 1, DROPPED)]


def test_a_late_reply_takes_its_probe_out_of_a_clue_and_makes_the_rest_surer(site):
    found = clues_of(site, looks(site.fabric, [2950, 3000], DROPPED))
    _, clue = next(found)
    at_first = clue.innocent
    assert indexes(clue) == [*DROPPED, 2950]
    assert all(other is not clue for _, other in found)
    assert indexes(clue) == DROPPED
    assert clue.innocent < at_first


def test_numbered_copies_show_that_a_tor_passed_probes_on_though_few_were_answered(site):
    mirrors = Mirrors(site.fabric)
    detective = Detective(site.fabric, mirrors, Surveyor(site, mirrors), print, print, Thresholds())
    detective.read(list(looks(site.fabric, [100], [])), 1.0)
    assert detective.dossier.crossings.probes[site.fabric.nic_switch[0]] >= PROBES
