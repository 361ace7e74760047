"""Lists of names as schedulers write them: `gpu[01-64,70],cpu1`."""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterable

MOST_NAMES = 1_000_000  # chosen: every NIC of the largest fleet that is planned for
BYTES_PER_NAME, LONGEST_NAME = 64, 1000  # chosen: on average in the longest list; and four times what DNS allows
SHOWN = 100  # characters of a term, in an error

_TERM = re.compile(r"(?:\[[^\[\]]*\]|[^\s,\[]+|\[)+")
_RANGES = re.compile(r"\[([0-9]{1,18}(?:-[0-9]{1,18})?(?:,[0-9]{1,18}(?:-[0-9]{1,18})?)*)\]")
_NUMBERED = re.compile(r"([^\s,=*?\[\]]*?)([0-9]{1,18})([^\s,=*?\[\]0-9]*)")


def expand(text: str, most: int = MOST_NAMES) -> list[str]:
    """Names are apart by commas or white space. Raises ValueError, before it makes too many or too long names."""
    names, room = list[str](), most * BYTES_PER_NAME
    if text.count(",") + text.count("[") > most:
        raise ValueError(f"the list has over {most:,} names and ranges")
    for term in (found[0] for found in _TERM.finditer(text)):
        pieces, shown = _RANGES.split(term), term[:SHOWN]
        ranges = [[_range_of(each, shown) for each in listed.split(",")] for listed in pieces[1::2]]
        count, length = 1, sum(map(len, pieces[::2]))
        for listed in ranges:
            count = min(count * sum(len(numbers) for numbers, _ in listed), most + 1)
            length += max(max(width, len(str(numbers[-1]))) for numbers, width in listed)
        if len(names) + count > most:
            raise ValueError(f"{shown}: the list has over {most:,} names")
        if length > LONGEST_NAME or (room := room - count * length * (1 if term.isascii() else 4)) < 0:
            raise ValueError(f"{shown}: the names are too long")
        choices = [[piece] for piece in pieces]
        choices[1::2] = [[f"{n:0{width}}" for numbers, width in listed for n in numbers] for listed in ranges]
        names += map("".join, itertools.product(*choices))
    return names


def _range_of(text: str, term: str) -> tuple[range, int]:
    first, _, last = text.partition("-")
    if int(first) > int(last or first):
        raise ValueError(f"{term}: the range {text} runs backwards")
    return range(int(first), int(last or first) + 1), len(first)


def fold(names: Iterable[str]) -> list[str]:
    """Fewer terms that expand to the same names."""
    plain, numbered = [], defaultdict[tuple[str, int, str], set[int]](set)
    for name in names:
        if found := _NUMBERED.fullmatch(name):
            numbered[found[1], len(found[2]), found[3]].add(int(found[2]))
        else:
            plain.append(name)
    for (head, width, tail), numbers in numbered.items():
        runs = itertools.groupby(enumerate(sorted(numbers)), lambda pair: pair[1] - pair[0])
        ends = ([f"{number:0{width}}" for _, number in run] for _, run in runs)
        listed = ",".join("-".join(dict.fromkeys([run[0], run[-1]])) for run in ends)
        plain.append(f"{head}[{listed}]{tail}" if len(numbers) > 1 else head + listed + tail)
    return plain
