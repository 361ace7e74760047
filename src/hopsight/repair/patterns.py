"""Ranges and globs of names, with a bound on the work that one request can ask for. No I/O."""

import fnmatch
import re
from collections.abc import Collection, Container

from hopsight.topology import hostlist

SPARE_NAMES = 50_000  # chosen: a list may have so many more than the topology has hosts, for those that are yet to come
MOST_PATTERNS, LONGEST_PATTERN = 64, 255  # chosen: each is compiled, and held against every name
# Measured, in steps of about 50 ns: looking at a name, matching it, making it from a range, and listing a port.
LOOK_STEPS, MATCH_STEPS, NAME_STEPS, PORT_STEPS = 1, 15, 10, 100
COMPILE_STEPS = 400  # measured: for each character of a pattern
MOST_STEPS = 25_000_000  # chosen


class BadQuestion(Exception):
    """A question that cannot be answered as it is put."""


def most_names(nics: int) -> int:
    """The most names that one request may have, for a topology with so many NICs."""
    return nics + SPARE_NAMES


def is_glob(name: str) -> bool:
    return "*" in name or "?" in name


def split_term(term: str, switches: Container[str]) -> tuple[str, str | None]:
    """SWITCH, or SWITCH:OTHER. The name of one of those switches may have colons of its own."""
    cuts = [at for at, letter in enumerate(term) if letter == ":"]
    if not cuts or term in switches:
        return term, None
    cut = next((at for at in cuts if term[:at] in switches), cuts[0])
    return term[:cut], term[cut + 1 :]


class Matcher:
    """Matches names for one request. Each method raises BadQuestion before it begins work that would pass the bound."""

    def __init__(self, nics: int) -> None:
        self._most_names, self._steps_left = most_names(nics), MOST_STEPS

    def spend(self, steps: int) -> None:
        self._steps_left -= steps
        if self._steps_left < 0:
            raise BadQuestion("those ranges and patterns cover too much: give fewer, or narrower ones")

    def expanded(self, text: str) -> list[str]:
        try:
            names = hostlist.expand(text, self._most_names)
        except ValueError as error:
            raise BadQuestion(str(error)) from error
        self.spend(NAME_STEPS * len(names))
        globs = [*filter(is_glob, names)]
        if len(globs) > MOST_PATTERNS or any(len(glob) > LONGEST_PATTERN for glob in globs):
            raise BadQuestion(f"give at most {MOST_PATTERNS} patterns, of at most {LONGEST_PATTERN} characters")
        return names

    def globbed(self, glob: str, names: Collection[str]) -> list[str]:
        """The names that match a glob. Only those with its longest plain piece are tried, so a narrow one costs
        little."""
        self.spend(COMPILE_STEPS * len(glob) + LOOK_STEPS * len(names))
        piece = max(re.split(r"[*?]", glob.partition("[")[0]), key=len)
        likely = [name for name in names if piece in name]
        self.spend(MATCH_STEPS * len(likely))
        return fnmatch.filter(likely, glob)

    def matching(self, pattern: str, known: Collection[str], is_whole: bool = True) -> list[str]:
        """The known names that match a name, a glob, or a range such as `leaf-[0-3]-1`. If `known` `is_whole`, a range
        of which any is missing matches none at all."""
        if pattern in known:
            return [pattern]
        found: dict[str, None] = {}
        for name in self.expanded(pattern):
            names = self.globbed(name, known) if is_glob(name) else [name] * (name in known)
            if is_whole and not names:
                return []
            found |= dict.fromkeys(names)
        return list(found)
