"""Where a new proof goes in a switch's list of faults. It replaces only a fault that was a name for the same losses."""

from dataclasses import replace

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED, SORTS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY, changed
from hopsight.localizer.evidence.losses import EATEN, SHOWN
from hopsight.localizer.evidence.places import BY_ALL
from hopsight.localizer.inference.elsewhere import is_narrow, may_be_there
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.inference.several_links import ports_beside
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.followed import CHANGE, Followed
from hopsight.localizer.search.retest import is_at_hosts, is_met, is_out_of_use, large_missed
from hopsight.localizer.search.trial import Stage, Trial
from hopsight.localizer.tuning import ACTIVE_S, CLEAR_ODDS, PRECISE_ODDS, SILENT_S, SURE
from hopsight.topology.graph import NONE, ports_of


def put_first(evidence: Evidence, trial: Trial, proof: Proof, aim: Aim, now: float) -> Followed:
    """Makes the proved fault the one that the trial weighs."""
    new, old = proof.fault, trial.faults[0] if trial.faults else None
    is_news = old is not None and old.port != new["port"]
    if old and is_news:
        is_beside = share_on_louder_part(evidence, trial, proof, now) < 1 / 2
        is_unused = now - old.placed_at >= ACTIVE_S and is_out_of_use(evidence, old.fault, now)
        is_further = is_further_link(evidence, trial, new, now)
        is_further &= bool(trial.links) or old.is_going_on or trial.is_active(now)
        old.widens_alert |= is_beside
        if is_further or (old.fault["pattern"] != QUEUE and is_unused) or (is_beside and old.port != NONE):
            list_as_part(trial, old, now)
    same = [followed for followed in trial.faults if _is_same_fault(evidence, followed, proof, now)]
    first = same[0] if same else Followed(new, aim, proved_at=now, large_missed=large_missed(evidence, trial.node))
    trial.faults = [first, *(followed for followed in trial.faults if followed not in same)]
    if is_news or first is not old or trial.needs_proof:
        first.placed_at, first.had_company = now, False
    first.takes_small = (proof.shape.takes_small or (first.takes_small and not is_news)) and not new["sort"] & LARGE
    if evidence.site.classes > 1:
        earlier = [int(fault["traffic"]) for fault in (new, *(it.fault for it in same)) if fault["pattern"] != QUEUE]
        first.class_odds = dict.fromkeys({*earlier, *(at for it in same for at in it.class_odds)} - {ANY}, 0.0)
    first.fault, first.aim, first.proof = new, _in_lost_class(aim, proof), proof
    first.took_several_links = proof.shape.takes_several_links
    first.weigh()
    for followed in trial.faults:
        if not followed.is_apart:  # these losses may have hidden its own
            followed.spell.start_again()
            followed.clean = 0.0
    return first


def add_beside(evidence: Evidence, trial: Trial, proof: Proof, aim: Aim, now: float) -> bool:
    """Lists a loud link beside the weighed fault, if that is another, of the whole switch, and may go on. The link's
    losses fit best, so the other would leave the alert until it had been proved again."""
    new, old = proof.fault, trial.faults[0] if trial.faults else None
    if not (old and old.proof) or is_narrow(old.fault) or old.fault["pattern"] == QUEUE or trial.needs_proof:
        return False
    is_loud_link = new["port"] != NONE and new["precise"] > PRECISE_ODDS and new["rate"] > CHANGE * old.fault["rate"]
    if not is_loud_link or any(_is_same_fault(evidence, followed, proof, now) for followed in trial.faults):
        return False
    aim = _in_lost_class(aim, proof)
    link = Followed(new, aim, proof, proved_at=now, large_missed=large_missed(evidence, trial.node), widens_alert=True)
    link.takes_small, link.next_row = proof.shape.takes_small and not new["sort"] & LARGE, evidence.log.end
    link.count.unseen = probed_by(evidence.places, changed(new, traffic=link.traffic))  # its proof has their losses
    list_as_part(trial, link, now)
    trial.faults.append(link)
    return True


def _in_lost_class(aim: Aim, proof: Proof) -> Aim:
    """The aim, in a class that the fault has surely lost. An aim goes by the last loss, which may have been a stray."""
    lost = np.bincount(proof.rows["loss"]["traffic"], minlength=aim.cell // SORTS + 1)
    if lost[aim.cell // SORTS] >= min(lost.max(), 2):
        return aim
    return replace(aim, cell=SORTS * int(lost.argmax()) + aim.cell % SORTS)


def list_as_part(trial: Trial, followed: Followed, now: float) -> None:
    followed.is_part, followed.listed_at, trial.second_at = True, now, -np.inf


def turn_to_what_goes_on(trial: Trial, now: float) -> bool:
    """Once the weighed fault has stopped losing, weighs in its place one that is kept apart and has not stopped."""
    first, apart = trial.faults[0], [followed for followed in trial.faults if followed.is_apart]
    other = min(apart, key=lambda followed: followed.spell.seconds, default=None)
    if not other or first.spell.seconds < other.spell.seconds + ACTIVE_S or first.clean < 2 * CLEAR_ODDS:
        return False
    if other.is_over(now):
        return False
    if are_two_links(first.fault, other.fault) and not other.widens_alert:
        list_as_part(trial, first, now)
    if other.widens_alert:
        trial.move(Stage.proved, now)  # the alert narrows only on a proof, which needs controls
    other.weigh()
    trial.faults = [other, *(followed for followed in trial.faults if followed is not other)]
    trial.aim, trial.lost_at, trial.proof = other.aim, now - other.spell.seconds, None
    return True


def are_two_links(first: np.void, second: np.void) -> bool:
    return bool(NONE != first["port"] != second["port"] != NONE)


def is_further_link(evidence: Evidence, trial: Trial, fault: np.void, now: float) -> bool:
    """The last link of its chip or side has no sound one beside it, so any wider fault may seem to be its own."""
    if trial.fault is None or trial.aside is not None or not are_two_links(trial.fault, fault):
        return False
    graph, bad = evidence.site.graph, {*trial.links, int(trial.fault["port"]), int(fault["port"])}
    return trial.has_stood(now) or not bad.issuperset(ports_beside(graph, int(fault["port"])).tolist())


def share_on_louder_part(evidence: Evidence, trial: Trial, proof: Proof, now: float) -> float:
    """The share of a wide proof's losses that may be the weighed fault's, if that is a far louder one of a port or a
    chip, and goes on. Otherwise 1. A loud link gets few probes, so quiet loss all round it soon fits best."""
    if not trial.faults or trial.aside is not None or is_narrow(proof.fault):
        return 1.0
    old = trial.faults[0]
    has_stood = is_narrow(old.fault) and now - old.placed_at > SILENT_S and not old.had_company
    if not (has_stood and old.is_going_on and CHANGE * proof.fault["rate"] < old.fault["rate"]):
        return 1.0
    return float(may_be_there(evidence.places, old.fault, proof.rows).mean())


def _is_same_fault(evidence: Evidence, old: Followed, proof: Proof, now: float) -> bool:
    """Whether probes that follow the proved fault will also show the end of the old one. In its first seconds a fault's
    place is still being worked out."""
    new, is_unsettled = proof.fault, now - old.proved_at < ACTIVE_S
    is_same_part = NONE != old.port == new["port"] or (is_narrow(new) and old.fault["place"] == new["place"])
    if is_same_part or old.fault["pattern"] == QUEUE:
        return True
    if old.is_apart or not (is_unsettled or is_met(evidence, old, now)):
        return old.key == Followed(new, old.aim).key
    if now - old.proved_at > SILENT_S and _is_outgrown(evidence, old.fault, new):
        return False
    if _could_have_lost(evidence, old.fault, proof):
        is_narrower = old.took_several_links and is_narrow(new) and new["place"] != old.fault["place"]
        ports = ports_of(evidence.site.graph, int(new["node"]))
        may_be_its_mean = new["rate"] < CHANGE * len(ports) * old.fault["rate"]
        return bool(is_unsettled and may_be_its_mean) or not is_narrower
    holds_old = _could_have_lost(evidence, new, old.proof) if old.proof else new["slot"] == BY_ALL
    return bool(holds_old and (is_unsettled or not is_narrow(old.fault)) and CHANGE * new["rate"] > old.fault["rate"])


def _is_outgrown(evidence: Evidence, old: np.void, new: np.void) -> bool:
    """Whether the new fault holds the old one's place, and could be seen to end with no probe getting there."""
    if old["node"] >= evidence.site.fabric.first_tor and is_at_hosts(evidence.places, old):
        return not is_at_hosts(evidence.places, new)
    return is_narrow(old) and not is_narrow(new) and new["rate"] > CHANGE * old["rate"]


def _could_have_lost(evidence: Evidence, fault: np.void, proof: Proof) -> bool:
    """Whether that proof's probes met the fault, with or without their copies, and as loopbacks or not."""
    like, is_there = np.array([fault])[0], np.zeros(len(proof.rows), bool)
    like["sort"] &= ~PINNED
    for like["mode"] in (SHOWN, EATEN):
        is_there |= could_lose(evidence.places, like, proof.rows)
    return bool(is_there.mean() >= (SURE if is_narrow(fault) else 1 / 2))
