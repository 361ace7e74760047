"""Which trials are weighed first when a pass cannot weigh them all."""

from hopsight.localizer.inference.work import PASS_WORK
from hopsight.localizer.search.screen import LOUDER
from hopsight.localizer.search.trial import Stage, Trial
from hopsight.localizer.tuning import ENOUGH, LOUD, RECENT_S, SEARCH_STEP, SILENT_S, SOUGHT


def has_paged(trial: Trial) -> bool:
    """Its fault is only followed, and is loud enough that more weighing could not raise its alert's severity."""
    return trial.stage is Stage.followed and trial.fault is not None and trial.fault["rate"] > SOUGHT[LOUDER]


def is_lapsing(trial: Trial, news: float, now: float) -> bool:
    """Its loud fault seems to go on, and will explain nothing more unless it is weighed. Its neighbours would then all
    be suspects, and take all the work. In a large fleet there may be too many such to put them first."""
    is_loud = trial.fault is not None and trial.fault["rate"] > LOUD and news > trial.weighed + ENOUGH
    return bool(is_loud and now - trial.weighed_at > SILENT_S / 2 and trial.weighed_at - trial.lost_at < SILENT_S)


def claim_of(trial: Trial, news: float, is_blamed: bool, now: float) -> float:
    """To be weighed next: its wait, for what it costs. A loud fault makes suspects of all its neighbours. Its own
    weighing is the dearest and must not be put last for that; it stands out by how its losses have grown, and by
    being the rival that the others wait for. Its own last weighing may be from before it had lost much."""
    is_likely = trial.is_promising or (is_blamed and trial.fault is None)
    signs = int(trial.stage is Stage.suspect) + int(is_likely) - int(trial.is_congested)
    growth = min(max(news / (trial.weighed + ENOUGH), 1), SEARCH_STEP**2)
    waited_s = now - (trial.weighed_at if trial.cost_s else trial.staged_at - RECENT_S)
    return waited_s * growth * SEARCH_STEP**signs / min(max(trial.cost_s, PASS_WORK / ENOUGH), PASS_WORK / SEARCH_STEP)
