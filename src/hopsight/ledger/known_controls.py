"""What one node remembers of the controls on probing, and which of those changes a ledger that has gone back lacks.

A change sets or clears some *settings*: the pause, or one kind of rule at one place. Each change has a rank that
outlasts restores, and of each setting the change with the highest stands. See journal/rules-outlast-a-restore.md.
"""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import get_args

import structlog
from pydantic import BaseModel

from hopsight.base.controls import Change, Controls, Place, RuleKind
from hopsight.ledger import codec
from hopsight.ledger.etcd.calls import LedgerUnavailable
from hopsight.security.files import PRIVATE, write_whole

Rank = tuple[int, int]  # the ledger's last epoch, which a restore raises, and its revision
Setting = tuple[str, str, str]  # a rule's scope, name and kind
UNRANKED: Rank = 0, 0
PAUSE: Setting = "", "", "pause"
ENDS = "resume", "lift"

log = structlog.get_logger()


class RankedChange(Change, frozen=True):
    rank: Rank = UNRANKED  # 0.2.0 writes none


class KnownControls(BaseModel, frozen=True):
    controls: Controls = Controls()
    changes: tuple[RankedChange, ...] = ()  # see `worth_keeping`; the oldest first
    last_logged: tuple[Rank, ...] = ()  # the end of the ledger's log, which leaves out repeats
    last_entry: int = 0  # a checksum of the log's last entry
    generation: int = -1  # the ledger's, when they were read
    revision: int = 0

    @classmethod
    def load(cls, file: Path) -> "KnownControls":
        try:
            return codec.decode_model(cls, file.read_bytes())
        except FileNotFoundError:
            return cls()
        except (OSError, LedgerUnavailable, ValueError) as error:
            log.warning("this node's copy of the rules on probing cannot be read", file=str(file), reason=str(error))
            return cls()

    def save(self, file: Path) -> None:
        try:
            write_whole(file, codec.encode_model(self), PRIVATE)
        except OSError as error:
            log.warning("this node cannot keep a copy of the rules on probing", file=str(file), reason=str(error))

    @property
    def highest(self) -> Rank:
        return max((change.rank for change in self.changes), default=UNRANKED)

    def may_precede(self, generation: int, revision: int) -> bool:
        """False if a ledger that has come so far may have gone back since these were read."""
        return generation == self.generation and revision >= self.revision

    def to_make_again(self, held: Sequence[RankedChange], since: Iterable[Change]) -> list[RankedChange]:
        """The known changes that outrank those `held` by the ledger, each cut down to the settings at which it does.

        What was asked for `since` the ledger went back is later than all of them, whatever its rank.
        """
        own = {(it.at, it.by): it.rank for it in self.changes}  # one that 0.2.0 wrote is ranked anew at each reading
        ranks = {setting: own.get((it.at, it.by), it.rank) for it in held for setting in _settings(it)}
        ranks |= dict.fromkeys((setting for change in since for setting in _settings(change)), self.highest)
        return [part for change in self.changes for part in _outranking(change, ranks)]


def rank_after(highest: Rank, epoch: int, revision: int) -> Rank:
    return max((epoch, revision), (highest[0], highest[1] + 1))


def worth_keeping(changes: Sequence[RankedChange], present: Controls, whole: Sequence[Rank]) -> list[RankedChange]:
    """The changes to remember for each setting: its last, its last end, and the one that it is signed by. Those of the
    ranks `whole` are kept too, for the log's sake."""
    signed = {(rule.scope, rule.name, rule.kind): rule.at for rule in present.rules}
    signed |= {PAUSE: present.paused.at} if present.paused else {}
    changed, ended, kept = set[Setting](), set[Setting](), []
    for change in reversed(changes):
        settings, later = _settings(change), ended if change.action in ENDS else changed
        needed = {setting[:2] for setting in settings if setting not in later or signed.get(setting) == change.at}
        later.update(settings)
        changed.update(settings)
        if change.rank in whole:
            kept.append(change)
        elif needed:
            places = tuple(place for place in change.places if (place.scope, place.name) in needed)
            kept.append(change.model_copy(update={"places": places}))
    return kept[::-1]


def _kinds(change: Change) -> list[str]:
    if change.action == "lift":
        return [kind for kind in get_args(RuleKind) if kind not in change.spares]
    return [change.action]


def _settings(change: Change) -> list[Setting]:
    if change.action in ("pause", "resume"):
        return [PAUSE]
    return [(place.scope, place.name, kind) for kind in _kinds(change) for place in change.places]


def _outranking(change: RankedChange, ranks: dict[Setting, Rank]) -> Iterator[RankedChange]:
    """The parts of a change that no later one has overruled. A lift may come in several parts, since at each place it
    spares the kinds of rule that were set later."""
    overruled = {setting for setting in _settings(change) if ranks.get(setting, UNRANKED) >= change.rank}
    if not (change.places or overruled):
        yield change.model_copy(update={"made_again": True})
    kinds, parts = _kinds(change), dict[tuple[str, ...], list[Place]]()
    for place in change.places:
        spared = tuple(kind for kind in kinds if (place.scope, place.name, kind) in overruled)
        if len(spared) < len(kinds):
            parts.setdefault(change.spares + spared, []).append(place)
    for spares, places in parts.items():
        yield change.model_copy(update={"places": tuple(places), "spares": spares, "made_again": True})
