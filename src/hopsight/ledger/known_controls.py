"""What one node remembers of the controls on probing, and which of those changes a ledger that has gone back lacks.

See journal/rules-outlast-a-restore.md.
"""

from collections.abc import Sequence
from pathlib import Path

import structlog
from pydantic import BaseModel

from hopsight.base.controls import Change, Controls, Place, Signed
from hopsight.ledger import codec
from hopsight.ledger.etcd.calls import LedgerUnavailable
from hopsight.security.files import PRIVATE, write_whole

log = structlog.get_logger()


class KnownControls(BaseModel, frozen=True):
    controls: Controls = Controls()
    last_changes: tuple[Change, ...] = ()  # that led to them, the oldest first
    earlier_ends: tuple[Change, ...] = ()  # see `last_ends`; of the changes before those
    generations: tuple[int, ...] = ()  # all that the ledger had begun when they were read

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

    def to_make_again(self, present: Controls, logged: Sequence[Change], since: Sequence[Change]) -> list[Change]:
        """The known changes that the ledger has not `logged`, oldest first, less what later ones overrule.

        `since` has all that was asked for after the ledger went back.
        """
        ruled = {rule.place for rule in present.rules}
        ends = (end for end in self.earlier_ends if (ruled.intersection(end.places) if end.places else present.paused))
        known, again = [*ends, *self._changes()], list[Change]()
        own, kept = set(map(_identity, known)), set(map(_identity, logged))
        rivals = [change for change in since if _identity(change) not in own]
        for change in reversed(known):
            if _identity(change) in kept:
                rivals.append(change.model_copy(update={"made_again": False}))  # it is known to be the later one
                continue
            if left := _not_overruled(change, rivals):
                again.append(left.model_copy(update={"made_again": True}))
            if change.action == "lift" and (skipped := set(change.places).difference(left.places if left else ())):
                # Where a lift is not made again, neither are the rules that it ended.
                rivals.append(change.model_copy(update={"places": tuple(skipped), "made_again": False}))
        return again[::-1]

    def _changes(self) -> list[Change]:
        """The last ones, and before them one for each older pause or set of rules that still stands."""
        places, paused = dict[Change, list[Place]](), self.controls.paused
        if paused:
            places[Change(action="pause", **dict(paused))] = []
        for rule in self.controls.rules:
            asked = Change(action=rule.kind, limit=rule.limit, **rule.model_dump(include=set(Signed.model_fields)))
            places.setdefault(asked, []).append(rule.place)
        last = set(map(_identity, self.last_changes))
        earlier = (asked.model_copy(update={"places": tuple(own)}) for asked, own in places.items())
        return [*(change for change in earlier if _identity(change) not in last), *self.last_changes]


def last_ends(changes: Sequence[Change]) -> tuple[Change, ...]:
    """The last `resume`, and each place's last `lift`. A backup of any age may hold what they ended."""
    ends, lifted = [change for change in changes if change.action == "resume"][-1:], set[Place]()
    for lift in (change for change in reversed(changes) if change.action == "lift"):
        if places := tuple(place for place in lift.places if place not in lifted):
            ends.append(lift.model_copy(update={"places": places}))
            lifted.update(places)
    return tuple(reversed(ends))


def _identity(change: Change) -> tuple[float, str, str]:
    """The time only tells changes apart. It orders nothing."""
    return change.at, change.by, change.action


def _not_overruled(lost: Change, rivals: list[Change]) -> Change | None:
    """A change that an operator has made since stands. Of two that were both lost nobody knows the order, so the one
    that holds back more probes stands."""
    winners = [
        rival for rival in rivals if lost.bears_on(rival) and not (rival.made_again and _holds_back_more(lost, rival))
    ]
    if not lost.places:
        return None if winners else lost
    # Rules of different kinds stand side by side, so a later limit does not end an exclusion.
    winners = [rival for rival in winners if rival.action == lost.action or "lift" in (rival.action, lost.action)]
    overruled = {place for rival in winners for place in rival.places}
    places = tuple(place for place in lost.places if place not in overruled)
    return lost.model_copy(update={"places": places}) if places else None


def _holds_back_more(one: Change, other: Change) -> bool:
    if one.action in ("resume", "lift"):
        return False
    return one.action != other.action or (one.limit or 0) <= (other.limit or 0)
