"""What probers, analyzers and localizers say to each other. None of it is durable, and any of it may be lost."""

from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

import numpy as np

from hopsight.plan import Burst, Flow

PROBER, ANALYZER, LOCALIZER = "prober", "analyzer", "localizer"

# One mirror copy, cut down to what the join needs. `ticket` is the deciphered token.
COPY = np.dtype(
    [
        ("ticket", "u4"),
        ("flow", "u4"),
        ("digest", "u4"),
        ("switch", "i4"),
        ("sequence", "u2"),
        ("prober", "u1"),
        ("flags", "u1"),
    ]
)
LAYERS, REPLY, EGRESS, WHOLE = 0x1F, 0x20, 0x40, 0x80  # in `flags`; WHOLE if the digest covers the payload


class Copies(NamedTuple):
    """Capture to a batch's owner."""

    records: np.ndarray
    backlog_s: float = 0.0  # how long the last of them had waited in the capture's socket


class Expect(NamedTuple):
    """Prober to owner, before a round is sent. A round is known by its first probe's ID."""

    first: int
    plan: bytes
    looked_at_again: bool = False  # so its traces are kept beyond its seal


class Sent(NamedTuple):
    """Prober to owner: a focus round has had time to come back."""

    first: int


class Traced(NamedTuple):
    """Owner to prober: the copies so far are set aside, and these are the tracers' paths."""

    first: int
    paths: list[list[int]]


class Heard(NamedTuple):
    """Prober to owner. Sent only after `Traced`, so that a reply whose copy was set aside is never missing."""

    first: int
    missing: np.ndarray
    smooth: bool  # nothing suggests that probes were held up or dropped before the first switch


class RoundReport(NamedTuple):
    first: int
    plan: bytes
    missing: np.ndarray
    late: np.ndarray
    sound: bool  # the prober itself dropped nothing
    smooth: bool


class Report(NamedTuple):
    """Prober to owner and standby: the last word on a batch's replies."""

    batch: int
    rounds: list[RoundReport]
    standby: bool


class Hints(NamedTuple):
    """Owner to prober: marked probes of these flows were lost or changed in the network."""

    flows: list[Flow]


class Break(NamedTuple):
    """Probes of one burst that were last seen well at the same mirror point (-1: at none)."""

    point: int
    until: int  # for corruption, the first point that showed a changed payload; else 0
    probes: int
    runs: int  # consecutive probes can share one mishap, so they are one piece of evidence
    probe_ids: list[int]  # a few of them
    skipped: bool = False  # their ToR's own numbering shows that it did not pass these on to the host
    bunched: bool = False  # they are not spread over the whole burst, so things changed while it was sent


class Trail(NamedTuple):
    """What became of one marked burst. Mirror point 2h is hop h's ingress, and 2h + 1 its egress."""

    prober: int
    flow: Flow
    tag: int
    sent: int
    answered: int
    switches: list[int]  # for each hop, out and back; -1 where no copy showed it
    outward_hops: int
    copies: list[int]  # for each point
    passed: list[int]  # for each point, the probes with some later sign of life
    missed: list[int]  # of those, how many had no copy there
    breaks: list[Break]
    numbered: int  # probes that left their ToR, and whose copies' numbers could have said `skipped`
    false_skips: int  # how many of those did say so
    # For each point, the answered probes whose copies on that leg ended there; the last entry is for no copy at all.
    ends: list[int] | None = None
    burst_id: int = 0  # its first probe's, if it is looked at more than once
    recounted: int = 0  # of the answered, those whose replies an earlier look has told of


class Trails(NamedTuple):
    """Owner to localizers."""

    trails: list[Trail]
    age_s: float = 0.0  # since their round began


class MirrorHealth(NamedTuple):
    """Analyzer to localizers, for each switch since the last one."""

    copies: np.ndarray
    passed: np.ndarray
    missed: np.ndarray
    counters: dict[str, float]


class Watch(NamedTuple):
    """Prober to localizers: probes a second over the last `seconds`."""

    seconds: float
    first_rack: int
    racks: np.ndarray  # for each of its racks: sent, promptly answered, answered late
    sweeps: np.ndarray  # for each switch: answered sweeps that crossed it down, up and across
    solos: np.ndarray  # the same for solo tours
    pace: float  # the share of its planned scouts and tours that it is sending
    followed: float  # what each answered scout is worth, given how its leads are being followed up
    counters: dict[str, float]


class Order(NamedTuple):
    """Localizer to prober: send these."""

    bursts: list[Burst]
    looks_s: tuple[float, ...] = ()  # if replies or copies are late: how long after sending to sum up, each time
    dragging: bool = False  # it will not settle its case soon, so new leads go first


PATIENT_LOOKS_S = (0.25,)  # a quick look lacks the slower copies, so a known fault's drops blur its neighbours'
LOUD_SHARE = 0.01
KILLING_SHARE = 0.6  # a fault that was measured at less than this is not why a flow loses every probe


class Advice(NamedTuple):
    """Localizer to probers."""

    losing: list[tuple[int, float]]  # switches known to be dropping packets, each with its Culprit.share
    top_up: np.ndarray  # for each switch, solo tours a second
    boost: np.ndarray  # for each rack, how many times its usual scouts


class Handover(NamedTuple):
    """Localizer to the others, so that one that takes over need not start each open alert's clean spell again."""

    clean_s: list[tuple[int, float]]  # switches with open alerts, and how long since each was last seen to lose


RECORDS = (Flow, Burst, Break, Trail, RoundReport)
MESSAGES = (Copies, Expect, Sent, Traced, Heard, Report, Hints, Trails, MirrorHealth, Watch, Order, Advice, Handover)


class Post(Protocol):
    """A node's link to the others. Sending never blocks, and drops the message if it must."""

    name: str

    def send(self, role: str, name: str, message: tuple) -> None: ...

    def live(self, role: str) -> list[str]:
        """Those with which messages now pass both ways, in order of name, this node included."""
        ...


def active_localizers(post: Post) -> list[str]:
    """The first gives the orders. The second hears the same evidence, and so can take over at once."""
    return post.live(LOCALIZER)[:2]


class Clerk(Protocol):
    """A node's link to the ledger. `then` gets the result later, or an exception if the ledger was unavailable."""

    def ask(self, method: str, *args: object, then: Callable[[Any], None], by: float = np.inf) -> None:
        """Calls are made, and answered, in order. One that cannot be begun `by` that time fails unsent."""
        ...
