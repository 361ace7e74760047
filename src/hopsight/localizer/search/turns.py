"""When each trial is weighed, and which come first when a pass cannot weigh them all."""

from hopsight.base.records import Wait
from hopsight.localizer.inference.work import PASS_WORK
from hopsight.localizer.search.screen import LOUDER
from hopsight.localizer.search.trial import Stage, Trial
from hopsight.localizer.tuning import ACTIVE_S, ENOUGH, LEAST_EVENTS, LOUD, RECENT_S, SEARCH_STEP, SILENT_S, SOUGHT

MORE_NEWS = 1.15  # chosen: a trial is weighed again once its losses have grown by this factor
URGENT_REST_S = 0.2  # derived: between two weighings of a suspect; orders change no faster
PAGE_REST_S = 0.08  # chosen: the same for one that is likely to page, which are few; two follow-up rounds
IDLE_REST_S = 0.8  # chosen: and for a lead that lacks losses and has had few more
NEAR_PROOF = 8  # derived: the promised loss is not proved by fewer losses, so until then a lead is weighed less often


def takes_turn(trial: Trial, are_many: bool, now: float) -> bool:
    """Whether this pass looks at the trial. Where faults `are_many`, most leave out one that is only followed."""
    if are_many and trial.stage is Stage.followed and now < trial.turn_at + RECENT_S:
        return False
    trial.turn_at = now
    return True


def rest_s(trial: Trial, news: float, is_short_of_cpu: bool, are_many: bool = False) -> float:
    """The least time between two of its weighings in a crowded fleet. A smaller fleet needs only a part of that. Where
    faults `are_many`, a weighing must have a chance of changing what is done."""
    if is_short_of_cpu and news < ENOUGH and _has_paged(trial):
        return ACTIVE_S / 2
    if are_many and news < (NEAR_PROOF if trial.is_promising else 2):
        return ACTIVE_S / 2
    if are_many and trial.wait is Wait.rival:
        return RECENT_S
    if trial.is_pressing and not is_short_of_cpu:
        return PAGE_REST_S
    if trial.may_page and trial.is_promising:
        seconds = PAGE_REST_S
    elif trial.stage.is_urgent and not trial.is_everyday:
        is_bystander = trial.weighed > LEAST_EVENTS and not trial.is_promising  # its losses were all given to others
        seconds = RECENT_S if is_bystander else URGENT_REST_S
    else:
        seconds = 1 + trial.is_congested / 2
    return max(seconds, IDLE_REST_S * (news < min(NEAR_PROOF, 2 * trial.weighed) and trial.is_promising))


def is_due_weighing(trial: Trial, news: float, crowding: float, now: float) -> bool:
    """Whether a trial has new losses, or is in a hurry and the probes that have got through since may settle it."""
    waited_s = now - trial.weighed_at
    if news > MORE_NEWS * trial.weighed or (news > trial.weighed and waited_s > 1):
        return True
    if trial.is_pressing and news >= NEAR_PROOF and (news > trial.weighed or trial.wait is Wait.rival):
        return waited_s > PAGE_REST_S * (1 + (trial.wait is Wait.rival))
    idle_s = IDLE_REST_S * (trial.wait in (Wait.losses, Wait.severity)) if trial.is_promising else 1
    idle_s = ACTIVE_S if trial.is_everyday else idle_s
    return bool(news and trial.stage.is_urgent and waited_s > max(crowding * idle_s, RECENT_S / 2))


def _has_paged(trial: Trial) -> bool:
    """Whether a trial's fault is only followed, and so loud that more weighing could not raise its alert's severity."""
    return trial.stage is Stage.followed and trial.fault is not None and trial.fault["rate"] > SOUGHT[LOUDER]


def is_near_page(trial: Trial, news: float) -> bool:
    """Whether its next weighing is likely to be its last: it has lacked only losses, and has had more."""
    return trial.may_page and trial.wait is not Wait.rival and news >= max(NEAR_PROOF, trial.weighed + LEAST_EVENTS / 2)


def is_lapsing(trial: Trial, news: float, now: float) -> bool:
    """Whether a loud fault seems to go on, and will explain nothing more unless it is weighed. Its neighbours would
    then all be suspects, and take all the work."""
    is_loud = trial.fault is not None and trial.fault["rate"] > LOUD and news > trial.weighed + ENOUGH
    return bool(is_loud and now - trial.weighed_at > SILENT_S / 2 and trial.weighed_at - trial.lost_at < SILENT_S)


def claim_of(trial: Trial, news: float, is_blamed: bool, now: float) -> float:
    """A trial's claim to be weighed next: its wait over its cost. A loud fault makes suspects of all its neighbours.
    Its own weighing is the dearest and must not be put last for that; it stands out by how its losses have grown, and
    by being the rival that the others wait for. Its own last weighing may be from before it had lost much."""
    is_likely = trial.is_promising or (is_blamed and trial.fault is None)
    signs = int(trial.stage is Stage.suspect) + int(is_likely) - int(trial.is_congested)
    growth = min(max(news / (trial.weighed + ENOUGH), 1), SEARCH_STEP**2)
    waited_s = now - (trial.weighed_at if trial.cost_s else trial.staged_at - RECENT_S)
    return waited_s * growth * SEARCH_STEP**signs / min(max(trial.cost_s, PASS_WORK / ENOUGH), PASS_WORK / SEARCH_STEP)
