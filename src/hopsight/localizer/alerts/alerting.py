"""Keeps each switch's alert in step with its trial. Only a fresh `Proof` can fire one or change what it names."""

import math
import time

import numpy as np
import structlog

from hopsight.base.records import AlertEvent, Wait
from hopsight.localizer.alerts.events import WIDEST, Events, direction_for, without_refuted_causes
from hopsight.localizer.alerts.far_ends import far_ends_in_use
from hopsight.localizer.alerts.groups import GroupPages
from hopsight.localizer.alerts.growth import Pages
from hopsight.localizer.alerts.parts import Parts
from hopsight.localizer.alerts.writer import RESOLVED_BEFORE, AlertWriter
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.flows import NEARLY_ALL
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.inference.causes import back_amid_losses, back_with_earlier_fault
from hopsight.localizer.inference.either import Stopped
from hopsight.localizer.inference.look_alikes import had_a_mirror
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.search.experiments import RATE_CHANGE, Experiments, is_rough, least_change
from hopsight.localizer.search.retest import is_out_of_use
from hopsight.localizer.search.spells import inherit
from hopsight.localizer.search.trial import Stage, Trial
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.tuning import (
    ACTIVE_S,
    CLEAR_ODDS,
    GROSS_LOSS,
    LARGE_SHARE,
    LEAST_EVENTS,
    PRECISE_ODDS,
    RECENT_S,
    SILENT_S,
    WIDE_MARGIN,
)
from hopsight.topology.graph import NONE, ports_of, side_of

# Derived: the silence after which a switch that was alerted as lossy is called down. The census, which may be all that
# still gets through it, is told of once a round, and is dated from the round's start.
DOWN_S = 3 * RECENT_S
FRESH_S = 1.0  # chosen: an older proof changes no alert. It may open one, as when a standby takes over
PLACE_AND_DETAILS = (*WIDEST, "peer", "chip", "interface", "bundle", "peer_interfaces", "either", "arms")
SETTLING_S = 10.0  # given: the time that a page has to become precise

log = structlog.get_logger()


def _down_s(said: AlertEvent) -> float:
    """Where one class is lost, only the others' census gets through. That comes round to a rack every few rounds."""
    return ACTIVE_S if said.traffic_class else DOWN_S


class Alerting:
    def __init__(self, evidence: Evidence, trials: Trials, events: Events, writer: AlertWriter) -> None:
        self._site, self._evidence = evidence.site, evidence
        self._trials, self._events, self._writer = trials, events, writer
        self._differed: dict[int, tuple] = {}  # what each one's last proof said, if its alert says otherwise
        self._proofs: dict[int, Proof] = {}  # each one's last
        self._fired_at: dict[int, float] = {}  # of the alerts that this localizer opened
        self._pages, self._parts = Pages(events.naming.renamed), Parts(evidence, events)
        self._groups = GroupPages(evidence.site, Stopped(evidence), events, writer)
        self._kind_known: set[int] = set()  # it opened their alerts, or has itself found a black hole there
        self._were_random: set[int] = set()  # repeats have ruled out a black hole while their alerts said `loss`
        self._were_damaging: set[int] = set()  # the proofs of their first pages held damaged probes
        self._taken_back: set[int] = set()  # their alerts have gone from `blackhole` to `loss`
        self._black_holes: set[int] = set()  # by their alerts, at the last pass
        self._forwards_since: dict[int, float] = {}  # of each that is called down, while no loopback has passed it
        self._first_proved_at: dict[int, float] = {}  # of each that must be proved again before it is told
        self._experiments = Experiments(evidence)
        self._resolving: dict[int, Trial] = {}  # the trials that have ended, until their all-clears are written
        self._sought_since: dict[str, float] = {}  # the fault of each open alert, while hopsight has not been blind
        self._has_read = False  # the ledger's alerts
        self.stood: set[str] = set()  # in the last localizer's view. A loss of writes leaves no such view
        self._worked_at: dict[str, float] = {}  # when each switch was last in maintenance
        self.held: dict[int, Wait] = {}  # faults without an alert

    def alerted(self) -> list[int]:
        number = self._site.fabric.number
        return [number[name] for name in self._writer.open_switches() if name in number]

    def unnamed_far_ends(self, now: float) -> list[int]:
        """The far ends of faulty links that an alert leaves out, as for a switch with two faults. They are not healthy:
        the link's fault explains what they seem to lose, though it may be their own."""
        graph, found = self._site.graph, []
        for node, trial in self._trials.items():
            fault = trial.main_fault
            if fault is not None and trial.is_active(now) and is_on_link.py_func(graph, fault):
                said = self._writer.open(self._site.name_of(node))
                found += [int(graph.peer[fault["port"]])] * bool(said and not said.peer)
        return found

    def standing(self, now: float, is_blind: bool) -> list[str]:
        """The open alerts that may page. Any other may be from a backup, and over long ago. So it takes a proof, as for
        a new alert: losses at its place may be a full queue's, a neighbour's or its hosts'. Only a switch that is off
        needs none. One that is left out is not probed, and may well be sound."""
        fabric, reopened, found = self._site.fabric, self._writer.reopened(), []
        names = [name for name in self._writer.open_switches() if name not in reopened]
        self._sought_since = {name: now if is_blind else self._sought_since.get(name, now) for name in names}
        self.stood &= set(names)
        for name in names:
            trial = self._trials.get(fabric.number.get(name, NONE))
            if trial and (self._bears_out(trial, name) or self._is_off(trial, self._sought_since[name], now)):
                found.append(name)
        return found + sorted(self._groups.standing.intersection(names).difference(found))

    def _bears_out(self, trial: Trial, name: str) -> bool:
        said = self._writer.open(name)
        return trial.was_proved or bool(said and said.kind == "congestion" and trial.was_seen)

    def _is_off(self, trial: Trial, sought_since: float, now: float) -> bool:
        """Whether no probe has been seen to pass the switch in all the time that its alert has been looked into."""
        return bool(now - sought_since > ACTIVE_S and self._evidence.mirrors.passed_at[trial.node] < sought_since)

    def _may_be_back(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        """Whether the place of an alert that nobody stands by has lost a probe. Following it is too slow for a
        proof."""
        if said.switch in self.stood or now - self._sought_since.get(said.switch, now) < RECENT_S:
            return False
        if trial.lead is None or trial.is_congested or self._bears_out(trial, said.switch):
            return False
        return bool(trial.lead["events"] > 0.5 and now - trial.faults[0].recurred_at < SILENT_S)

    def resolve_again(self, now: float) -> None:
        """Resolves the alerts whose ends the ledger has lost. A fault that has come back gets a new one."""
        for name in self._writer.reopened():
            if not self._writer.is_writing(name):
                self.resolve(name, now, RESOLVED_BEFORE)

    def adopt(self, now: float, in_charge: bool = False) -> None:
        """Takes on the alerts that others wrote, and the work that is planned."""
        self._trials.in_maintenance = self._writer.maintenance
        reopened = self._writer.reopened()
        for node in self.alerted():
            event, trial = self._writer.open(self._site.name_of(node)), self._trials.get(node)
            if event and event.switch in reopened:
                # If its fault is back, another localizer may have paged for that. But a fault that has had an alert of
                # its own gets one again, without this one's wording and acknowledgement.
                is_back = trial and trial.is_active(now) and self._bears_out(trial, event.switch)
                if is_back and not (in_charge and self._writer.had_fired_again(event.switch)):
                    self._writer.keep_open(event.switch)
            elif event and not event.is_of_group and not (trial and trial.faults):
                first = self._events.to_follow(node, event, now)
                trial = Trial(node, Stage.followed, first.aim, now, faults=[first], lost_at=now)
                self._trials.count_afresh(trial, now)
            elif event and not event.is_of_group and trial and not self._has_read:
                self._parts.adopt(trial, event, now, is_new=True)
        self._has_read |= self._writer.is_fresh(now)

    def write(self, now: float, is_owner: bool) -> None:
        self._worked_at |= dict.fromkeys(self._writer.maintenance, now)
        for nodes in (self._black_holes, self._were_random, self._were_damaging, self._taken_back):
            nodes.intersection_update(self._trials)
        for name, note in self._groups.write(now, is_owner).items():
            self.resolve(name, now, note)
        due = [it for it in self._trials.values() if it.fault is not None and self._has_turn(it, now)]
        for node, trial in self._trials.in_turn(due, now):
            name, in_charge = self._site.name_of(node), is_owner and self._site.scope.owned[node]
            if self._writer.is_writing(name):
                continue
            said = self._own_alert(name)
            if said:
                self._pages.note(self._writer.latest[name], now)
                self._pages.lapsed_at |= {name: now} if trial.needs_proof else {}
            else:
                self._pages.note_closed(name)
            self._parts.adopt(trial, said, now)
            self._resume_if_unwritten(trial, said, now)
            said = said and self._parts.followed(trial, said)
            trial.is_corrupting = bool(said and said.kind == "corruption")
            self._follow_kind(node, said, now)
            self._heed_far_end(trial)
            if in_charge and said and self._tell_without_proof(trial, said, now):
                continue
            if self.held.get(node) is Wait.maintenance and not self._is_worked_on(self._proofs[node]):
                del self.held[node]
                trial.move(Stage.proved, now)  # the few probes that follow it would take many seconds to prove it again
            self._retry_after_gap(trial, now)
            if (
                not said
                and now - trial.lost_at > ACTIVE_S
                and (trial.faults[0].clean > CLEAR_ODDS or now - trial.lost_at > 2 * ACTIVE_S)
            ):
                self._trials.end(node)
                self.held.pop(node, None)
            elif in_charge and said and not said.parts and self._is_explained_by_far_end(node, said):
                if self.resolve(name, now, f"its losses are {said.peer}'s, which loses on its other links too"):
                    self._trials.end(node)
                    self.held.pop(node, None)
            elif (
                in_charge
                and trial.proof
                and now - trial.proof.at < (FRESH_S if said else ACTIVE_S)
                and node < len(self._site.fabric)
            ):
                self._tell(trial, trial.proof, said, now)
            elif (
                in_charge
                and not said
                and node not in self.held
                and node < len(self._site.fabric)
                and trial.is_active(now)
            ):
                trial.move(Stage.proved, now)  # its proof went stale unwritten, and following might give no other
            elif (
                in_charge
                and said
                and trial.stage is Stage.followed
                and (
                    self._may_be_due_a_page(trial, said, now)
                    or self._seems_overstated(trial, said, now)
                    or self._may_be_back(trial, said, now)
                )
            ):
                trial.move(Stage.proved, now)
            elif (
                in_charge
                and said
                and trial.is_over(now)
                and self.resolve(name, now, self._events.why_unproved(node, said))
            ):
                self._resolving[node] = trial
                self._trials.end(node)
                self.held.pop(node, None)
            elif (
                in_charge
                and said
                and said.kind in ("loss", "blackhole")
                and trial.is_active(now)
                and node in self._proofs
            ):
                self._tell_kind(trial, said, now)
        for node in self._proofs.keys() - self._trials.keys():  # or its next alert would list these probes
            del self._proofs[node]
            self._pages.forget(self._site.name_of(node))
            self._kind_known.discard(node)
            for table in (self._fired_at, self._experiments, self._first_proved_at, self._forwards_since, self.held):
                table.pop(node, None)

    def _has_turn(self, trial: Trial, now: float) -> bool:
        has_news = trial.proof is not None and now - trial.proof.at < FRESH_S
        return not self._trials.are_many or trial.turn_at == now or has_news

    def _tell_without_proof(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        """Writes the first update that is due, of those that need no new proof."""
        return (
            self._tell_mended_link(trial, said, now)
            or self._store_faults(trial, now)
            or self._tell_further_link(trial, said, now)
            or self._tell_measured(trial, said, now)
            or self._tell_return(trial, said, now)
        )

    def _retry_after_gap(self, trial: Trial, now: float) -> None:
        """Seeks a new proof once a switch's mirror is back. The last may have fallen in the second for which a failed
        analyzer left that dark, and nothing else is sure to bring the controls for another."""
        is_held = self.held.get(trial.node) is Wait.mirror
        if is_held and had_a_mirror(self._evidence, trial.node, False, now):
            del self.held[trial.node]
            trial.move(Stage.proved, now)
            self._trials.count_afresh(trial, now)

    def _resume_if_unwritten(self, trial: Trial, said: AlertEvent | None, now: float) -> None:
        """Gives an adopted alert its clean spell back, so that it needs only new odds. The ledger may have refused its
        all-clear, as in the moment of a takeover or after an acknowledgement."""
        ended = self._resolving.pop(trial.node, None)
        if ended and said and not trial.was_seen and now - ended.spell.probed_at < ACTIVE_S:
            inherit(trial, ended.spell.seconds, ended.spell.gaps, now)

    def _own_alert(self, name: str) -> AlertEvent | None:
        said = self._writer.open(name)
        return None if said and said.is_of_group else said

    def _follow_kind(self, node: int, said: AlertEvent | None, now: float) -> None:
        """Tracks whether a fault is a black hole, also at a standby, which would else bring back one that is over."""
        if said and said.kind == "loss" and self._evidence.flows.is_surely_random(node):
            self._were_random.add(node)
        if said and said.kind == "blackhole":
            self._black_holes.add(node)
        elif node in self._black_holes:
            self._black_holes.remove(node)
            if said and said.kind == "loss":
                self._evidence.flows.forget_black_hole(node, now)
                self._taken_back.add(node)

    def _heed_far_end(self, trial: Trial) -> None:
        """Keeps a link's clean spell no longer than its alerted far end's. Both ends may have proved the link, and the
        end that has no alert then explains the other's losses away."""
        graph, fault = self._site.graph, trial.fault
        if fault is not None and is_on_link.py_func(graph, fault):
            far = self._trials.get(peer := int(graph.peer[fault["port"]]))
            if (
                far
                and far.fault is not None
                and far.fault["port"] == graph.far_port[fault["port"]]
                and peer in self.held
            ):
                trial.faults[0].spell.seconds = min(trial.faults[0].spell.seconds, far.faults[0].spell.seconds)

    def _is_explained_by_far_end(self, node: int, said: AlertEvent) -> bool:
        """Whether a link's alert was the first sign of a fault of its far end, and named from the sound end. A link
        that was alerted well before its far end has a fault of its own."""
        peer = self._site.fabric.number.get(said.peer or "", NONE)
        if not abs(self._fired_at.get(peer, math.inf) - self._fired_at.get(node, -math.inf)) < ACTIVE_S:
            return False
        theirs, fault = self._writer.open(self._site.name_of(peer)), self._evidence.known.faults[peer]
        proof = self._proofs[node]
        if (
            not theirs
            or theirs.peer
            or theirs.kind == "congestion"
            or theirs.severity not in ("critical", said.severity)
        ):
            return False
        lost = could_lose(self._evidence.places, fault, proof.rows)
        return bool(fault["port"] == NONE and fault["rate"] > proof.fault["rate"] / WIDE_MARGIN and lost.mean() > 0.5)

    def _may_be_due_a_page(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        """Whether a warning may be due a page: its rise went unwritten, another localizer had not got so far, or its
        last proof leans that way. The few probes that follow a fault are too slow to prove that."""
        assert trial.fault is not None
        is_loud = trial.fault["pattern"] != QUEUE and trial.fault["rate"] > self._site.alerting.critical / 2
        is_loud |= trial.node in self._proofs and self._proofs[trial.node].critical_odds > 0
        return bool(said.severity == "warning" and is_loud and trial.is_active(now))

    def _seems_overstated(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        """Whether the fault goes on but loses far less than the alert says. Following it is too slow to prove that."""
        is_new = now - self._fired_at.get(trial.node, -math.inf) < SETTLING_S
        if not (is_new and said.loss and said.kind == "loss" and is_rough(said)):
            return False
        lost, probed = self._trials.following.tally_of(trial) - trial.tally_before
        return bool(lost > 0.5 and said.loss.estimate * probed > max(RATE_CHANGE * lost, 2 * LEAST_EVENTS))

    def _tell_measured(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        """What the experiment has shown since the page, if the alert's part is still the fault that is followed. A
        warning that may be about to page is not said again first."""
        fault = trial.fault
        if fault is None or trial.node not in self._proofs or not trial.is_active(now) or trial.needs_proof:
            return False
        if trial.aside is not None or self._events.port_of(trial.node, said) != fault["port"]:
            return False
        if (said.kind == "congestion") != (fault["pattern"] == QUEUE) or said.kind == "down" or not said.share_lost:
            return False
        news = self._experiments.news(trial, fault, said, said.page, now, self._trials.are_many)
        if not news or self._may_be_due_a_page(trial, said, now):
            return False
        if (
            said.severity == "warning"
            and said.kind != "congestion"
            and news["loss"].high > self._site.alerting.critical
        ):
            return False
        return self._amend(trial, said, news | {"direction": direction_for(said.kind, news["direction"])}, now)

    def _tell_return(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        """Says that a dead switch is back, while its alert stays open: for losses that no proof can put on it, or for a
        fault that it had before it died."""
        evidence, node, fault = self._evidence, trial.node, trial.faults[0].fault
        if said.kind != "down" or evidence.mirrors.passed_at[node] < max(trial.lost_at + ACTIVE_S, now - SILENT_S):
            return False
        if evidence.may_eat_runs(node, going_up=True):
            either = back_amid_losses(self._site, node, evidence.gaps.twins_of(node))
        elif not said.claims_loss and fault["rate"] < GROSS_LOSS and fault["pattern"] != OUTAGE:
            either = back_with_earlier_fault(self._site, node)
        else:
            return False
        return self._restate(trial, said, {"kind": "loss", "loss": None, "arms": [], "either": either}, now)

    def _tell_mended_link(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        """Drops a mended link from the alert while another fault goes on. If all end, they resolve together."""
        goes_on = (
            trial.is_active(now) and trial.faults[0].spell.seconds < 2 * ACTIVE_S
        )  # one stray loss does not end a clean spell
        goes_on = goes_on or (trial.fault is not None and is_out_of_use(self._evidence, trial.fault, now))
        if not (said.parts and goes_on and self._parts.has_mended(trial, said, now)):
            return False
        return self._parts.is_weighed(trial, said) and self._restate(trial, said, {}, now)

    def _tell_further_link(self, trial: Trial, said: AlertEvent, now: float) -> bool:
        is_due = trial.links and trial.node in self._proofs and self._parts.has_link_to_list(trial, said, now)
        return bool(is_due and self._restate(trial, said, {}, now))

    def _store_faults(self, trial: Trial, now: float) -> bool:
        """Writes what pages nobody: a further fault that changes no part, which the next localizer must know of, or
        that the switch has loss beside its parts."""
        if not (said := self._writer.open(self._site.name_of(trial.node))):
            return False
        change = self._parts.to_store(trial, now) if self._parts.is_unstored(trial, now) else {}
        if self._parts.has_unlocated_loss(trial, said, now) != said.has_unlocated_loss:
            change["has_unlocated_loss"] = not said.has_unlocated_loss
        told = {"state": "updated", "at": time.time(), "by": None, "note": None, "grew": None}
        return bool(change) and self._writer.write(said.model_copy(update=told | change), now)

    def _amend(self, trial: Trial, said: AlertEvent, change: dict, now: float) -> bool:
        """Corrects an alert without a new proof. With several parts, the last proof must be of that part."""
        if trial.links and self._events.port_of(trial.node, said) != self._proofs[trial.node].fault["port"]:
            return False
        latest = self._events.of(self._proofs[trial.node], trial.fault_aim or trial.aim, now)
        if latest.congestion_ruled_out and said.kind == "loss":
            change = change | {"congestion_ruled_out": True, "ruled_out": latest.ruled_out}
        return self._restate(trial, said, change | {"evidence": latest.evidence}, now)

    def _restate(self, trial: Trial, said: AlertEvent, change: dict, now: float) -> bool:
        told = {"state": "updated", "at": time.time(), "by": None, "note": None}
        return self._write(trial, said.model_copy(update=told | change), now)

    def _write(self, trial: Trial, event: AlertEvent, now: float, is_belied: bool = False) -> bool:
        """Appends a claim. One that grows pages as a new alert does, so planned work holds it back likewise."""
        said = self._writer.open(event.switch)
        event = self._parts.joined(trial, without_refuted_causes(event), said, now)
        event.has_unlocated_loss = bool(said and said.has_unlocated_loss and event.is_narrow)
        proof = self._proofs.get(trial.node)
        was_lost = trial.node in self._were_damaging or bool(proof and not proof.delivers_damage)
        rate = self._events.findings(proof, now).rate if proof and said and not event.parts else None
        paged_for = rate.share_before(self._pages.paged_at(event.switch) + RECENT_S) if rate else 0.0
        event = self._pages.numbered(event, said, now, is_belied, trial.node in self._were_random, was_lost, paged_for)
        self._were_damaging.update([trial.node] * bool(proof and proof.has_damage and not said))
        is_held = event.grew and self._waits_for_work(trial, self._proofs[trial.node], now)
        if self._writer.open(event.switch):
            event.state = "updated"  # also a first proof, if it takes the place of a group's page
        return not is_held and self._writer.write(event, now)

    def _waits_for_work(self, trial: Trial, proof: Proof, now: float) -> bool:
        """Whether a page must wait for maintenance to end, and then for a proof from later losses."""
        if self._is_worked_on(proof):
            self.held[trial.node] = Wait.maintenance
        elif self._is_left_from_work(proof):
            trial.move(Stage.proved, now)
        else:
            return False
        trial.proof = None
        return True

    def _tell_kind(self, trial: Trial, said: AlertEvent, now: float) -> None:
        """Corrects an alert's kind once repeats or silence show it. But an update says its severity anew, so a warning
        that may be about to page keeps its kind until that is settled. What is lost after a long clean spell may be a
        neighbour's, and says nothing of the kind until it has been proved."""
        if trial.needs_proof or self._may_be_due_a_page(trial, said, now):
            return
        rest_s = SILENT_S if self._trials.are_many else self._trials.budget.crowding * RECENT_S
        if now < trial.kind_checked_at + rest_s:  # dozens of alerts may be open
            return
        trial.kind_checked_at = now
        kind = self._events.kind(self._proofs[trial.node], trial.lost_at - _down_s(said), now)
        if kind == "blackhole" and now - self._proofs[trial.node].at > 3 * ACTIVE_S:
            return  # its fault may have ended since, and the flows that die now be a neighbour's
        if kind != said.kind and (
            kind in ("blackhole", "down") or self._evidence.flows.has_stopped_killing(trial.node)
        ):
            self._kind_known.add(trial.node)
            change: dict = {"kind": kind, "direction": direction_for(kind, said.direction)}
            latest = self._events.of(self._proofs[trial.node], trial.fault_aim or trial.aim, now)
            if kind == "down" and (said.peer or said.chip is not None):  # or it would page again as it widened
                change = latest.part_fields() | {"kind": kind, "chip": None}
            elif latest.loss and said.loss and latest.peer == said.peer and latest.loss.low > said.loss.estimate:
                change["loss"] = latest.loss  # which shows whether this is a further fault
            change |= {"either": latest.either} if kind == "down" else {}
            self._amend(trial, said, change, now)

    def resolve(self, name: str, now: float, note: str | None = None) -> bool:
        return self._writer.resolve(name, now, note)

    def _ends_of(self, proof: Proof) -> list[list[str]]:
        """Each set of switches whose work, together, could explain it. Work on a switch may spoil all its links."""
        node, port = int(proof.fault["node"]), int(proof.fault["port"])
        far_ends = far_ends_in_use(self._evidence, proof) if port == NONE else [self._site.graph.peer[port]]
        return [[*map(self._site.name_of, ends)] for ends in ([node], far_ends) if ends]

    def _is_worked_on(self, proof: Proof) -> bool:
        return any(all(map(self._writer.in_maintenance, ends)) for ends in self._ends_of(proof))

    def _is_left_from_work(self, proof: Proof) -> bool:
        """Whether the proof's losses may all be from before maintenance ended. They are dated to within a round."""
        worked_at = max(min(self._worked_at.get(end, -math.inf) for end in ends) for ends in self._ends_of(proof))
        return proof.sent_by < worked_at + RECENT_S

    def _is_last_link(self, proof: Proof) -> bool:
        """Whether every other link on its side is shut or dead, so that its loss looks like the whole switch's."""
        graph, port, states = self._site.graph, int(proof.fault["port"]), self._evidence.links.table["state"]
        others = [at for at in ports_of(graph, graph.owner[port], side_of(graph, port)) if at != port]
        is_stopped = np.maximum(states[others], states[graph.far_port[others]]) >= State.blocked
        known = self._evidence.known
        proved = np.append(known.others[graph.owner[port]], known.faults[graph.owner[port]])
        is_dead = np.isin(others, proved["port"][proved["rate"] > 1 / 2])
        return bool((is_dead | (is_stopped & self._evidence.can_loop_at(proof.fault))).all())

    def _is_on_settled_chip(self, port: int, said: AlertEvent, now: float) -> bool:
        """Whether the port is on a chip that the alert has long named. A chip is followed by way of one of its links,
        which then fits the losses as well, and a localizer that took the alert over has seen no others."""
        graph = self._site.graph
        is_settled = now - self._fired_at.get(int(graph.owner[port]), -math.inf) > SETTLING_S
        return bool(is_settled and said.chip == graph.chip[port])

    def _is_named_from_far_end(self, event: AlertEvent) -> bool:
        """Whether the link's far end already has its alert. That will do unless this would page and that does not."""
        theirs = self._writer.open(event.peer) if event.peer else None
        if theirs is None:
            return False
        parts = [self._events.naming.renamed(theirs.switch, part) for part in theirs.all_parts]
        return theirs.model_copy(update={"parts": parts}).names_link_of(event)

    def _may_be_far_ends(self, event: AlertEvent, now: float) -> bool:
        """Whether the far end is paged as a whole for about as much. One narrower proof there, as chance gives now and
        then, stops it explaining this link's losses; but its alert changes only when two agree."""
        alert = self._own_alert(event.peer or "")
        theirs = max(alert.all_parts, key=lambda part: part.width) if alert else None
        trial = self._trials.get(self._site.fabric.number.get(event.peer or "", NONE))
        if not (theirs and trial and trial.is_active(now)) or theirs.width < 2 or theirs.kind == "congestion":
            return False
        if trial.node in self._evidence.faulty_at_hosts:
            return False
        return theirs.severity in ("critical", event.severity) and WIDE_MARGIN * theirs.share_lost > event.share_lost

    def _led_to_the_dead(self, peer: str, proof: Proof) -> bool:
        """Whether the link's far end was down at the time, and would have lost the same probes. All that puts them on
        this end is that a few of its copies are missing."""
        theirs, trial = self._writer.open(peer), self._trials.get(self._site.fabric.number.get(peer, NONE))
        return bool(theirs and theirs.kind == "down" and trial and proof.lost_at < trial.lost_at + SILENT_S)

    def _still_forwards(self, node: int, proof: Proof) -> bool:
        """Whether routed probes keep passing the switch amid its losses, as when it drops only what goes down. If it
        flapped, loopbacks would pass it too."""
        evidence = self._evidence
        looped_at = evidence.links.table["passed_at"][ports_of(self._site.graph, node)].max()
        if self._forwards_since.get(node, -math.inf) < looped_at + DOWN_S:
            self._forwards_since[node] = evidence.mirrors.passed_at[node]
            return False
        until = min(evidence.mirrors.passed_at[node], proof.lost_at)
        used_to_loop = looped_at > self._fired_at.get(node, -math.inf) - ACTIVE_S
        return bool(used_to_loop and until > self._forwards_since[node] + DOWN_S)

    def _has_too_few_repeats(self, node: int, now: float) -> bool:
        """Whether too few lost flows have been sent again to take back a `blackhole`. Another localizer's `blackhole`
        stands until this one has had lost flows sent again for itself. The first that survive may all have been lost by
        other faults, which it has not yet proved. One that has been taken back before stands until it is ruled out, or
        repeats that are near the bar would change it twice a second."""
        flows = self._evidence.flows
        if node in self._taken_back and not (flows.rules_out_black_hole(node) or flows.has_stopped_killing(node)):
            return True
        if node not in self._fired_at and flows.needs_repeats(node, now):
            return True
        return node not in self._kind_known and not flows.rules_out_black_hole(node)

    def _is_shown_again(self, trial: Trial, proof: Proof, now: float) -> bool:
        """Whether probes that were sent after the first proof have shown the fault again. A count that began before a
        fault, or spans its pauses, makes the losses seem to cluster as a full queue's do."""
        if trial.node not in self._first_proved_at:
            self._first_proved_at[trial.node] = now
            self._trials.count_afresh(trial, now)
        elif proof.sent_by > self._first_proved_at[trial.node]:
            return True
        trial.proof = None
        trial.move(Stage.proved, now)
        return False

    def _tell(self, trial: Trial, proof: Proof, said: AlertEvent | None, now: float) -> None:
        """Fires or updates an alert. Except to make it critical, a proof changes one only if the last one agrees."""
        if self._events.shows_only_refusal(proof, now):
            trial.proof = None
            return
        node, self._proofs[trial.node] = trial.node, proof
        is_further = bool(said and self._parts.is_untold(trial, said))
        said = None if is_further else said  # another link is told as a new fault is
        was_down = bool(said and said.kind == "down" and not self._still_forwards(node, proof))
        event = self._events.of(proof, trial.fault_aim or trial.aim, now, _down_s(said) if said and not was_down else 0)
        event.state = "updated" if is_further else event.state
        if said and said.chip is not None and said.chip == self._events.chip_of(proof):
            event.chip = said.chip
        findings = self._events.findings(proof, now)
        # Without loopbacks no other link can be shown to be spared, and the alert lists the switch as a second cause.
        is_narrowing = bool(said and not said.peer and said.kind != "congestion" and event.may_be_whole_switch)
        is_narrowing &= self._evidence.can_loop_at(proof.fault) or not findings.has_other_ports
        is_belied = bool(said and not (is_narrowing or trial.may_have_two_faults(now)) and findings.belies(said))
        if trial.aside is not None or (is_further and event.may_be_whole_switch and self._is_last_link(proof)):
            event = self._events.of_whole_switch(event, node)
        elif said and is_narrowing:  # no other link has been spared, so the alert keeps its place
            event = event.model_copy(update={name: getattr(said, name) for name in PLACE_AND_DETAILS})
            if findings.of["link"].is_open and findings.has_other_ports:
                trial.move(Stage.proved, now)
        elif said and said.place == event.place and event.arms:
            either = said.either if event.may_be_whole_switch and not said.may_be_whole_switch else event.either
            fields = self._experiments.fields(node, findings, said, said.page)
            event = event.model_copy(update=fields | {"either": either})
            event.direction = direction_for(event.kind, event.direction)  # type: ignore[assignment]
        is_call = not said or (said.severity, event.severity) == ("warning", "critical")  # for a person
        is_covered = proof.is_covered or bool(said and event.kind == "down")  # its alert shows that its mirror worked
        if not is_covered:
            self.held[node], trial.proof = Wait.mirror, None
            return
        if is_call and self._waits_for_work(trial, proof, now):
            return
        if not said and event.peer and self._writer.is_writing(event.peer):
            return  # that may be the alert for this link
        if not said and event.peer and self._may_be_far_ends(event, now):
            self.held[node], trial.proof = Wait.far_end, None
            return
        if not said and event.peer and (self._is_named_from_far_end(event) or self._led_to_the_dead(event.peer, proof)):
            far_end = self._trials.get(self._site.fabric.number[event.peer])
            for followed in far_end.faults if far_end else ():
                if followed.port in (NONE, self._site.graph.far_port[proof.fault["port"]]):
                    followed.note_going_on()  # its own probes may no longer show the fault
            self.held[node], trial.proof = Wait.far_end, None
            return
        self.held.pop(node, None)
        is_early = not (said or is_further) and now - trial.promising_since < ACTIVE_S / 2
        if is_early and findings.may_be_wider:
            trial.proof = None  # or it would page again as it widened
            trial.move(Stage.proved, now)
            return
        if not said and event.kind == "congestion" and not self._is_shown_again(trial, proof, now):
            return
        if said and not (is_call or said.peer or said.chip is not None) and trial.may_have_two_faults(now):
            trial.proof = None  # to narrow the alert would leave one out
            return
        if was_down and (proof.fault["mode"], proof.fault["port"], proof.fault["pattern"]) == (EATEN, NONE, OUTAGE):
            event.kind = "down"  # it has passed probes since only because it flaps
        if said and (said.kind, event.kind) == ("corruption", "loss") and proof.has_damage:
            event.kind = said.kind  # a probe that is damaged after its last copy is only seen to be lost
        most = event.loss.high if event.loss and event.share_lost > LARGE_SHARE else event.share_lost
        takes_nearly_all = max(proof.fault["rate"], most, said.share_lost if said else 0) >= NEARLY_ALL
        if said and (said.kind, event.kind) == ("blackhole", "loss") and takes_nearly_all:
            event.kind = said.kind  # both are true, and which is found depends on the order in which news comes
        if event.kind == "blackhole" or not said:
            self._kind_known.add(node)
        elif said.kind == "blackhole" and event.kind == "loss" and self._has_too_few_repeats(node, now):
            event.kind, event.direction = said.kind, direction_for(said.kind, event.direction)  # type: ignore[assignment]
        if said and said.loss and event.loss:
            is_fault, ratio = event.kind != "congestion", event.loss.estimate / said.loss.estimate
            is_rise = is_fault and (
                said.kind == "congestion" or (said.severity, event.severity) == ("warning", "critical")
            )
            if not is_rise and {said.kind, event.kind} == {"loss", "blackhole"}:
                event.kind = said.kind if self._may_be_due_a_page(trial, said, now) else event.kind  # see `_tell_kind`
            event.state, event.severity = "updated", "critical" if said.severity == "critical" else event.severity
            says: tuple = event.kind, event.peer, event.chip, ratio > least_change(event.loss)
            is_news = says != (said.kind, said.peer, said.chip, 0) and (is_fault or said.kind == "congestion")
            if said.peer is None and event.peer and (event.kind, says[-1]) == (said.kind, 0):
                is_news = not self._is_on_settled_chip(int(proof.fault["port"]), said, now)
            is_too_narrow = trial.aside is not None and any(getattr(said, name) != it for name, it in WIDEST.items())
            is_same = not is_news and says == (said.kind, said.peer, said.chip, 0)
            if is_same and (is_too_narrow or is_belied):
                is_news, says = True, (*says, "belied")
            if is_same and not is_news and (event.either and event.either.seen) != (said.either and said.either.seen):
                is_news, says = True, (*says, "causes")
            # A link gives way to its chip only on the odds that it takes to name a chip.
            least_odds = PRECISE_ODDS * (1 + bool(said.peer and self._events.chip_of(proof) is not None))
            is_shown = (event.peer, event.chip) == (said.peer, said.chip) or proof.fault["precise"] > least_odds
            is_shown |= trial.aside is not None
            is_second = trial.aside is not None and said.width < 2 and proof.is_critical  # told as a new fault is
            if not (is_rise or is_second) and not (is_news and is_shown and self._differed.get(node) == says):
                self._differed[node], trial.proof = says, None
                trial.move(Stage.proved if is_news else trial.stage, now)
                return
        if self._write(trial, event, now, is_belied):
            self._fired_at[node] = self._fired_at.get(node, -math.inf) if said else now
            self._differed[node] = ()  # the proof is kept, since an acknowledgement may get there first
            log.info(event.state, switch=event.switch, kind=event.kind, severity=event.severity, peer=event.peer)
