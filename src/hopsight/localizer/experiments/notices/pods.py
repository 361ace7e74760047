"""Pods all of whose ToRs lose alike on their way in. Each trial's twin then loses too, so none can name a switch."""

import math
from collections.abc import Iterator

import numpy as np

from hopsight.base.jit import hot
from hopsight.cluster.experiments import BEFORE, DIED, NEXT, PROBES, TAIL
from hopsight.localizer.experiments.gear import LOUD, SILENT_S, Gear, is_blocked, port_to
from hopsight.localizer.experiments.tags import OWN, TWIN, has_large_probes, role_of, site_of

HEAVY, NEARLY_ALL = 0.06, 0.998  # measured: under the first, one side often fits much better. Chosen
LEAST_LOST = 20  # chosen: at one ToR, far more than missing copies put there
LEAST_TORS = 6  # chosen: of a large pod only some are tried, and so many do not all have faults of their own
NONE_GET, MANY_LOST = "no ToR of its pod gets any {}", "all the ToRs of its pod lose many {} on their way in"


class Pods:
    def __init__(self, gear: Gear, pod_of: np.ndarray, classes: int) -> None:
        """`pod_of` is for each rack."""
        self._gear, self._pod_of = gear, pod_of
        self._counts = np.zeros((len(pod_of), classes, 2, 2))  # by rack, class and size: probes sent and lost; fading

    def add_passages(self, passages: np.ndarray, now: float) -> None:
        _count(self._gear, passages, self._counts, now)

    def fade(self, seconds: float) -> None:
        self._counts *= math.exp(-seconds / SILENT_S)

    def lossy(self) -> Iterator[tuple[int, str]]:
        """Each ToR of such a pod, and what is so."""
        sent, lost = self._counts[..., 0], self._counts[..., 1]
        is_lossy = lost > np.maximum(HEAVY * sent, LEAST_LOST)
        for pod in np.flatnonzero(np.bincount(self._pod_of, is_lossy.any(axis=(1, 2))) > 1).tolist():
            racks = np.flatnonzero(self._pod_of == pod)
            is_spared = np.sum(lost[racks] + 1 < HEAVY * sent[racks] / 2, axis=0) > 0  # by class and size
            is_hit = (is_lossy[racks].sum(axis=0) >= min(len(racks), LEAST_TORS)) & ~is_spared
            if is_hit.any():
                is_large = (
                    not is_hit[:, 0].any() and not self._gear.nodes["is_mute"][self._gear.first_tor + racks].any()
                )
                is_total = lost[racks][:, is_hit].sum() > NEARLY_ALL * sent[racks][:, is_hit].sum()
                is_large &= is_total and (len(is_hit) == 1 or is_spared[is_hit[:, 1], 0].any())
                is_of_class = (
                    is_hit.any(axis=1).sum() == 1 < len(is_hit) and not is_lossy[racks][:, ~is_hit.any(axis=1)].any()
                )
                which = "large " * bool(is_large) + "packets" + " of one class" * bool(is_of_class)
                text = (NONE_GET if is_total else MANY_LOST).format(which)
                yield from ((self._gear.first_tor + rack, text) for rack in racks.tolist())


@hot
def _count(gear, passages, counts, now):
    """Not what a known fault, a shut link or a policer accounts for."""
    for row in passages:
        tor, leaf, before = row["node"], row["behind"], row["counts"][BEFORE]
        if not gear.first_tor <= tor < gear.switches or leaf < 0 or before[TAIL] or before[NEXT] > before[DIED] > 0:
            continue
        port, above = port_to(gear, leaf, tor), gear.nodes[leaf]
        if max(above["loss"], gear.nodes[tor]["loss"], gear.links[port]["loss"]) > LOUD or is_blocked(gear, port):
            continue
        is_of_trial = role_of(row["arm"]) == OWN or role_of(row["arm"]) == TWIN
        if now >= above["overrun_until"] and (is_of_trial or not before[DIED]):
            own = counts[tor - gear.first_tor, site_of(row["arm"])[2], int(has_large_probes(row["arm"]))]
            own[0] += before[PROBES]
            own[1] += before[DIED]
