"""What the operators' controls leave unprobed, for the API to lay over the localizers' views. No I/O.

The localizers are not told of the controls. They only see probes stop and start, and cannot say why.
"""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from hopsight.base.controls import Change, Controls, Rule
from hopsight.base.records import Reason
from hopsight.plan.restriction import Restriction
from hopsight.topology.fabric import Fabric

RESUMING_S = 10.0  # measured: a view may call a mirror silent for about 8 s after its switch is probed again
RECENT_S = 60.0  # chosen: that, and ample room for the clock of the api node that dated a change
_AFTER_A_GAP = Reason.not_probed, Reason.mirror_silent, Reason.blind


@dataclass(frozen=True, eq=False)
class Restricted:
    fabric: Fabric
    restriction: Restriction
    unprobed_until: np.ndarray  # for each switch, by this process's monotonic clock; infinite while it is excluded
    untried_until: np.ndarray  # likewise, after a rule for single hosts of its rack was lifted
    now: float

    @classmethod
    def following(
        cls, last: "Restricted | None", fabric: Fabric, controls: Controls, now: float
    ) -> "Restricted | None":
        """The same object while nothing changes, and None if nothing is or has just been restricted."""
        if last is None and not (controls.paused or controls.rules):
            return None
        until, untried_until = np.full((2, len(fabric)), -math.inf)
        if last and last.fabric is fabric and last.restriction.controls.stamp == controls.stamp:
            later = replace(last, now=now) if last.now < last._resumed_by else last
            return later if controls.paused or controls.rules or now < last._resumed_by else None
        restriction = Restriction.of(fabric, controls)
        if last:
            was = np.array(
                [last.fabric.number.get(name, -1) for name in fabric.names]
            )  # a topology has its own numbers
            until = np.minimum(np.append(last.unprobed_until, -math.inf)[was], now + RESUMING_S)
            untried_until = np.append(last.untried_until, -math.inf)[was]
            was_apart = np.isin(fabric.nic_address, last.fabric.nic_address[last.restriction.is_apart])
            untried_until[fabric.nic_switch[was_apart & ~restriction.is_apart]] = now + RESUMING_S
        until = np.where(restriction.is_excluded | restriction.is_idle, math.inf, until)
        return cls(fabric, restriction, until, untried_until, now)

    @classmethod
    def after_unseen(
        cls, changes: Iterable[Change], fabric: Fabric, controls: Controls, now: float, unix_now: float
    ) -> "Restricted | None":
        """What to show at a node that has missed some of these changes. If one has just ended a control, that may have
        been a pause."""
        if not any(each.action in ("resume", "lift", "only") and each.at > unix_now - RECENT_S for each in changes):
            return None
        restriction, until = Restriction.of(fabric, controls), np.full(len(fabric), now + RESUMING_S)
        is_unprobed = restriction.is_excluded | restriction.is_idle
        return cls(fabric, restriction, np.where(is_unprobed, math.inf, until), until, now)

    @cached_property
    def _resumed_by(self) -> float:
        times = np.append(self.unprobed_until, self.untried_until)
        return float(times[times < math.inf].max())

    @cached_property
    def has_untried_hosts(self) -> np.ndarray:
        """For each switch, whether its hosts have yet to be tried. Just after a gap a prober calls no NIC silent, so
        one that is off seems to lose nothing."""
        return self.is_unprobed | (self.untried_until > self.now)

    @cached_property
    def is_unprobed(self) -> np.ndarray:
        """For each switch, whether it is not probed, now or until just now."""
        return self.unprobed_until > self.now

    def pause(self, is_view_blind: bool) -> str | None:
        if paused := self.restriction.controls.paused:
            return f"probing was paused {paused.signature}"
        if self.restriction.is_idle:
            return "every rack is excluded from probing"
        return Reason.resuming.sentence if is_view_blind else None

    def lay_over(self, reasons: np.ndarray) -> None:
        reasons[self.is_unprobed & np.isin(reasons, _AFTER_A_GAP)] = Reason.resuming
        reasons[self.restriction.is_excluded] = Reason.excluded
        if self.restriction.controls.paused:
            reasons[:] = Reason.paused

    @cached_property
    def untested(self) -> list[str]:
        racks = np.count_nonzero(self.restriction.rack_limit == 0)
        nics = np.count_nonzero(self.restriction.is_apart)
        sentences = [f"the links that lead only to excluded racks, of which there are {racks:,}"] * bool(racks)
        return sentences + [f"the ports of hosts that are excluded or limited, of which there are {nics:,}"] * bool(
            nics
        )

    def is_held_back(self, host: str) -> bool:
        """Whether the host is probed less than the others of its rack."""
        return any(self.fabric.nic_host[nic] == host for nic in np.flatnonzero(self.restriction.is_apart).tolist())

    def rule_for(self, host: str, tors: Collection[str]) -> Rule | None:
        """The strictest that names it, its racks or their pods."""
        names = {"host": [host], "rack": tors, "pod": [self.fabric.pods[self.fabric.number[tor]] for tor in tors]}
        rules = [rule for rule in self.restriction.controls.rules if rule.name in names.get(rule.scope, ())]
        return min((rule for rule in rules if rule.kind != "only"), key=lambda rule: rule.limit or 0, default=None)
