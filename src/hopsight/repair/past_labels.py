"""Which hosts had a label when, so that a question about a past job means that job's hosts. No I/O."""

import math
import re
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

from hopsight.base.repairs import LABEL_PATTERN, Label, LabelHistory
from hopsight.repair.labels import Labels
from hopsight.repair.patterns import BadQuestion, Matcher

MOST_LABELS = 2000  # chosen: of one question, each of which is looked up in the ledger


class Spell(NamedTuple):
    start: float
    end: float
    hosts: frozenset[str]


def labels_named(known: Labels, entries: Sequence[str]) -> list[str]:
    """All the labels that those entries of `Labels.select` may mean, whether or not they exist now."""
    whole = [entry for entry in entries if re.fullmatch(LABEL_PATTERN, entry)]
    matcher, terms = Matcher(len(known.wiring.fabric.nic_host)), list[str]()
    for entry in (entry for entry in entries if "=" in entry and entry not in known.labels):
        with suppress(BadQuestion):  # a label's value may look like a bad range. If it is no label, `select` refuses it
            terms += matcher.expanded(entry)
    names = [*dict.fromkeys([*whole, *(term for term in terms if re.fullmatch(LABEL_PATTERN, term))])]
    if len(names) > MOST_LABELS:
        raise BadQuestion(f"give at most {MOST_LABELS} labels")
    return names


def spells_of(history: LabelHistory) -> Iterator[Spell]:
    """The latest first. A label may be given after its job, so its first hosts also count for all time before."""
    present, end = history.present, math.inf
    hosts, began = (frozenset(present.hosts), present.start) if present else (frozenset[str](), math.inf)
    for change in reversed(history.changes):
        goes_on = change.began == began
        start = change.at if goes_on else began
        yield Spell(min(start, end), max(start, end), hosts)  # two api nodes' clocks may have dated them
        hosts = hosts.difference(change.gained).union(change.lost) if goes_on else frozenset(change.lost)
        began, end = change.began, change.at
    yield Spell(-math.inf, end, hosts)


def life_of(history: LabelHistory) -> tuple[float, float] | None:
    """The span from when a label was last given anew until it was removed."""
    if history.present:
        return history.present.start, math.inf
    return (history.changes[-1].began, history.changes[-1].at) if history.changes else None


def was_set_before(history: LabelHistory, start: float) -> bool:
    """Whether the label had an earlier life, as a requeued job's has."""
    return any(change.began < start for change in history.changes)


def as_during(known: Labels, histories: Mapping[str, LabelHistory], span: tuple[float, float]) -> Labels:
    """The labels, each with all the hosts that had it at any time in the span. The other labels stay as they are
    now."""
    changed = {name: history for name, history in histories.items() if history.changes}
    labels = {name: label for name, label in known.labels.items() if name not in changed}
    for name, history in changed.items():
        spells = [spell.hosts for spell in spells_of(history) if spell.start < span[1] and spell.end > span[0]]
        if hosts := sorted(frozenset[str]().union(*spells)):
            labels[name] = Label(name=name, hosts=tuple(hosts), by="", at=span[0])
    return Labels(known.wiring, labels, known) if changed else known
