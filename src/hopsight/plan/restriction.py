"""The operators' controls, as they bear on one topology's switches, racks and NICs."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from hopsight.base.controls import Controls, Rule
from hopsight.topology import racks
from hopsight.topology.fabric import TO_SWITCH, Fabric


@dataclass(frozen=True, eq=False)
class Restriction:
    """A limit is in probes a second for each NIC: 0 where it is excluded, and infinite where there is none."""

    controls: Controls
    nic_limit: np.ndarray
    rack_limit: np.ndarray  # the highest of its NICs', if it has any
    is_apart: np.ndarray  # for each NIC, whether its limit is below its rack's
    is_excluded: np.ndarray  # for each switch: no probe is to enter it, since every host below it is excluded
    gates: tuple[int, ...]  # the excluded switches by which a loopback could get among the others
    upper_limit: np.ndarray  # for each NIC above the racks

    @classmethod
    def of(cls, fabric: Fabric, controls: Controls, is_in_reach: np.ndarray | bool = True) -> "Restriction":
        """A rule for a name that the topology lacks has no effect, but for `only`, which still excludes the rest.
        A prober gives the racks that are in its reach, and excludes the others."""
        limits = _limits_by_name(controls.rules)
        by_switch = np.minimum(_looked_up(limits["rack"], fabric.names), _looked_up(limits["pod"], fabric.pods))
        if pilots := {rule.name for rule in controls.rules if (rule.kind, rule.scope) == ("only", "pod")}:
            by_switch[[pod not in pilots for pod in fabric.pods]] = 0
        sizes = np.diff(fabric.rack_start)
        by_rack = np.where(is_in_reach, by_switch[fabric.first_tor :], 0)
        by_rack = np.minimum(by_rack, by_rack[fabric.partner[fabric.first_tor :] - fabric.first_tor])
        nic_limit = np.minimum(np.repeat(by_rack, sizes), _looked_up(limits["host"], fabric.nic_host))
        rack_limit = racks.by_rack(np.maximum, nic_limit, fabric.rack_start, if_empty=by_rack)
        is_apart = nic_limit < np.repeat(rack_limit, sizes)
        (is_excluded, gates), uppers = _excluded_switches(fabric, rack_limit == 0), fabric.upper_switches
        by_switch[is_excluded] = 0
        upper_limit = by_switch[[fabric.number[name] for name in uppers]]
        upper_limit = np.minimum(upper_limit, _looked_up(limits["host"], fabric.upper_hosts))
        return cls(controls, nic_limit, rack_limit, is_apart, is_excluded, gates, upper_limit)

    @property
    def is_idle(self) -> bool:
        """Whether nothing at all is probed."""
        return self.controls.paused is not None or bool(self.is_excluded[0] and self.is_excluded.all())


def spans(items: range, is_left_out: np.ndarray) -> list[range]:
    """What remains of the items, in stretches."""
    if not is_left_out[items.start : items.stop].any():  # nearly always, and five times as quick
        return [range(items.start, items.stop)] if items else []
    edges = np.flatnonzero(np.diff(is_left_out[items.start : items.stop], prepend=True, append=True)) + items.start
    return [range(start, stop) for start, stop in edges.reshape(-1, 2).tolist()]


def _limits_by_name(rules: Iterable[Rule]) -> dict[str, dict[str, float]]:
    limits = defaultdict[str, dict[str, float]](dict)
    for rule in rules:
        if rule.kind in ("exclude", "limit"):
            limits[rule.scope][rule.name] = min(rule.limit or 0, limits[rule.scope].get(rule.name, np.inf))
    return limits


def _looked_up(limits: dict[str, float], names: list[str]) -> np.ndarray:
    found = np.full(len(names), np.inf)
    for number in [number for number, name in enumerate(names) if name in limits] if limits else ():
        found[number] = limits[names[number]]
    return found


def _excluded_switches(fabric: Fabric, is_rack_excluded: np.ndarray) -> tuple[np.ndarray, tuple[int, ...]]:
    is_probed = np.append(np.full(fabric.first_tor, not is_rack_excluded.any()), ~is_rack_excluded)
    if is_probed.all():
        return ~is_probed, ()
    is_link = fabric.port_kind == TO_SWITCH
    upper, lower = np.repeat(np.arange(len(fabric)), np.diff(fabric.port_start))[is_link], fabric.port_peer[is_link]
    is_down = fabric.level[lower] > fabric.level[upper]
    upper, lower = upper[is_down], lower[is_down]
    for _ in range(fabric.levels - 1):
        is_probed[upper[is_probed[lower]]] = True
    is_reached = fabric.level == 0
    is_reached[lower[is_probed[upper]]] = True
    return ~is_probed, tuple(np.flatnonzero(is_reached & ~is_probed).tolist())
