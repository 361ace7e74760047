"""Tells whether switches that have stopped are dead or switched off, from the counts of `shares.py`.

A trial names most dead switches sooner. This is for those that none can: where several stop together, where no loopback
gets, and where a ToR hangs from the top switches. It also gives the only word that a switch is out of service.
"""

from collections.abc import Iterator

import numpy as np

from hopsight.base.records import Either
from hopsight.cluster.experiments import AFTER, BEFORE, LOST_PROBE, PASSAGE, PROBES
from hopsight.localizer import causes
from hopsight.localizer.causes import Group
from hopsight.localizer.evidence.baseline import Baselines
from hopsight.localizer.experiments.faults import Fault, Faults
from hopsight.localizer.experiments.findings import take_in
from hopsight.localizer.experiments.gear import LOUD, SILENT_S, Gear
from hopsight.localizer.experiments.life import STOPPED_S, Life
from hopsight.localizer.experiments.links import CLEAR_SCORE
from hopsight.localizer.experiments.shares import MOST_LISTED, RUN, Count, Setting
from hopsight.localizer.experiments.table import ENTRY, MOST_MISSED, OUT
from hopsight.localizer.experiments.tags import ABOVE, FOLLOW, ROUTED, SURVEY, role_of, tag_of
from hopsight.localizer.experiments.trials import LISTED
from hopsight.localizer.experiments.verdict import Finding, Place, Sort
from hopsight.localizer.own_switches import stopped_with_probers
from hopsight.plan.arms import ANY_PROBER, ARM, NO_ARMS
from hopsight.plan.rounds import EVERY_MS, RACKS, SWITCHES, join
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE, UPPER, ports_of

SHARE_PROBES = 300  # derived: that pass each working switch. One share is then four deviations from none and from two
SHARE_SLACK = 0.4  # derived: three of those deviations
LEAST_PROBES = 40  # chosen: far more than missing copies could end in one place, with no copy from beyond it
NEARLY_ALL = 0.9  # chosen: the rest may seem to have died elsewhere, for want of a copy
CUT_OFF_S = 1.0  # chosen: switches that stop or return together are all seen to have done so within this long
SHARE_RATES = 700, 40  # chosen: probes a second for each switch that shares them, while in doubt and afterwards
MOST_RATE, MOST_RACKS, MOST_SETTINGS = 12_000, 8, 12  # chosen: for all settings together; for one; that are counted
ROUGHLY_ALL = 0.25  # chosen: a known fault that takes more could be taking all that seems sent to a stopped switch


class Stopped:
    """See also `groups.Stops`."""

    def __init__(self, site: Site, gear: Gear, faults: Faults, baselines: Baselines, now: float) -> None:
        self._site, self._gear, self._faults, self._late_reply_at = site, gear, faults, baselines.late_reply_at
        self._baselines = baselines
        self.life, self.arms = Life(gear, now), NO_ARMS  # to be ordered until the next review
        self._counts: dict[Setting, Count] = {}
        self._found: dict[Setting, Group | None] = {}  # of those that are no longer in doubt
        self._dead: set[int] = set()  # by these counts
        self._passages: list[np.ndarray] = []  # these two are since the last review
        self._losses: list[np.ndarray] = []
        self._loopbacks = np.zeros(0, LOST_PROBE)  # the latest that have died on blocked links
        self._turn, self._began_at = 0, now

    def add(self, passages: list[np.ndarray], losses: list[np.ndarray]) -> None:
        if self._counts:
            self._passages += passages
            self._losses += losses

    def groups(self, now: float) -> Iterator[Group]:
        yield from {tuple(group.stopped): group for group in self._found.values() if group}.values()
        has_stopped = (
            self.life.was_mirrored & (self._gear.nodes["copied_at"] < now - SILENT_S)[: len(self.life.was_mirrored)]
        )
        yield from stopped_with_probers(self._site, self._baselines.fresh(now), has_stopped)

    def is_forwarding(self, node: int, now: float) -> bool:
        return bool(now - self.life.alive_at()[node] < SILENT_S)

    def is_off(self, node: int, now: float) -> bool:
        return bool(self.life.is_off[node])

    def may_be_sound(self, fault: Fault, now: float) -> bool:
        """Late replies show that a ToR forwards, though every loopback dies there. And probes that vanish before a
        switch copies them say nothing of it if its mirror had stopped first."""
        node, state = fault.node, self._gear.nodes[fault.node]
        has_late_replies = now - self._late_reply_at[node] < STOPPED_S and np.isinf(state["cost"])
        if has_late_replies and fault.port == NONE and fault.finding.rate > NEARLY_ALL:
            return True
        is_heard = state["copied_at"] > max(now - SILENT_S, self._began_at) and not self.life.is_stopped[node]
        return fault.gap == BEFORE and not (is_heard or self.life.was_mirrored[node])

    def either(self, node: int) -> Either | None:
        """What else would look as this switch does, if it is dead."""
        is_tor, is_cut_off = (
            node >= self._gear.first_tor,
            any(node in it.stopped and not it.below for it in self._counts),
        )
        may_be_off = is_tor and causes.looks_dead_if_off(self._site, node)
        return causes.unreachable(self._site, node, may_be_off, is_cut_off and not self.life.was_looped[node])

    def review(self, now: float) -> None:
        self._read(now)
        self.life.review(now)
        for tor in self.life.swallowing(now).tolist():  # so that a trial counts the loopbacks that die there
            uplinks = ports_of(self._gear.graph, tor, UPPER)
            self._gear.links["is_dead"][uplinks] = np.isfinite(self._gear.links["blocked_at"][uplinks])
        self._counts = {it: self._counts.get(it) or Count(it, now) for it in self._settings()}
        self._found = {setting: found for setting, found in self._found.items() if setting in self._counts}
        self._dead = {
            node
            for node in self._dead
            if (self.life.is_stopped[node] or self.life.is_starved[node]) and not self.life.is_off[node]
        }
        for setting, count in self._counts.items():
            if self._judge_by_replies(count, now) or self._judge_by_probes(count, now):
                self._counts[setting] = Count(setting, now)
        for fault in self._faults:
            if fault.node in self._dead and (fault.port == NONE or fault.listed is not None):
                fault.note_seen(now)
        self.arms = join([NO_ARMS, *map(self._arms_for, self._counts)])
        self.arms["rate"] *= min(MOST_RATE / (self.arms["rate"].sum() + 1), 1)

    def _read(self, now: float) -> None:
        if not self._counts:
            return
        rows, losses = join([np.zeros(0, PASSAGE), *self._passages]), join([np.zeros(0, LOST_PROBE), *self._losses])
        self._passages, self._losses = [], []
        for setting, count in self._counts.items():
            own = rows[rows["arm"] == _tag_of(setting)]
            has_entered = (own["node"] != NONE) & (own["rack"] != NONE) & (own["counts"][:, AFTER, PROBES] > 0)
            self.life.entered_at[own["node"][has_entered]] = now
            count.add(self._gear, own, losses[losses["arm"] == _tag_of(setting)])
        tests = losses[(losses["nic"] == NONE) & (role_of.py_func(losses["arm"]) == SURVEY)]
        self._loopbacks = np.append(self._loopbacks, tests)[-64 * MOST_LISTED :]

    def _settings(self) -> list[Setting]:
        """Nothing can be learnt of a switch that only stopped ones lead to. Those in doubt come first."""
        gear, found, taken = self._gear, list[Setting](), set[int]()
        nodes, life = gear.nodes[: gear.switches], self.life
        is_stopped = np.append(life.is_stopped | life.is_starved, gear.nodes["is_away"][gear.switches :])
        is_wanted = (life.is_stopped & np.isinf(nodes["cost"])) | life.is_starved
        for node in np.flatnonzero(is_wanted & nodes["is_tried"] & (self._site.fabric.erspan > 0)).tolist():
            if node not in taken and not is_stopped[gear.neighbours(node, UPPER)].all():
                found.append(Setting.of(gear, node, is_stopped))
                taken.update(found[-1].stopped)
        in_doubt = [setting for setting in found if setting not in self._found]
        return in_doubt[:MOST_SETTINGS] + [setting for setting in found if setting in self._found]

    def _arms_for(self, setting: Setting) -> np.ndarray:
        gear, node, self._turn = self._gear, setting.stopped[0], self._turn + 1
        tors, sharing = np.array([node]), 1
        if node < gear.first_tor:
            tors = np.flatnonzero(np.unpackbits(gear.ancestors[node].view(np.uint8), bitorder="little"))
            tors = np.random.default_rng(self._turn).permutation(tors[tors >= gear.first_tor])
            is_mute = gear.nodes["is_mute"][tors] | self.life.is_stopped[tors]
            tors = tors[is_mute == is_mute.all()][:MOST_RACKS]
            is_above = gear.ancestors[:, tors[0] >> 6] >> (tors[0] & 63) & 1
            sharing = int(is_above[gear.graph.level[: gear.first_tor] == gear.graph.level[node]].sum())
        arms = np.zeros(len(tors), ARM)
        arms["number"], arms["kind"], arms["first"], arms["prober"] = (
            _tag_of(setting),
            RACKS,
            tors - gear.first_tor,
            ANY_PROBER,
        )
        arms["marked"], arms["foci"], arms["every"] = True, (1 << 2 * gear.levels) - 1, EVERY_MS
        arms["run"], arms["rate"] = (
            RUN if setting.working else 1,
            SHARE_RATES[setting in self._found] * sharing / len(tors),
        )
        return join([arms, self._test_of_mirror(setting, arms[:1].copy())]) if self.life.is_starved[node] else arms

    def _test_of_mirror(self, setting: Setting, arm: np.ndarray) -> np.ndarray:
        """Makes the arm a loopback to a starved ToR, by the cleanest way."""
        gear, way_up = self._gear, [setting.stopped[0]]
        while gear.graph.level[way_up[-1]] > 0:
            ports = np.array(ports_of(gear.graph, way_up[-1], UPPER))
            is_open, peers = np.isinf(gear.links["blocked_at"][gear.graph.far_port[ports]]), gear.graph.peer[ports]
            way_up.append(peers[np.where(is_open, gear.nodes["cost"][peers], np.inf).argmin()])
        arm["kind"], arm["hops"], arm["foci"] = SWITCHES, 2 * len(way_up) - 1, 1 << len(way_up) - 1
        arm["route"][0, : 2 * len(way_up) - 1], arm["first"] = way_up[::-1] + way_up[1:], 0
        return arm

    # Each of these two returns whether the count has served its turn.

    def _judge_by_replies(self, count: Count, now: float) -> bool:
        """How many shares die shows how many are dead. Which those are follows only from what was known before."""
        life, setting = self.life, count.setting
        known_dead = [node for node in setting.stopped if self._is_known_dead(node)]
        others = [node for node in setting.stopped if node not in known_dead]
        unknown = [node for node in others if not life.is_off[node]]
        shares = count.died / (count.each + 1) - len(known_dead)
        if count.each < SHARE_PROBES:
            # One that was off may have come back dead. Then it is counted afresh, and fast.
            has_more_deaths = count.died > LISTED + len(known_dead) * (1 + SHARE_SLACK) * (count.each + LISTED)
            is_doubted = bool(has_more_deaths and life.is_off[others].any() and setting in self._found)
            if is_doubted and not self._found[setting]:
                del self._found[setting]
                return True
            return False
        slack, was_found = SHARE_SLACK * max(len(known_dead), 1) ** 0.5, self._found.get(setting)
        self._found[setting] = None
        if count.unnamed > count.each / 2 and not life.was_looped[[*setting.stopped]].all():
            life.is_off[others] = False  # one of them forwards, and has only lost its mirror
        elif shares < slack:
            life.is_off[[*setting.stopped] if count.died < SHARE_SLACK * count.each else others] = True
        elif not others or not self._has_no_rival(count):
            self._found[setting] = was_found
        elif dead := next(
            (it for it in (others, unknown) if it and abs(shares - len(it)) < slack * len(it) ** 0.5), None
        ):
            for node in dead:
                self._call_dead(node, count.replies if len(dead) + len(known_dead) == 1 else self._lost_at(node), now)
            if len(dead) > 1 and not self._dead.issuperset(dead):
                self._found[setting] = self._twins(dead, count.replies)
        elif 1 - slack < shares < len(others):
            self._found[setting] = self._twins(unknown if shares < len(unknown) else others, count.replies)
        else:
            del self._found[setting]  # the count spans a change
        return True

    def _has_no_rival(self, count: Count) -> bool:
        """Probes die on their way down too; and no switch or link that works could be taking as many."""
        gear, setting, (_, died) = self._gear, count.setting, count.going_down()
        near, ports = (
            [*setting.working, *setting.below],
            [at for it in setting.working for at in ports_of(gear.graph, it)],
        )
        is_lossy = gear.nodes["loss"][near].max() > LOUD or gear.links["loss"][ports].max() > LOUD
        if is_lossy or gear.links["is_dead"][ports].any() or died < count.died / 2:
            return False
        working = gear.nodes[[*setting.working]]
        is_tested = np.isfinite(working["cost"]).all() and working["suspicion"].max() < CLEAR_SCORE
        return bool(is_tested or count.cut_runs < (1 - NEARLY_ALL) * count.whole_runs)

    def _judge_by_probes(self, count: Count, now: float) -> bool:
        """Where they are the only way to the racks, either no probe gets near them or all die there."""
        gear, life, setting, (arrived, died) = self._gear, self.life, count.setting, count.going_down()
        level, stopped = int(gear.graph.level[setting.stopped[0]]), [*setting.stopped]
        if (
            not level
            or count.sent < LEAST_PROBES * (1 + len(setting.working))
            or now - count.began_at < CUT_OFF_S - 0.1
        ):
            return False
        has_left = bool((count.probes["last"] & 1).any())
        may_be_off = level == 1 and not has_left and not setting.working
        if may_be_off and died > NEARLY_ALL * arrived and not causes.looks_dead_if_off(self._site, stopped[0]):
            arrived = 0  # the top switches had no route for them
        if not arrived:
            would_copy = now - gear.nodes["copied_at"][[*setting.above]].max() < STOPPED_S
            is_unrouted = bool(would_copy and count.unrouted > count.sent / 2)
            life.is_off[stopped] |= is_unrouted
            if is_unrouted and not setting.working:  # it may come back before its mirror and its hosts do
                life.was_mirrored[stopped] &= life.was_looped[stopped]
            self._found |= {setting: None} if is_unrouted or not setting.working else {}
            return not setting.working
        if arrived < LEAST_PROBES or died < arrived or count.each > 0:
            return not setting.working and died < arrived
        life.is_off[stopped], self._found[setting] = life.is_off[stopped] & (len(stopped) > 1), None
        has_mirror = count.looped >= LEAST_PROBES and count.uncopied < MOST_MISSED * count.looped
        if now - self._late_reply_at[stopped].max() < SILENT_S or (life.is_starved[stopped[0]] and not has_mirror):
            return True
        above = [
            node for node, (reached, _) in count.down.items() if reached and gear.nodes["loss"][node] < ROUGHLY_ALL
        ]
        rows = count.probes[np.isin(count.probes["path"][:, level - 1], above)]
        if not setting.beside:
            self._name_by_ways(setting, above, rows, may_be_off, now)
        elif above and len(cut := [it for it in setting.beside if self._may_be_paged(it)]) > 1:
            may_be_hosts, above = (
                not life.was_looped[cut].all(),
                [it for it in setting.above if it in above or not count.down[it][0]],
            )
            self._found[setting] = causes.cut_off(self._site, cut, above, rows[-MOST_LISTED:], may_be_off, may_be_hosts)
        return True

    def _name_by_ways(self, setting: Setting, above: list[int], rows: np.ndarray, may_be_off: bool, now: float) -> None:
        """A switch is dead if it is the only way on from several above it. With one, their link is named,
        if no probe gets to its other neighbours above: the switches beside it then show that this one forwards."""
        gear, hop = self._gear, self._gear.graph.level[setting.stopped[0]] - 1
        uppers = {node: {*gear.neighbours(node, UPPER).tolist()} & {*above} for node in setting.stopped}
        for node, own in uppers.items():
            own = own.difference(*(theirs for other, theirs in uppers.items() if other != node))
            if not own or (may_be_off and (node < gear.first_tor or len(own) == 1)):
                continue
            lost, ports = rows[np.isin(rows["path"][:, hop], [*own])][-MOST_LISTED:], ports_of(gear.graph, node, UPPER)
            is_used = np.isin(peers := gear.graph.peer[ports], [*own])
            if len(own) > 1:
                self._call_dead(node, lost, now)
            elif np.isinf(gear.nodes["cost"][peers[~is_used]]).all() and self.life.was_looped[node]:
                self._call_dead(node, lost, now, ports[int(is_used.argmax())])

    def _is_known_dead(self, node: int) -> bool:
        return node in self._dead or self._gear.nodes["loss"][node] > NEARLY_ALL

    def _may_be_paged(self, node: int) -> bool:
        life = self.life
        return bool(
            life.is_stopped[node] and life.was_mirrored[node] and not (life.is_off[node] or self._is_known_dead(node))
        )

    def _twins(self, nodes: list[int], rows: np.ndarray) -> Group | None:
        self.life.is_off[nodes] = False
        is_covered = len(nodes) > 1 and self.life.was_mirrored[nodes].all()
        return causes.stopped_twins(self._site, nodes, rows) if is_covered else None

    def _lost_at(self, node: int) -> np.ndarray:
        """Loopbacks, which unlike a reply show to which switch they were sent."""
        rows, hop = self._loopbacks, self._gear.graph.level[node]
        is_own = (rows["path"][:, hop] == node) & (rows["last"] >> 1 == hop - 1) & self.life.was_looped[node]
        return rows[is_own][-MOST_LISTED:]

    def _call_dead(self, node: int, rows: np.ndarray, now: float, port: int = NONE) -> None:
        self.life.is_off[node], faults = False, self._faults.at(node)
        known = next((fault for fault in faults if fault.port in (port, NONE)), None)
        if len(rows) < LISTED or not (known or self.life.was_mirrored[node]):
            return
        self._dead.add(node)
        if not (known and known.said and (known.said.kind == "down" or port != NONE) and known.proved_at > -np.inf):
            found = Finding(
                Sort.outage, Place(NONE if port == NONE else ENTRY), True, True, LEAST_PROBES, 1.0, LEAST_PROBES
            )
            site = node, ABOVE if self.life.was_looped[node] and self.life.is_stopped[node] else ROUTED, 0
            take_in(
                self._gear,
                self._faults,
                known,
                Fault(site, OUT, BEFORE, found, port, now, now, now, now - 2 * CUT_OFF_S, listed=rows),
                [],
                now,
            )


def _tag_of(setting: Setting) -> int:
    return int(tag_of.py_func(setting.stopped[0], ROUTED, 0, FOLLOW, True, False, 1))
