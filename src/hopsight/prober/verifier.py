"""Plans and counts the probes of `hopsight verify`. See journal/verify.md.

They are large and unmarked, and have rounds of their own, of which no localizer hears. So they are evidence for no
alert and for no switch's coverage. They keep `nic_cap`, the operators' rules and the allowance for follow-up.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from hopsight.base.repairs import COUNTS, LOST, SENT, UNANSWERED, Leg, Verification
from hopsight.cluster.messages import CHANGED, PROMPT, QUEUED, UNSENT
from hopsight.plan.rounds import BOOST, NICS, SEGMENT, SWITCHES, THRIFTY, Avoided, join, pick, segment
from hopsight.plan.site import Site
from hopsight.prober.caps import NicCaps
from hopsight.prober.rows import SLICE_S, Round
from hopsight.prober.tuning import (
    HEAVY_LOSS,
    HOST_TIMEOUT_S,
    LEAST_VERIFY_RATE,
    VERIFY_BACK_OFF,
    VERIFY_EASED,
    VERIFY_EASES_AFTER,
    VERIFY_SLICES,
)
from hopsight.topology.addresses import address_text
from hopsight.topology.graph import NONE
from hopsight.topology.reach import reach_of
from hopsight.topology.side_links import all_ports_of

ROUND_S = VERIFY_SLICES * SLICE_S
BOTH_WAYS = 8  # a key that is a multiple of this takes its `via` both down and up: see routes.walk
LEAST_HEAVY = 3  # probes: fewer in one round are no heavy loss, however few were sent


@dataclass(eq=False)
class Job:
    """One verification. Its arrays have a row for each leg in each class."""

    streams: np.ndarray  # SEGMENT
    rates: np.ndarray  # from all probers together; 0 if this topology lacks the leg
    senders: np.ndarray  # how many probers can send it
    counts: np.ndarray
    avoided: Avoided
    until: float
    asked: Verification
    missed: np.ndarray  # probes with no prompt answer, since it last backed off
    light: np.ndarray  # since then too: the probes sent and lost before it was eased, and those after

    @property
    def is_eased(self) -> np.ndarray:
        return np.asarray(self.missed * self.senders.clip(1, VERIFY_EASES_AFTER // 2) >= VERIFY_EASES_AFTER)

    def told(self) -> np.ndarray:
        """The counts to report. Light loss that goes on much the same once a stream is eased was no policer's before
        either."""
        (sent_before, lost_before), (sent_after, lost_after) = self.light
        goes_on = (lost_after >= LEAST_HEAVY) & (2 * lost_after * sent_before >= lost_before * sent_after)
        counts = self.counts.copy()
        counts[:, LOST] += lost_before * goes_on
        counts[:, UNANSWERED] -= lost_before * goes_on
        return counts


@dataclass(eq=False)
class Sent:
    job: Job
    round: Round
    streams: np.ndarray  # for each probe
    rates: np.ndarray  # the job's, as it was planned
    is_eased: np.ndarray  # likewise
    is_glanced_at: bool = False


class Verifier:
    def __init__(self, site: Site, caps: NicCaps, seed: int) -> None:
        self._site, self._caps, self._random = site, caps, np.random.default_rng(seed)
        self._jobs: dict[str, Job] = {}
        self._sent: list[Sent] = []
        self._next_slice = 0

    def follow(self, wanted: Sequence[Verification], now: float) -> None:
        """Takes on the verifications that the ledger has. Each is sent for its own time from when it is first heard of,
        and no longer."""
        self._jobs = {asked.id: self._jobs.get(asked.id) or self._job_of(asked, now) for asked in wanted}

    def change_to(self, site: Site, caps: NicCaps) -> None:
        """Changes to another version of the topology. Each job keeps its counts, and finds its legs again by their
        names."""
        self._site, self._caps = site, caps
        for job in self._jobs.values():
            new = self._job_of(job.asked, 0.0)
            job.streams, job.senders, job.avoided = new.streams, new.senders, new.avoided
            job.rates = np.minimum(job.rates, new.rates)

    def counts(self) -> dict[str, np.ndarray]:
        """Each verification's counts, by leg, class and COUNTS."""
        return {name: job.told().reshape(-1, self._site.classes, len(COUNTS)) for name, job in self._jobs.items()}

    def is_due(self, next_slice: int, now: float) -> bool:
        """Whether to plan a round. The last has then left."""
        if not (self._jobs or self._next_slice) or next_slice < self._next_slice:
            return False
        self._caps.end_loan(now)
        is_due = any(now < job.until for job in self._jobs.values())
        self._next_slice = (next_slice + VERIFY_SLICES) * is_due
        return is_due

    def segments(
        self, avoided: Avoided, probers: int, pace: float, borrow: Callable[[float], float], now: float
    ) -> tuple[np.ndarray, Avoided]:
        """The next round's probes for the verifications, and what they avoid. `borrow` gives what the allowance can
        spare of so many probes. Until `note_sent`, a segment's `ordered_by` is its stream's number."""
        jobs = self._jobs.values()
        rows = join([job.streams for job in jobs])
        wanted = (
            np.concatenate([job.rates / job.senders.clip(1, probers) * (now < job.until) for job in jobs]) * ROUND_S
        )
        wanted *= borrow(pace * wanted.sum()) / max(wanted.sum(), 1)
        rows["runs"], rows["ordered_by"] = wanted + self._random.random(len(rows)), np.arange(len(rows))
        rows["key"] = BOTH_WAYS * self._random.integers(1 << 33, size=len(rows))
        for at in np.flatnonzero(rows["kind"] == NICS).tolist():
            rows["runs"][at] = self._caps.lend(
                int(rows["first"][at]), int(rows["runs"][at]), ROUND_S / self._site.classes, now
            )
        lists = zip(avoided, *(job.avoided for job in jobs), strict=True)
        return pick(rows, rows["runs"] > 0), Avoided(*(tuple(sorted(set().union(*numbers))) for numbers in lists))

    def note_sent(self, sent: Round, streams: np.ndarray) -> None:
        streams = np.repeat(streams, sent.plan.counts)
        for job in self._jobs.values():
            own = np.where(streams < len(job.streams), streams, NONE)
            self._sent.append(Sent(job, sent, own, job.rates.copy(), job.is_eased))
            streams = streams - len(job.streams)

    def settle(self, was_sound: Callable[[Round], bool], now: float) -> None:
        """Counts the rounds that are due, except any in which the prober may itself have dropped probes. Call it before
        any round is released."""
        for sent in [sent for sent in self._sent if now > sent.round.ended_at + ROUND_S]:
            if not sent.is_glanced_at and was_sound(sent.round):
                self._back_off(sent)
            sent.is_glanced_at = True
            if now > sent.round.ended_at + HOST_TIMEOUT_S:
                if was_sound(sent.round):
                    _add_counts(sent)
                self._sent.remove(sent)

    def _back_off(self, sent: Sent) -> None:
        """Slows the streams that lose probes. Heavy loss may be a policer's, which would take the baseline's probes
        too. So may light loss, and then it ends at a slightly lower rate, as a link's would not."""
        job, counts = sent.job, _count(sent)
        is_heavy, was_eased, is_current = _is_heavy(counts), job.is_eased, sent.rates == job.rates
        job.missed = np.where(is_heavy, 0, job.missed + (counts[:, LOST] + counts[:, UNANSWERED]) * is_current)
        slower = np.select(
            [is_heavy, job.is_eased & ~was_eased], [sent.rates / VERIFY_BACK_OFF, sent.rates * VERIFY_EASED], math.inf
        )
        job.rates = np.minimum(job.rates, np.maximum(slower, LEAST_VERIFY_RATE))

    def _job_of(self, asked: Verification, now: float) -> Job:
        site, number = self._site, self._site.fabric.number
        rows = [self._stream_of(leg) for leg in asked.legs]
        streams = np.repeat(np.array([row or segment(NICS, 0, 0) for row in rows], SEGMENT), site.classes)
        streams["purpose"], streams["marked"], streams["large"], streams["every"] = BOOST, False, True, THRIFTY
        streams["traffic"], streams["stride"] = np.arange(len(streams)) % site.classes, BOTH_WAYS
        rates = np.repeat([leg.rate * bool(row) for leg, row in zip(asked.legs, rows, strict=True)], site.classes)
        is_loopback = streams["kind"] == SWITCHES
        senders = np.where(is_loopback, reach_of(site.graph).sum(axis=0)[streams["first"] * is_loopback], 1)
        ports = {self._port(lower, upper) for upper, lower in asked.avoided_links} - {NONE}
        avoided = Avoided(tuple(ports), tuple(number[name] for name in asked.avoided_switches if name in number))
        counts, missed = np.zeros((len(streams), len(COUNTS)), int), np.zeros(len(streams), int)
        light = np.zeros((2, 2, len(streams)), int)
        return Job(streams, rates, senders, counts, avoided, now + asked.seconds, asked, missed, light)

    def _stream_of(self, leg: Leg) -> tuple | None:
        fabric = self._site.fabric
        if (switch := fabric.number.get(leg.switch)) is None:
            return None
        if leg.kind == "nic":
            nics = range(*np.searchsorted(fabric.nic_switch, np.array([switch, switch + 1], np.int32)).tolist())
            return next(
                (segment(NICS, nic, 0) for nic in nics if address_text(fabric, fabric.nic_address[nic]) == leg.peer),
                None,
            )
        if leg.kind == "across":
            return segment(SWITCHES, switch, 0, visits=0) if switch < fabric.first_tor else None
        if (via := self._port(leg.switch, leg.peer)) >= self._site.graph.sides[-1]:
            return segment(SWITCHES, switch, 0, visits=0, via=via)
        return None if leg.kind == "link" and via == NONE else segment(SWITCHES, switch, 0, visits=1, via=via)

    def _port(self, lower: str, upper: str) -> int:
        graph, number = self._site.graph, self._site.fabric.number
        ports = all_ports_of(graph, number[lower]).tolist() if lower in number else ()
        return next((port for port in ports if graph.peer[port] == number.get(upper)), NONE)


def _count(sent: Sent) -> np.ndarray:
    """Each stream's counts in a round. A probe is LOST only if no busy host explains it; or else it is UNANSWERED."""
    rows, size = sent.round.rows, len(sent.rates)
    state, is_own = rows["state"], (sent.streams >= 0) & (rows["state"] != UNSENT)
    is_prompt, is_missing = (state == PROMPT) | (state == QUEUED), (state < PROMPT) | (state == CHANGED)
    vouched = [np.roll(is_prompt, side) & (np.roll(sent.streams, side) == sent.streams) for side in (-1, 1)]
    is_lost = is_missing & ((rows["nic"] < 0) | (vouched[0] & vouched[1]))
    counts = np.zeros((size, len(COUNTS)), int)
    for column, which in ((SENT, is_own), (LOST, is_lost), (UNANSWERED, is_missing & ~is_lost)):
        counts[:, column] = np.bincount(sent.streams[which & is_own], minlength=size)
    return counts


def _add_counts(sent: Sent) -> None:
    """Adds a round's counts to its job's. What a policer may have taken is UNANSWERED too."""
    job, counts = sent.job, _count(sent)
    is_heavy = _is_heavy(counts)
    may_be_policed = (is_heavy | ~sent.is_eased) & (sent.rates > LEAST_VERIFY_RATE)
    job.light += np.array([may_be_policed, sent.is_eased])[:, None] * counts[:, [SENT, LOST]].T
    job.light *= ~is_heavy
    counts[may_be_policed, UNANSWERED] += counts[may_be_policed, LOST]
    counts[may_be_policed, LOST] = 0
    job.counts += counts


def _is_heavy(counts: np.ndarray) -> np.ndarray:
    return np.asarray(counts[:, LOST] + counts[:, UNANSWERED] >= np.maximum(LEAST_HEAVY, HEAVY_LOSS * counts[:, SENT]))
