"""Loss that no switch can be named for: at a prober, on the last hop, or where the evidence fits several."""

from collections.abc import Callable, Iterator

import numpy as np

from hopsight.base.records import CUT_OFF, Reason, Wait
from hopsight.localizer.coverage.notices.check import Finding
from hopsight.localizer.coverage.notices.last_hop_source import LastHopSource
from hopsight.localizer.coverage.notices.probers import BEYOND_CHANCE, ON_ALL_LINKS, WITH_ITS_SWITCH
from hopsight.localizer.coverage.notices.unlocated import (
    AMBIGUOUS,
    DARK_POD,
    DEAD_TWIN,
    EITHER_SIDE,
    FRESH_S,
    MOST_NAMED,
    UNOBSERVED,
)
from hopsight.localizer.experiments.faults import ACTIVE_S
from hopsight.localizer.experiments.gear import DECAP, REPLIES, SILENT_S
from hopsight.localizer.experiments.watch import Watch
from hopsight.topology.graph import LOWER, UPPER, ports_of

LOSSY_PROBER_S = 1.0  # chosen: two of its reports, so that no one burst is enough


class LossyProbers:
    def __init__(self, watch: Watch) -> None:
        self._gear = watch.gear
        self._site, self._probers, self._baselines = watch.site, watch.probers, watch.hosts.baselines

    def find(self, now: float) -> Iterator[Finding]:
        reports = self._baselines.fresh(now)
        for number, name in enumerate(self._site.fabric.prober_names):
            node, own = len(self._site.fabric) + number, reports.get(name)
            if own and own.deaf and not len(own.racks):
                yield Finding("prober_loss", node, CUT_OFF)
            elif text := self._baselines.own_drops(name, now):
                yield Finding("prober_loss", node, text)
            elif now - self._probers.lossy_since[number] > LOSSY_PROBER_S:
                share = float(f"{100 * self._probers.losses[number]:.1g}")
                yield Finding("prober_loss", node, f"its own NIC or machine loses about {share:g}% of probes")
            elif text := self._without_control(node, number):
                yield Finding("prober_loss", node, text)

    def _without_control(self, node: int, number: int) -> str | None:
        """No other prober clears its top switches, and each of them may be losing its probes."""
        gear, tops = self._gear, self._gear.neighbours(node, LOWER)
        lost, has_others = self._probers.at_own_end[number, tops], len(self._site.fabric.prober_names) > 1
        is_alike = lost.min() > max(BEYOND_CHANCE, lost.max() / BEYOND_CHANCE)
        if (
            not is_alike
            or gear.nodes["loss"][tops].any()
            or self._probers.steady_loss(number) < self._site.promise.loss / 2
        ):
            return None
        is_unshared = has_others and len(gear.neighbours(tops[0], UPPER)) == 1
        return ON_ALL_LINKS if len(tops) > 1 else WITH_ITS_SWITCH.format(self._site.name_of(tops[0])) * is_unshared

    def refutes(self, finding: Finding, now: float) -> bool:
        """A prober says in every report whether it is cut off."""
        return finding.text == CUT_OFF


class LastHop(LastHopSource):
    def __init__(self, watch: Watch, reasons: np.ndarray, strays: Callable[[], dict[int, int]]) -> None:
        super().__init__(watch.site, watch.hosts, reasons, strays)
        self._gear = watch.gear

    def _is_explained(self, nic: int) -> bool:
        limit = self._gear.policers["limit"][REPLIES, self._site.fabric.nic_switch[nic]]
        return bool(self._gear.links["loss"][self._site.graph.nic_port[nic]] > 0 or np.isfinite(limit))


class Unlocated:
    def __init__(self, watch: Watch, reasons: np.ndarray) -> None:
        self._watch, self._gear, self._site, self._reasons = watch, watch.gear, watch.site, reasons
        self._worked_at = np.full(len(reasons), -np.inf)  # when each switch was last in maintenance

    def find(self, now: float) -> Iterator[Finding]:
        """Loss at a switch with no mirror is shown by `unmirrored.py`; at a ToR it is enough that the screen keeps
        suspecting it. At any other, a trial must keep losing probes that its neighbours could have lost."""
        yield from self._of_groups(now)
        self._worked_at[self._reasons == Reason.maintenance] = now
        for tor, text in self._watch.lossy_pods.lossy():
            if now - self._worked_at[tor] > 2 * ACTIVE_S and not self._has_culprit_near(tor):
                yield Finding("ambiguous_loss", tor, f"{text}: {EITHER_SIDE}")
        gear, trials, nodes = self._gear, self._watch.trials, self._gear.nodes[: self._gear.switches]
        is_silent = (now - nodes["copied_at"] > SILENT_S) | (self._site.fabric.erspan == 0)
        is_suspect = (nodes["suspicion"] > self._watch.screen.opens_at) & (np.arange(len(nodes)) >= gear.first_tor)
        is_suspect |= nodes["loss"] > 0
        is_limited = np.isfinite(gear.policers["limit"][[DECAP, REPLIES], : gear.switches]).any(axis=0)
        for node in np.flatnonzero(
            is_silent & is_suspect & ~(nodes["is_slow"] | nodes["is_mute"] | is_limited)
        ).tolist():
            if self._reasons[node] not in (Reason.alert_open, Reason.maintenance) and not self._has_culprit_near(node):
                yield Finding("unobserved_loss", node, UNOBSERVED)
        stuck = {int(trials.tables.trials["node"][slot]) for slot, wait in trials.waits.items() if wait is Wait.rival}
        for node in sorted(stuck):
            is_losing = now - trials.doubted_at[node] < FRESH_S and not gear.nodes["loss"][node]
            if is_losing and not is_silent[node] and self._has_no_cause(node, now):
                yield Finding("ambiguous_loss", node, AMBIGUOUS)

    def refutes(self, finding: Finding, now: float) -> bool:
        is_settled = self._reasons[finding.node] in (Reason.alert_open, Reason.maintenance, Reason.watched)
        return is_settled or (finding.text == AMBIGUOUS and self._has_culprit_near(finding.node))

    def _of_groups(self, now: float) -> Iterator[Finding]:
        for group in self._watch.stopped.groups(now):
            names = [*map(self._site.name_of, group.above[-1:] or group.stopped[:MOST_NAMED])]
            text, in_work = DARK_POD if group.above else DEAD_TWIN, self._reasons[group.stopped] == Reason.maintenance
            for node in np.array(group.stopped)[~(in_work & (bool(group.above) or in_work.all()))].tolist():
                yield Finding("ambiguous_loss", node, text.format(", ".join(names)), since=-np.inf)

    def _neighbours(self, node: int) -> np.ndarray:
        """Switches and probers."""
        peers = self._site.graph.peer[ports_of(self._site.graph, node)]
        return np.asarray(peers[peers < self._site.nodes])

    def _has_culprit_near(self, node: int) -> bool:
        gear = self._gear
        is_on_link = gear.links["loss"][ports_of(self._site.graph, node)].any()
        return bool(is_on_link or gear.nodes["loss"][self._neighbours(node)].any())

    def _has_no_cause(self, node: int, now: float) -> bool:
        """No neighbour is known to lose probes, and no policer there has lately been met."""
        policers, near = self._gear.policers, np.append(node, self._neighbours(node))
        is_policed = now - policers["met_at"][:, near].max() < ACTIVE_S or np.isfinite(policers["limit"][REPLIES, node])
        return not (is_policed or self._has_culprit_near(node))
