"""What operators have asked for: a pause of the probing, rules for pods, racks and hosts, and a topology. No I/O."""

from typing import Literal

from pydantic import BaseModel, Field

RuleKind = Literal["exclude", "limit", "only"]
Action = Literal["pause", "resume", "lift", RuleKind]

LEAST_LIMIT = 20  # derived: probes a second; the census, which is never cut, can send a NIC 16 in one second
MOST_RULES = 1000  # measured: each adds rows to the plans; with 2,000 a prober spent 48 ms on each, and would shed
MOST_HOST_RULES = 500  # chosen: likewise, and one for a host adds about twice as many rows as one for a rack


class TooManyRules(Exception):
    pass


class Signed(BaseModel, frozen=True):
    by: str
    note: str = ""
    at: float = Field(description="the writer's wall clock")

    @property
    def signature(self) -> str:
        return f"by {self.by}" + (f" ({self.note})" if self.note else "")


class Place(BaseModel, frozen=True):
    scope: str = Field(description="pod, rack or host. A rack goes by the name of its ToR")
    name: str


class Rule(Signed, Place, frozen=True):
    """Where several cover a host, the strictest holds. One of an unknown kind or scope is skipped."""

    kind: str = Field(description="exclude, limit or only. While any pod has `only`, the others are excluded")
    limit: int | None = Field(None, description="probes a second, for each NIC")

    @property
    def place(self) -> Place:
        return Place(scope=self.scope, name=self.name)


class Change(Signed, frozen=True):
    action: str = Field(description="pause, resume, exclude, limit, only or lift")
    places: tuple[Place, ...] = ()
    limit: int | None = None
    made_again: bool = Field(False, description="by a node that remembered it, after the ledger had lost it")
    spares: tuple[str, ...] = Field((), description="of a lift that was made again: kinds of rule that were set later")

    def bears_on(self, other: "Change") -> bool:
        """Whether the order of the two matters."""
        return not set(self.places).isdisjoint(other.places) or not (self.places or other.places)


class Controls(BaseModel, frozen=True):
    paused: Signed | None = None
    rules: tuple[Rule, ...] = ()
    changes: int = Field(0, description="how many there have been")
    stamp: str = Field("", description="drawn anew at each change")

    def after(self, change: Change) -> "Controls":
        """The controls after that change. They are equal to these if it asks for what holds already, so the first to
        ask stays on record."""
        signed = change.model_dump(include=set(Signed.model_fields))
        if change.action in ("pause", "resume"):
            paused = (self.paused or Signed(**signed)) if change.action == "pause" else None
            return self.model_copy(update={"paused": paused})
        places = dict.fromkeys(change.places)
        if change.action == "lift":
            left = tuple(rule for rule in self.rules if rule.place not in places or rule.kind in change.spares)
            return self.model_copy(update={"rules": left})
        rules = {(rule.place, rule.kind): rule for rule in self.rules}
        for place in places:
            if (old := rules.get((place, change.action))) is None or old.limit != change.limit:
                rules[place, change.action] = Rule(kind=change.action, limit=change.limit, **dict(place), **signed)
        if len(rules) > len(self.rules) and not change.made_again:  # what was confirmed comes back even past a limit
            if sum(rule.scope == "host" for rule in rules.values()) > MOST_HOST_RULES:
                raise TooManyRules(f"at most {MOST_HOST_RULES} rules can name hosts: name their racks or pods instead")
            if len(rules) > MOST_RULES:
                raise TooManyRules(f"there can be at most {MOST_RULES} rules: name pods instead")
        return self.model_copy(update={"rules": tuple(rules.values())})


class Applied(Signed, frozen=True):
    """A topology that was given to the whole cluster."""

    number: int = Field(description="counts them, from 1. The topology of the first start is number 0")
    fingerprint: int
    supersedes: tuple[int, ...] = Field((), description="the last that it replaced. A late copy of one changes nothing")
    base: int = Field(0, description="the fingerprint from which it descends by changes that need no restart, or 0")
    steps: tuple[int, ...] = Field((), description="the last few that were applied between the two")
    from_files: bool = Field(False, description="a node applied it, since the machines' own files changed to it")
    repeats: int = Field(0, description="how often it has been applied again")
    is_binding: bool = Field(
        False, description="false if 0.2.0 wrote it, whose nodes may since have left it for a file"
    )

    def is_before(self, number: int, at: float) -> bool:
        """Whether a restore has gone back to this from that one. One applied since may have a lower number too."""
        return self.number < number and self.at < at

    def base_of(self, fingerprint: int) -> int:
        """The fingerprint from which that topology's line of small changes began. Nodes work together only if theirs
        have the same base."""
        return self.base if self.base and fingerprint in (self.fingerprint, *self.steps) else fingerprint
