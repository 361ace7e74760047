"""Loss that no switch can be named for: its mirror shows nothing, or its neighbours fit as well."""

from collections.abc import Iterator

import numpy as np

from hopsight.base.records import Reason, Wait
from hopsight.cluster.messages import PINNED
from hopsight.localizer.coverage.notices.check import STEADY_S, Finding
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.pods import Kind, Outage
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS, REPLIES
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.search.room import LEAST_LOOPED
from hopsight.localizer.search.trial import Trial
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.tuning import ACTIVE_S, ENOUGH, LOUD, QUIET_SHARE, SILENT_S, WIDE_MARGIN
from hopsight.topology.graph import LOWER, NONE, UPPER, ports_of

FRESH_S = 2.0  # chosen: a suspect's probes lose many in this time, if its loss goes on
MOST_NAMED = 4  # switches in one text
UNOBSERVED = "probes are being lost here, but no mirror shows by which switch"
AMBIGUOUS = "probes are lost at or beside it: the cause may be it, its neighbours, or a switch that the topology lacks"
DEAD_TWIN = "one of {} seems dead and another switched off, and no copy shows which"
DARK_POD = "all the switches below {} are dead, or nothing is sent on to them"
EITHER_SIDE = "all the ToRs may be at fault, or all the switches above them"


class Unlocated:
    def __init__(self, evidence: Evidence, trials: Trials, reasons: np.ndarray, alone_at: np.ndarray) -> None:
        """`alone_at` is as in `Probers`."""
        self._site, self._evidence, self._trials = evidence.site, evidence, trials
        self._reasons, self._alone_at = reasons, alone_at
        self._worked_at = np.full(len(self._site.fabric), -np.inf)  # when it was last in maintenance
        # The most of all routed probes that dead switches have lately taken, and when. Trials count them for so long.
        self._dying, self._dying_at = 0.0, -np.inf
        self._had_culprit = np.zeros(len(self._site.fabric), bool)  # near it, and its loss was ambiguous all the same

    def find(self, now: float) -> Iterator[Finding]:
        """Yields the findings. Of two for one switch, the first is told."""
        if (dying := self._evidence.dying.sum(axis=1).max()) >= self._dying or now - self._dying_at > STEADY_S:
            self._dying, self._dying_at = dying, now
        yield from self._of_pods(now)
        yield from self._of_twins(now)
        yield from self._of_trials(now)

    def refutes(self, finding: Finding, now: float) -> bool:
        if finding.text == AMBIGUOUS:
            is_alerted = self._reasons[finding.node] == Reason.alert_open
            return is_alerted or (self._has_culprit_near(finding.node, now) and not self._had_culprit[finding.node])
        return self._reasons[finding.node] in (Reason.alert_open, Reason.maintenance, Reason.watched)

    def _of_trials(self, now: float) -> Iterator[Finding]:
        """Where two causes fit alike, each weighing gives the losses to one or the other, and the trials of both keep
        beginning again. The check adds those spells up."""
        evidence, fabric, is_heard = self._evidence, self._site.fabric, self._evidence.mirrors.is_heard(now)
        is_slow = np.append(np.zeros(fabric.first_tor, bool), evidence.baselines.is_slow())
        for node, trial in self._trials.items():
            if node >= len(fabric):
                continue
            is_losing = now - trial.lost_at < FRESH_S  # a trial keeps its best fit long after the last loss
            if not is_heard[node] and self._reasons[node] != Reason.alert_open:
                by_hosts = is_slow[node] or np.isfinite(evidence.policers.limits[REPLIES, node])
                # One that was only read from the ledger, as after a long pause, may have ended long ago.
                if trial.is_active(now) and trial.was_seen:
                    yield Finding("unobserved_loss", node, UNOBSERVED, since=-np.inf)
                elif (
                    is_losing and trial.wait is Wait.rival and trial.rival == node and trial.is_doubted and not by_hosts
                ):
                    yield Finding("unobserved_loss", node, UNOBSERVED, since=trial.promising_since)
            elif is_losing and self._reasons[node] != Reason.alert_open and self._loses_on_links(trial, now):
                is_stuck = trial.wait is Wait.rival and now - trial.promising_since > SILENT_S
                if not (has_culprit := self._has_culprit_near(node, now)) or is_stuck:
                    self._had_culprit[node] = has_culprit
                    yield Finding("ambiguous_loss", node, AMBIGUOUS, since=trial.promising_since)

    def _neighbours(self, node: int, side: int | None = None) -> np.ndarray:
        """The switches and probers that the node links to, on one side or on both."""
        peers = self._site.graph.peer[ports_of(self._site.graph, node, side)]
        return peers[peers < self._site.nodes]

    def _has_culprit_near(self, node: int, now: float) -> bool:
        near = np.append(node, self._neighbours(node))
        return bool(self._evidence.known.faults["rate"][near].any() or now - self._alone_at[near].max() < ACTIVE_S)

    def _loses_on_links(self, trial: Trial, now: float) -> bool:
        """Whether the suspect loses many probes that several neighbours could have lost instead. If those are the
        probers, and it is one of several top switches, they get the notice."""
        fabric, lead = self._site.fabric, trial.lead
        if lead is None or trial.rival != NONE or trial.aim.side == NONE or not trial.is_doubted:
            return False
        if lead["rate"] < self._by_missing_copies(trial.node):
            return False
        if self._is_amid_overrun_policers(trial.node, now) or self._loops_through_harsh_policers(trial):
            return False
        is_of_probers = (
            fabric.level[trial.node] == 0 and np.count_nonzero(fabric.level == 0) > 1 and trial.aim.side == UPPER
        )
        return bool(lead["pattern"] == RANDOM and lead["events"] > ENOUGH / 2 and not is_of_probers)

    def _by_missing_copies(self, node: int) -> float:
        """The loss that it may seem to have, when probes that hosts or dead switches took lack a neighbour's copy."""
        missing = self._evidence.mirrors.shares[self._neighbours(node, UPPER), :, ANY_COPY]
        by_dead = WIDE_MARGIN * self._dying * missing.max(initial=0) * (self._site.graph.level[node] > 0)
        return QUIET_SHARE * self._site.promise.loss + float(by_dead)

    def _is_amid_overrun_policers(self, node: int, now: float) -> bool:
        """Whether most of the node's neighbours on one side have just been cutting runs or copies, as when a loud fault
        makes suspects of them all. The single probes that then lack a copy seem lost on its links."""
        policed_at, sides = self._evidence.policers.policed_at, (self._neighbours(node, s) for s in (UPPER, LOWER))
        last_at = (policed_at[:, peers][[LOOPBACKS, COPIES]].max(axis=0) for peers in sides)
        return any(2 * np.count_nonzero(now - at < SILENT_S) > len(at) for at in last_at)

    def _loops_through_harsh_policers(self, trial: Trial) -> bool:
        """Whether a trial is of loopbacks, and most neighbours on that side are known to let hardly any through."""
        limits = self._evidence.policers.limits[LOOPBACKS, self._neighbours(trial.node, trial.aim.side)]
        return bool(trial.aim.cell & PINNED and 2 * np.count_nonzero(limits < LEAST_LOOPED) > len(limits))

    def _of_twins(self, now: float) -> Iterator[Finding]:
        """Switches that share their traffic and stopped at once. Routed probes die, but too few for all to be dead. So
        each seems switched off, and none can be named."""
        evidence, graph, dead = self._evidence, self._site.graph, self._evidence.links.having(State.dead)
        # Sprayed runs are not counted as they pass, so only its copies may show that a switch is alive.
        is_silent = (evidence.mirrors.passed_at < now - SILENT_S) & (evidence.mirrors.copied_at < now - SILENT_S / 2)
        dead = dead[((evidence.avoided_at > now - SILENT_S) & is_silent)[graph.peer[dead]]]
        found = [[*pair] for pair in evidence.twins.losing() if is_silent[[*pair]].all()]
        for node in np.unique(graph.owner[dead]).tolist():
            twins = np.unique(graph.peer[dead[graph.owner[dead] == node]]).tolist()
            near = [node, *self._neighbours(node)]
            is_open = len(twins) > 1 and tuple(twins) not in evidence.twins.both_dead
            found += [twins] * bool(is_open and evidence.known.faults["rate"][near].max() < LOUD)
        for twins in found:
            if (self._reasons[twins] == Reason.maintenance).all():
                continue
            names = ", ".join(map(self._site.name_of, twins[:MOST_NAMED]))
            text = DEAD_TWIN.format(names)
            yield from (_lasting(twin, text) for twin in twins)

    def _of_pods(self, now: float) -> Iterator[Finding]:
        """One finding for each switch, the widest that is true. What happened during its maintenance is no news."""
        self._worked_at[self._reasons == Reason.maintenance], texts = now, dict[int, str]()
        for node, upper in self.dark_pods(now).items():
            texts[node] = DARK_POD.format(self._site.name_of(upper))
        troubled = self._evidence.pods.troubled()
        for kind, traffic in troubled:
            words = f"no ToR of its pod gets any {_name_of(kind)}: {EITHER_SIDE}"
            outages = [outage for outage in traffic.outages if outage.is_news]
            for last in outages[-1:]:
                if not self._is_answered(kind, last, now):
                    texts = dict.fromkeys(self._lasting_at(last, now), words) | texts
                if len(outages) > 1 and now - last.until < 2 * ACTIVE_S:
                    tors = [tor for tor in last.tors if outages[-2].since > self._worked_at[tor]]
                    texts = dict.fromkeys(tors, f"again and again, {words}") | texts
        for kind, traffic in troubled:
            if traffic.heavy:
                words = f"all the ToRs of its pod lose many {_name_of(kind)} on their way in: {EITHER_SIDE}"
                texts = dict.fromkeys(self._lasting_at(traffic.heavy, now), words) | texts
        yield from (_lasting(node, text) for node, text in texts.items() if self._worked_at[node] < now)

    def _is_answered(self, kind: Kind, outage: Outage, now: float) -> bool:
        """Whether packets get into the pod: a ToR still answers at its own address, or a host there late."""
        replied_at = self._evidence.baselines.late_reply_at[outage.tors].max(initial=-np.inf)
        return bool(not kind.is_large and kind.traffic == ANY and replied_at > now - SILENT_S / 2)

    def _lasting_at(self, outage: Outage, now: float) -> list[int]:
        is_lasting = outage.until - max(outage.since, outage.shown_since) > SILENT_S and now - outage.until < SILENT_S
        return [tor for tor in outage.tors if is_lasting and outage.until > self._worked_at[tor] + SILENT_S]

    def dark_pods(self, now: float) -> dict[int, int]:
        """Switches that have stopped with all their fellows, while routed probes die on their way to them; and for each
        a switch above it. They may be dead, or those above may drop all that goes down."""
        evidence, graph, found = self._evidence, self._site.graph, dict[int, int]()
        dead = evidence.links.troubled[evidence.links.table["dead_at"][evidence.links.troubled] > now - 2 * ACTIVE_S]
        for upper in np.unique(graph.owner[dead[np.isin(graph.peer[dead], evidence.lifeless)]]).tolist():
            below = np.unique(graph.peer[ports_of(graph, upper, LOWER)])
            if np.isin(below, evidence.lifeless).all() and evidence.known.faults["rate"][upper] < LOUD:
                is_unnamed = (evidence.known.faults["rate"][below] < LOUD) & np.isin(below, graph.peer[dead])
                is_lasting = evidence.mirrors.passed_at[below] < now - SILENT_S
                # Where no loopback gets and packets are sprayed, only its copies may show that a switch is alive.
                is_lasting &= evidence.can_loop[upper] | ~evidence.mirrors.is_heard(now)[below]
                found |= dict.fromkeys(below[is_unnamed & is_lasting].tolist(), upper)
        return found


def _lasting(node: int, text: str) -> Finding:
    """A finding whose evidence already spans the time that the check asks for."""
    return Finding("ambiguous_loss", node, text, since=-np.inf)


def _name_of(kind: Kind) -> str:
    return "large " * kind.is_large + "packets" + " of one class" * (kind.traffic != ANY)
