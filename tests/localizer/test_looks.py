"""One burst to a stalled host, looked at three times."""

import numpy as np

from hopsight.analyzer.join import TRACE
from hopsight.analyzer.trails import replies_seen, trails_of
from hopsight.localizer.boundaries import Path
from hopsight.localizer.dossier import Dossier
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.silence import Silence
from hopsight.plan import Burst, Flow, Plan

PROBES, FIRST_ID = 3000, 1 << 22
TO_THE_HOST, AND_BACK, TOR_EGRESS, REPLY_AT_TOR = 0xDD, 0xDDDD, 1 << 7, 1 << 8
DROPPED, REPLY_DROPPED, COPY_LOST = [500, 1500, 2500], 1000, slice(50, None, 100)


def test_each_drop_is_a_clue_once_and_one_on_the_way_out_dates_from_the_first_look(site):
    fabric, plan = site.fabric, Plan.of_bursts(0, [Burst(Flow(20000, 8, 0), PROBES)])
    way_up = [int(fabric.nic_switch[0])]
    while fabric.above[way_up[-1]]:
        way_up.append(fabric.above[way_up[-1]][0])
    traces, told = np.zeros(PROBES, TRACE), np.zeros(PROBES, bool)
    traces["tor"], traces["route"], traces["outward_hops"] = way_up[0], -1, fabric.levels
    half = traces["switches"].shape[1] // 2
    traces["switches"][:, : fabric.levels], traces["switches"][:, half:][:, : fabric.levels] = way_up[::-1], way_up
    traces["sequence"] = 5 * np.arange(PROBES)
    silence, dossier, found = Silence(site.promise.loss), Dossier(fabric, Mirrors(fabric)), []

    for now, replied in ((1.0, 1200), (2.0, 2999), (3.0, 3000)):
        unanswered = np.arange(PROBES) >= replied
        unanswered[[*DROPPED, REPLY_DROPPED]] = True
        traces["seen"] = np.where(unanswered, TO_THE_HOST, AND_BACK)
        traces["seen"][REPLY_DROPPED] |= REPLY_AT_TOR
        traces["seen"][DROPPED] ^= TOR_EGRESS
        traces["seen"][COPY_LOST] ^= TOR_EGRESS
        [trail] = trails_of(fabric, FIRST_ID, plan, traces, unanswered, True, told)
        told, path = replies_seen(traces, unanswered), Path(fabric, trail._replace(numbered=0), lambda _: False)
        clues, _ = silence.view(path, dossier.clues_in(path, now), True, 1.0, now)
        found += [(now, clue.at, [probe - FIRST_ID for probe in clue.found.probe_ids]) for clue in clues]

    assert found == [(1.0, 1.0, [REPLY_DROPPED]), (2.0, 1.0, DROPPED)]
