"""Trouble that is not a switch alert."""

import math
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from hopsight.jit import hot, signed
from hopsight.localizer.evidence.baseline import MUTE_SHARE
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY, unnamed_rate
from hopsight.localizer.evidence.links import State
from hopsight.localizer.evidence.losses import HOST
from hopsight.localizer.evidence.mirrors import ANY_COPY, LONE_COPY
from hopsight.localizer.evidence.places import PROBES, WAY
from hopsight.localizer.evidence.pods import Kind, Outage
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS, REPLIES
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.proof import Wait
from hopsight.localizer.search.trial import Trial
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.tuning import ACTIVE_S, ENOUGH, FEW, KNOWN_MARGIN, LOUD, QUIET_SHARE, SHUT_S, SILENT_S
from hopsight.messages import DELIVERED, SCATTERED, SLOW_HOST, UNDELIVERED, UNMARKED, WHOLE_RUN
from hopsight.records import CUT_OFF, Reason
from hopsight.topology.fabric import EGRESS_NONE
from hopsight.topology.graph import DOWN, LOWER, NONE, UPPER, ports_of

Found = Iterator[tuple[str, int, str]]  # the kind, node and text of each
OFF, NOT_ANSWERING = "off, so those ports are not tested", "reached, and not answering"
OFF_OR_SILENT = "off or not answering, which a ToR without egress copies cannot tell apart"
AMBIGUOUS = "probes are lost on its links, and its neighbours could all be the cause"
EITHER_SIDE = "all the ToRs may be at fault, or all the switches above them"


class Notices:
    def __init__(self, evidence: Evidence, trials: Trials) -> None:
        self._site, self._evidence, self._trials = evidence.site, evidence, trials
        self._at_hosts = np.zeros((self._site.nodes, 2))  # fading: marked runs lost at its hosts; probes sent to them
        # For each switch, by how many those losses exceed quiet loss: as they fade, and since they last did not.
        self._lately, self._excess = np.zeros((2, len(self._site.fabric)))
        self._leapt_at = np.full(len(self._site.fabric), -np.inf)  # when they last did so all at once
        self._faded_at, self._refused_at = -math.inf, np.full(self._site.nodes, -np.inf)
        # Fading: the loopbacks that each prober lost to each border and back, from amid their runs as no policer would.
        self._bounced = np.zeros((len(self._site.fabric.prober_names), np.count_nonzero(self._site.fabric.level == 0)))
        self._at_top = np.zeros((self._bounced.shape[1], 2))  # from and until when each border seemed to lose theirs
        self._lossy_at = np.full(self._site.nodes, -np.inf)  # when its mirror last lost most of its copies
        self._loud_at = self._lossy_at.copy()  # when it was last known to lose most of its probes
        self._unreached_at = self._lossy_at.copy()  # when no loopback could get to it
        self._cut_at = self._lossy_at.copy()  # when it was last that, or unheard
        self._alone_at = self._lossy_at.copy()  # when it last lost probes with no sound prober beside it
        self._unseen: dict[int, tuple[float, float]] = {}  # since when one with no mirror has lost probes, and until
        self._ambiguous: dict[int, tuple[float, float]] = {}  # the same, for one whose neighbours may be the cause
        self._worked_at = np.full(len(self._site.fabric), -np.inf)  # when it was last in maintenance
        self._off_at = np.full(len(self._site.graph.nic_port), -np.inf)  # when each NIC was last called off
        self.moved: dict[str, list[tuple[int, int]]] = {}  # as each analyzer last said

    def add(self, rows: np.ndarray) -> None:
        evidence, quiet = self._evidence, QUIET_SHARE * self._site.promise.loss
        _count_at_hosts(evidence.known, rows, evidence.mirrors.shares, quiet, self._at_hosts)
        _count_bounced(rows, self._bounced)

    def has_last_hop_loss(self, now: float) -> np.ndarray:
        """For each switch. When a loud fault begins above it, the replies that lack its copy are told of at once, and
        those that make up for them only at a second look. So a sudden excess must last."""
        places, seconds, self._faded_at = self._evidence.places, min(now - self._faded_at, SILENT_S), now
        self._at_hosts[:, 1] += seconds * places.rates(places.first[:-1] + WAY + DOWN, now)[..., PROBES].sum(axis=1)
        news = self._beyond_quiet() - self._lately
        self._leapt_at[(news > FEW / 2) & (self._lately < FEW / 2)] = now
        for counts in (self._at_hosts, self._evidence.mirrors.tallies[:, DELIVERED : UNDELIVERED + 1]):
            counts *= math.exp(-seconds / SILENT_S)
        self._bounced *= min(
            math.exp(-seconds / ACTIVE_S), 2 * ENOUGH / (self._bounced.sum() + 1)
        )  # or a loud loss would linger
        self._lately, if_due = self._beyond_quiet(), self._site.promise.loss * self._at_hosts[: len(news), 1]
        # With few probes the promised loss takes too few in so short a time, and a cumulative sum must tell.
        self._excess = (self._excess + news).clip(0, 2 * FEW) * (if_due < 2 * FEW) * (if_due > 1 / FEW)
        is_beyond = (self._lately > FEW) | ((self._excess > FEW - 1) & (self._lately > FEW / 2))
        return np.asarray(is_beyond & (now - self._leapt_at > SILENT_S / 2))

    def _beyond_quiet(self) -> np.ndarray:
        lost, probed = self._at_hosts[: len(self._site.fabric)].T
        return np.asarray(lost - QUIET_SHARE * self._site.promise.loss * probed)

    def of(self, reasons: np.ndarray, now: float) -> Found:
        self._loud_at[self._evidence.known.faults["rate"] > 0.5] = now
        for reason, text in (
            (Reason.maintenance, Reason.maintenance.sentence),
            (Reason.out_of_service, "all of its links are shut, and routing goes round it"),
            (Reason.last_hop_loss, Reason.last_hop_loss.sentence),
        ):
            yield from ((reason.name, node, text) for node in np.flatnonzero(reasons == reason).tolist())
        yield from self._of_refusals(now)
        yield from self._of_shut_links(now)
        yield from self._of_losses(reasons, now)
        yield from self._of_twins(now)
        yield from self._of_pods(reasons, now)
        yield from self._of_probers(now)
        yield from self._of_hosts()
        yield from self._of_silent_hosts(now)

    def _links_of(self, node: int) -> np.ndarray:
        """Its ports, but for those of hosts."""
        ports = np.array(ports_of(self._site.graph, node))
        return ports[self._site.graph.far_port[ports] != NONE]

    def _of_refusals(self, now: float) -> Found:
        """Loopbacks must be seen to reach it, since those that die above say nothing of it; and routed probes must
        pass it."""
        evidence = self._evidence
        is_mute = np.append(
            np.zeros(self._site.fabric.first_tor, bool), evidence.baselines.is_short_of_replies(MUTE_SHARE)
        )
        self._refused_at[evidence.refusing] = now
        for node in evidence.refusing:
            own = evidence.links.table[self._links_of(node)]
            is_shown = node < len(self._site.fabric) and own["shown_at"].max() > now - ACTIVE_S and not is_mute[node]
            is_shown = is_shown and evidence.mirrors.is_heard(now, node)
            fault = evidence.known.faults[node]  # one that spares only the smallest packets takes every loopback too
            if fault["rate"] > 1 - 1 / FEW and fault["port"] == NONE and own["passed_at"].max() > 0:
                continue
            if is_shown and max(own["passed_at"].max(), own["dead_at"].max() + SILENT_S) < now - SILENT_S:
                yield "decap_limited", node, "it does not end IP-in-IP, so its east-west traffic is untested"

    def _of_shut_links(self, now: float) -> Found:
        """A policer at either end would also stop loopbacks on the switch's other links."""
        evidence, graph, table, found = self._evidence, self._site.graph, self._evidence.links.table, set()
        self._unreached_at[evidence.unreachable] = now
        is_policed = now - evidence.policers.policed_at[LOOPBACKS] < 2 * ACTIVE_S
        for port in evidence.links.having(State.shut).tolist():
            node, peer, link, back = (
                int(graph.owner[port]),
                int(graph.peer[port]),
                table[port],
                table[graph.far_port[port]],
            )
            if max(node, peer) >= len(self._site.fabric) or max(link["dead_at"], back["dead_at"]) > now - 2 * ACTIVE_S:
                continue
            # The links of a switch that was dead are not all tried again in the moment of its return.
            since = max(link["died_at"], back["passed_at"], self._refused_at[node], *self._loud_at[[node, peer]])
            since = max(since, self._unreached_at[peer])
            is_lasting = link["shown_at"] > max(since + SILENT_S * (1 + is_policed[node]), now - ACTIVE_S)
            # A prober that is short of CPU sheds the tests of a link. That none has passed then shows nothing.
            is_lasting &= evidence.links.tries[port] >= 2 * FEW
            left_at, arrived_at = (
                table["passed_at"][ports].max()
                for ports in (self._links_of(node), graph.far_port[self._links_of(peer)])
            )
            if is_lasting and min(left_at, arrived_at) > since + SHUT_S:
                found.add((min(node, peer), max(node, peer)))
        for upper, lower in sorted(found):
            yield "link_shut", upper, f"its link to {self._site.name_of(lower)} is shut, and routing goes round it"

    def _of_losses(self, reasons: np.ndarray, now: float) -> Found:
        evidence, fabric, is_heard = self._evidence, self._site.fabric, self._evidence.mirrors.is_heard(now)
        is_slow = np.append(np.zeros(fabric.first_tor, bool), evidence.baselines.is_slow())
        for node, trial in self._trials.items():
            if node >= len(fabric):
                continue
            if not is_heard[node] and reasons[node] != Reason.alert_open:
                by_hosts = is_slow[node] or np.isfinite(evidence.policers.limits[REPLIES, node])
                is_lasting = not by_hosts and self._keeps_losing_unseen(trial, now)
                # One that was only read from the ledger, as after a long pause, may have ended long ago.
                if (trial.is_active(now) and trial.was_seen) or is_lasting:
                    yield "unobserved_loss", node, "probes are being lost here, but no mirror shows by which switch"
            elif self._loses_on_links(trial, now):
                since, until = self._ambiguous.get(node, (now, now))
                self._ambiguous[node] = min(since if now - until < ACTIVE_S else now, trial.promising_since), now
                if trial.wait is Wait.rival and now - trial.promising_since > SILENT_S:
                    yield "ambiguous_loss", node, AMBIGUOUS
        yield from self._of_lasting_doubts(now)

    def _loses_on_links(self, trial: Trial, now: float) -> bool:
        """Many probes, which several neighbours could have lost instead; but for the probers, if they have a notice."""
        fabric, lead = self._site.fabric, trial.lead
        if lead is None or not trial.is_doubted or trial.rival != NONE or trial.aim.side == NONE:
            return False
        if self._is_amid_overrun_policers(trial.node, now):
            return False
        is_told = fabric.level[trial.node] == 0 and now - self._alone_at[len(fabric) :].min() < ACTIVE_S
        return bool(lead["pattern"] == RANDOM and lead["events"] > ENOUGH / 2 and not is_told)

    def _is_amid_overrun_policers(self, node: int, now: float) -> bool:
        """Most of its neighbours on one side have just been cutting runs or copies, as when a loud fault makes suspects
        of them all. The single probes that then lack a copy seem lost on its links."""
        graph, ports = self._site.graph, self._links_of(node)
        is_overrun = now - self._evidence.policers.policed_at[[LOOPBACKS, COPIES]].max(axis=0) < SILENT_S
        sides = (graph.peer[np.intersect1d(ports, ports_of(graph, node, side))] for side in (UPPER, LOWER))
        return any(2 * is_overrun[peers].sum() > len(peers) for peers in sides)

    def _of_lasting_doubts(self, now: float) -> Found:
        """Where two levels fit alike, each weighing gives the losses to one or the other, and the trials of both keep
        beginning again. The loss has gone on all the while, unless it has been put on that switch or one beside it."""
        graph, faults = self._site.graph, self._evidence.known.faults
        for node, (since, until) in [*self._ambiguous.items()]:
            near = [node, *graph.peer[self._links_of(node)]]
            if now - until > ACTIVE_S or faults["rate"][near].any() or now - self._alone_at[near].max() < ACTIVE_S:
                del self._ambiguous[node]
            elif until - since > SILENT_S:
                yield "ambiguous_loss", node, AMBIGUOUS

    def _of_twins(self, now: float) -> Found:
        """Switches that share their traffic and stopped at once. Routed probes die, but too few for all to be dead. So
        each seems switched off, and none can be named."""
        evidence, graph, dead = self._evidence, self._site.graph, self._evidence.links.having(State.dead)
        ends = graph.peer[dead]
        dead = dead[(evidence.avoided_at[ends] > now - SILENT_S) & (evidence.mirrors.passed_at[ends] < now - SILENT_S)]
        found = [
            [*pair] for pair in evidence.twins.losing() if evidence.mirrors.passed_at[[*pair]].max() < now - SILENT_S
        ]
        for node in np.unique(graph.owner[dead]).tolist():
            twins = np.unique(graph.peer[dead[graph.owner[dead] == node]]).tolist()
            near = [node, *graph.peer[self._links_of(node)]]
            is_open = len(twins) > 1 and tuple(twins) not in evidence.twins.both_dead
            found += [twins] * bool(is_open and evidence.known.faults["rate"][near].max() < LOUD)
        for twins in found:
            names = ", ".join(map(self._site.name_of, twins[:FEW]))
            text = f"one of {names} seems dead and another switched off, and no copy shows which"
            yield from (("ambiguous_loss", twin, text) for twin in twins)

    def _of_pods(self, reasons: np.ndarray, now: float) -> Found:
        """One text for each switch, the widest that is true. What happened during its maintenance is no news."""
        self._worked_at[reasons == Reason.maintenance], texts = now, dict[int, str]()
        for node, upper in self.dark_pods(now).items():
            texts[node] = f"all the switches below {self._site.name_of(upper)} are dead, or nothing is sent on to them"
        troubled = self._evidence.pods.troubled()
        for kind, traffic in troubled:
            words = f"no ToR of its pod gets any {_name_of(kind)}: {EITHER_SIDE}"
            for last in traffic.outages[-1:]:
                texts = dict.fromkeys(self._lasting_at(last, now), words) | texts
                if len(traffic.outages) > 1 and now - last.until < 2 * ACTIVE_S:
                    tors = [tor for tor in last.tors if traffic.outages[-2].since > self._worked_at[tor]]
                    texts = dict.fromkeys(tors, f"again and again, {words}") | texts
        for kind, traffic in troubled:
            if traffic.heavy:
                words = f"all the ToRs of its pod lose many {_name_of(kind)} on their way in: {EITHER_SIDE}"
                texts = dict.fromkeys(self._lasting_at(traffic.heavy, now), words) | texts
        yield from (("ambiguous_loss", node, text) for node, text in texts.items() if self._worked_at[node] < now)

    def _lasting_at(self, outage: Outage, now: float) -> list[int]:
        is_lasting = outage.until - outage.since > SILENT_S and now - outage.until < SILENT_S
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
                found |= dict.fromkeys(below[is_unnamed & is_lasting].tolist(), upper)
        return found

    def _keeps_losing_unseen(self, trial: Trial, now: float) -> bool:
        """With no copies, a ToR's losses fit its hosts about as well. A weighing that gives them to those clears the
        ToR, and its trial begins again. The loss has gone on all the while."""
        if not (trial.wait is Wait.rival and trial.is_doubted and trial.rival == trial.node):
            return False
        since, until = self._unseen.get(trial.node, (now, now))
        since = min(since if now - until < SILENT_S else now, trial.promising_since)
        self._unseen[trial.node] = since, now
        return now - since > SILENT_S

    def _of_probers(self, now: float) -> Found:
        """Where the borders' mirrors are too lossy for a proof, it is enough to lose far more than the other probers
        do, by way of several borders. A prober's trial has all of them bounce the same probes."""
        has_peers = len(baselines := self._evidence.baselines.fresh(now)) == len(self._bounced) > 1
        if self._do_all_top_switches_lose(now):
            self._alone_at[
                [len(self._site.fabric) + self._site.fabric.prober_names.index(name) for name in baselines]
            ] = now
        for node, lost in enumerate(self._bounced, len(self._site.fabric)):
            excess = np.sort(lost - (FEW - 1) * (self._bounced.sum(axis=0) - lost) / max(len(self._bounced) - 1, 1))
            if (trial := self._trials.get(node)) and self._is_alone_in_losing(trial, lost, now):
                self._alone_at[node] = now
            own = baselines.get(self._site.name_of(node))
            if own and own.deaf and not len(own.racks):
                yield "prober_loss", node, CUT_OFF
            elif text := self._evidence.baselines.own_drops(self._site.name_of(node), now):
                yield "prober_loss", node, text
            elif trial and trial.fault is not None and trial.is_active(now):
                yield "prober_loss", node, f"its own NIC or machine loses about {trial.fault['rate']:.2%} of probes"
            elif has_peers and excess.sum() > 2 * FEW and excess[:-1].sum() > FEW / 2:
                yield "prober_loss", node, "its own NIC or machine loses probes"
            elif now - self._alone_at[node] < ACTIVE_S:  # its trial comes and goes, and the notice should not
                yield "prober_loss", node, "probes are lost alike on all its links, likely by its own NIC or machine"

    def _do_all_top_switches_lose(self, now: float) -> bool:
        """Much, on their links to the probers, and none of them can be told from the probers."""
        for top in range(len(self._at_top)):
            trial = self._trials.get(top)
            if (
                trial
                and trial.fault is None
                and trial.lead is not None
                and trial.lead["rate"] > LOUD
                and trial.is_doubted
                and trial.aim.side == UPPER
            ):
                since, until = self._at_top[top]
                self._at_top[top] = since if now - until < SILENT_S else now, now
        since, until = self._at_top.T
        return bool(len(since) > 1 and (until - since > SILENT_S / 2).all() and (now - until < SILENT_S / 2).all())

    def _is_alone_in_losing(self, trial: Trial, bounced: np.ndarray, now: float) -> bool:
        """With no other prober to clear the borders, its only rival is that all of them lose alike on their links to
        it. No proof can rule that out."""
        is_stuck = trial.wait is Wait.rival and trial.rival == NONE and now - trial.promising_since > SILENT_S
        is_alike = np.count_nonzero(bounced > max(FEW, bounced.max() / FEW)) > 1
        is_explained = self._evidence.known.faults["rate"][: len(bounced)].any()
        return bool(len(self._evidence.baselines.fresh(now)) == 1 and is_stuck and is_alike and not is_explained)

    def _of_hosts(self) -> Found:
        fabric, sizes = self._site.fabric, np.diff(self._site.fabric.rack_start)
        strays = np.bincount(fabric.nic_switch[[*self._moved()]] - fabric.first_tor, minlength=len(sizes)) / sizes
        for node in (fabric.first_tor + np.flatnonzero(self._evidence.baselines.is_overloaded(strays))).tolist():
            yield (
                "hosts_overloaded",
                node,
                "its hosts answer late or not at all, so loss at their ports is found slowly",
            )
        for nic, tor in self._moved().items():
            listed = fabric.names[fabric.nic_switch[nic]]
            yield "host_moved", tor, f"{fabric.nic_host[nic]} is under it, but the topology has it under {listed}"

    def _moved(self) -> dict[int, int]:
        return {nic: tor for found in self.moved.values() for nic, tor in found}

    def _of_silent_hosts(self, now: float) -> Found:
        evidence, fabric, moved, silent = (
            self._evidence,
            self._site.fabric,
            self._moved(),
            defaultdict[int, list[int]](list),
        )
        nics = evidence.baselines.silent_nics(now)
        self._lossy_at[evidence.mirrors.shares[:, 0, LONE_COPY] > 0.5] = now
        self._cut_at[(self._loud_at == now) | ~evidence.mirrors.is_heard(now)] = now
        for nic, tor in zip(nics.tolist(), fabric.nic_switch[nics].tolist(), strict=True):
            silent[moved.get(nic, tor)].append(nic)
        for tor, own in silent.items():
            delivered, undelivered = evidence.mirrors.tallies[tor, DELIVERED : UNDELIVERED + 1].tolist()
            if delivered + undelivered < len(own) or now - self._cut_at[tor] < SILENT_S:
                continue  # its hosts have had no chance to answer
            is_sure = evidence.baselines.is_past_a_stall(np.array(own))
            if fabric.egress[tor] == EGRESS_NONE:
                if is_sure.any():
                    yield "hosts_silent", tor, f"{self._hosts_of(np.array(own)[is_sure])}: {OFF_OR_SILENT}"
                continue
            # A ToR makes no egress copy for a port that is down.
            is_off = evidence.links.table["passed_at"][self._site.graph.nic_port[own]] < now - ACTIVE_S
            if is_off.any() and now - self._lossy_at[tor] < ACTIVE_S:
                continue  # nor does a mirror that is losing most of its copies
            # One that has just come on is called silent no sooner than any other, since it may only be stalled.
            is_reached = is_sure & ~is_off & (self._off_at[own] < now - 2 * SILENT_S)
            is_off &= undelivered > 2 * np.count_nonzero(is_off)
            self._off_at[np.array(own)[is_off]] = now
            for kind, which, text in (("hosts_off", is_off, OFF), ("hosts_silent", is_reached, NOT_ANSWERING)):
                if which.any():
                    yield kind, tor, f"{self._hosts_of(np.array(own)[which])}: {text}"

    def _hosts_of(self, nics: np.ndarray) -> str:
        hosts = list(dict.fromkeys(self._site.fabric.nic_host[nic] for nic in nics.tolist()))
        return ", ".join(hosts[:FEW]) + " and more" * (len(hosts) > FEW)


def _name_of(kind: Kind) -> str:
    return "large " * kind.is_large + "packets" + " of one class" * (kind.traffic != ANY)


@hot
def _count_at_hosts(known, rows, shares, quiet, at_hosts):
    """Less the replies that were lost further on, and only seem not to have left their hosts since copies are
    missing. Where known faults leave such copies too, each counts for so little that the sum is above the `quiet` rate
    only if the hosts' own share is."""
    for row in rows:
        loss, tor = row["loss"], row["path"][row["loss"]["outward_hops"]]["node"]
        if loss["nic"] >= 0 and loss["flags"] < SLOW_HOST and not loss["flags"] & UNMARKED:
            hops_back, missing = row["seen_at"] - signed(loss["outward_hops"]), shares[tor, 0, ANY_COPY]
            own = quiet / (quiet + KNOWN_MARGIN * (row["explained"] + unnamed_rate(known, row)))
            at_hosts[tor, 0] += loss["events"] * own * (row["path"][row["seen_at"]]["weights"][HOST] == 1)
            apart = loss["events"] if loss["flags"] & WHOLE_RUN else loss["probes"]  # each may lack its copies alone
            at_hosts[tor, 0] -= apart * (hops_back > 0) * min(FEW * missing ** max(hops_back, 1), 1.0)


@hot
def _count_bounced(rows, bounced):
    for row in rows:
        loss = row["loss"]
        if loss["hops"] == 1 and loss["flags"] & SCATTERED and not loss["flags"] & UNMARKED:
            bounced[loss["prober"], loss["path"][0]] += loss["events"]
