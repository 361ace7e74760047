"""The system's own machines fail, in waves, while faults come and go on a small fabric."""

from collections.abc import Callable, Iterator
from random import Random
from typing import Any

from hopsight_lab.checks.downtime import Outages
from hopsight_lab.checks.limits import AFTERMATH_S
from hopsight_lab.record.record import Episode
from hopsight_lab.scenario.schema import Machines, ProcessFailure
from hopsight_lab.sim.campaigns import draws, due
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.draws import log_uniform, moment
from hopsight_lab.sim.campaigns.due import DUE_S
from hopsight_lab.sim.campaigns.faults import draw_loss

MACHINES = Machines(probers=2, analyzers=3, stores=3, apis=1)
NAMES = {role: [name for name in MACHINES.names() if name.startswith(role)] for role in ("prober", "analyzer", "store")}
LEADER = "analyzer-0"  # its localizer leads whenever it can
WAVES_S, SAMPLE = 240, 53
SMALL: dict[str, Any] = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2}
SMALL["hosts_per_tor"] = (6, 16)

Wave = Iterator[ProcessFailure]


def failures(random: Random) -> Draft:
    events: list[ProcessFailure] = []
    at = 3.0
    while at < WAVES_S:
        events += random.choice(WAVES)(random, at)
        # Only a long calm lets deadlines run, and alerts resolve.
        at = max(event.at + (event.lasts or 0) for event in events) + random.choice([1, 5, 22, 22, 45])
    draft = Draft(random, round(at + 0.5), **SMALL)
    draft.machines, draft.sample = MACHINES, SAMPLE
    for event in events:
        draft.add(event)
    # One in each pod and one above them, so that each can be told from the others.
    racks = [random.choice(draft.shape.matching(f"tor-{pod}-*")) for pod in range(2)]
    for switch in (*racks, draft.pick("border", "spine")):
        _add_faults(draft, switch, events)
    _add_late_takeovers(draft, events)
    sound = [tor for tor in draft.layout.tiers["tor"] if tor not in racks]
    for span in (draft.span(5, 20) for _ in range(2)):
        draft.add(draws.draw_surge(random, random.choice(sound), span["at"], span["for"]))
    return draft


def _add_faults(draft: Draft, switch: str, failed: list[ProcessFailure]) -> None:
    """One fault comes and goes, mostly beginning with a long failure. It is due unless the system is down."""
    random, at = draft.random, draft.random.uniform(0, 10)
    episodes = [Episode(0, e, e.at, e.ends_at(draft.duration), frozenset(), nodes=_may_strike(e)) for e in failed]
    downtime, fields = (
        Outages(episodes, MACHINES),
        {"switch": switch, "rate": log_uniform(random, 0.001, 0.02), "at": 0},
    )
    while due.at_host_ports(fault := draw_loss(draft, **fields)):
        pass
    while at < draft.duration - DUE_S:
        soon = [episode for episode in episodes if at <= episode.start < at + 30]
        weights = [(episode.end - episode.start) ** 2 for episode in soon]
        start = random.choices(soon, weights)[0].start if soon else at
        at = moment(random, start - 0.5, start + 1)
        lasts = min(random.choice([moment(random, 1, 8), moment(random, 12, 70)]), round(draft.duration - at, 2))
        expect = "alert" if downtime.deadline(at, DUE_S) <= at + lasts else "either"
        if lasts > 0:
            draft.add(fault.model_copy(update={"at": at, "lasts": lasts, "expect": expect}))
        at += lasts + random.choice([moment(random, 5, 30), moment(random, 45, 70)])


def _add_late_takeovers(draft: Draft, failed: list[ProcessFailure]) -> None:
    """The leading analyzer fails when a fault is too old to be news, and another takes over with its own memory of
    it. No other analyzer is failed just then, so every fault stays due."""
    for fault in draft.faults:
        at = round(fault.ends_at(draft.duration) + draft.random.uniform(AFTERMATH_S, 70), 2)
        takeover = _failure(draft.random, LEADER, at, moment(draft.random, 4, 10))
        end = at + (takeover.lasts or 0)
        clashes = [other for other in draft.faults if other.switch == fault.switch and fault.at < other.at < end]
        analyzers = (other for other in failed if other.process.startswith(("analyzer", "all")))
        is_clear = not any(other.at < end and at < other.ends_at(draft.duration) for other in analyzers)
        if is_clear and not clashes and end < draft.duration:
            draft.add(takeover)
            failed.append(takeover)


def _may_strike(event: ProcessFailure) -> tuple[str, ...]:
    """Which store will lead is not yet known, so it counts as one more."""
    return tuple(MACHINES.names()) if event.process == "all" else (event.process,)


def _failure(random: Random, process: str, at: float, lasts: float) -> ProcessFailure:
    ways: list[dict[str, Any]] = [{"kind": "kill"}, {"kind": "pause"}, {"kind": "cut"}]
    if not process.startswith("store"):
        ways += [
            {"kind": "kill"},
            {"kind": "cut", "only": random.choice(["sent", "received"])},
            {"kind": "cut", "only": random.choice([None, "sent", "received"]), "peers": "store-*"},
            {"kind": "flaky", "rate": log_uniform(random, 0.02, 0.9)},
        ]
    return ProcessFailure.model_validate({"at": round(at, 2), "for": lasts, "process": process} | random.choice(ways))


def _anyone(random: Random) -> str:
    return random.choice([*NAMES["prober"] * 2, *NAMES["analyzer"] * 2, LEADER, *NAMES["store"], "store-leader"])


def _storm(random: Random, at: float, seconds: float = 0) -> Wave:
    """Short failures of any machine, several at once."""
    seconds, per_second = seconds or random.uniform(5, 25), random.choice([1, 2, 4])
    for _ in range(round(seconds * per_second)):
        lasts = log_uniform(random, 0.05, 10 / per_second)
        yield _failure(random, _anyone(random), at + random.uniform(0, seconds), lasts)


def _one_of_each(random: Random, at: float) -> Wave:
    """One machine of each role fails again and again, which excuses no deadline."""
    end = at + random.uniform(15, 40)
    for names in NAMES.values():
        process, start = random.choice(names), at + random.uniform(0, 2)
        while start < end:
            yield _failure(random, process, start, lasts := log_uniform(random, 0.1, 8))
            start += lasts + log_uniform(random, 0.1, 4)


def _absence(random: Random, at: float) -> Wave:
    """One or two machines are away for up to minutes. Others fail as they go, and as they come back."""
    lasts = log_uniform(random, 20, 150)
    for process in dict.fromkeys([random.choice([LEADER, _anyone(random)]), _anyone(random)]):
        yield _failure(random, process, at + random.uniform(1, 3), lasts)
    yield from _storm(random, at, 4)
    yield from _storm(random, at + lasts, 4)


def _outage(random: Random, at: float) -> Wave:
    """Every prober, every analyzer or the ledger's quorum is lost; or everything is killed."""
    lasts, roles = log_uniform(random, 3, 150), random.sample(sorted(NAMES), random.choice([1, 1, 1, 2]))
    if random.random() < 0.15:
        yield ProcessFailure(at=round(at, 2), lasts=lasts, kind="kill", process="all")
        return
    for role in roles:
        for process in random.sample(NAMES[role], 2) if role == "store" else NAMES[role]:
            yield _failure(random, process, at + random.uniform(0, 1), round(lasts + random.uniform(0, 2), 2))


def _stutter(random: Random, at: float) -> Wave:
    """An analyzer, a prober or both run only now and then, as on a machine that swaps. That excuses no deadline."""
    lasts = moment(random, 15, 40)
    for role in random.choice([["analyzer"], ["analyzer"], ["prober"], ["analyzer", "prober"]]):
        every, share = random.choice([0.3, 1, 1, 1, 2.5]), random.choice([0.5, 0.8, 0.8, 0.9])
        fields = {"process": random.choice([NAMES[role][0], *NAMES[role]]), "every": every}
        yield ProcessFailure.model_validate(
            {"at": round(at, 2), "for": lasts, "kind": "pause", "active": round(every * share, 2)} | fields
        )


def _leader_returns(random: Random, at: float) -> Wave:
    """After a calm, the leading analyzer alone is cut off for long enough to be replaced."""
    yield ProcessFailure(at=round(at + AFTERMATH_S, 2), lasts=log_uniform(random, 5, 40), kind="cut", process=LEADER)


WAVES: list[Callable[[Random, float], Wave]] = [
    *2 * [_storm, _one_of_each, _outage, _stutter],
    _absence,
    _leader_returns,
]
