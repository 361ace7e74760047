"""What the system confirms and reports: outcomes, alerts and coverage."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import Enum, IntEnum
from typing import Any, Literal, NamedTuple

import numpy as np
from pydantic import BaseModel, Field, computed_field, field_validator

from hopsight.base.notice_kinds import NoticeKind

# A probe ID is (epoch, batch number, index), and fits a signed 64-bit integer. A batch's ID is that of its first probe.
# An epoch lasts some minutes, so that there is one for each second until 2085: see ledger/epochs.py. Once they all
# lasted for months. The first few still do, which leaves the IDs in an older ledger as they were.
INDEX_BITS, NUMBER_BITS, LONG_NUMBER_BITS = 22, 10, 24
MAX_BATCH, LONG_EPOCHS = 1 << INDEX_BITS, 1 << 14
_LONG_BATCHES = LONG_EPOCHS << LONG_NUMBER_BITS


def batch_id(epoch: int, number: int) -> int:
    if epoch < LONG_EPOCHS:
        return ((epoch << LONG_NUMBER_BITS) + number) * MAX_BATCH
    return (_LONG_BATCHES + ((epoch - LONG_EPOCHS) << NUMBER_BITS) + number) * MAX_BATCH


def batch_of(probe_id: int) -> int:
    return probe_id >> INDEX_BITS << INDEX_BITS


def epoch_of(probe_id: int) -> int:
    batches = probe_id >> INDEX_BITS
    if batches < _LONG_BATCHES:
        return batches >> LONG_NUMBER_BITS
    return LONG_EPOCHS + ((batches - _LONG_BATCHES) >> NUMBER_BITS)


EPOCHS = epoch_of(1 << 63)


class Outcome(IntEnum):
    answered = 0
    host_timeout = 1
    network_timeout = 2
    insufficient_evidence = 3


@dataclass(frozen=True)
class Intent:
    """A prober's word, given before it sends, that it may send probes batch .. batch + count - 1."""

    batch: int
    count: int
    plan: bytes  # see hopsight.plan.rounds


class OpenBatch(NamedTuple):
    """A batch with an intent and no seal."""

    batch: int
    abandoned: bool  # its prober has taken a new epoch since


@dataclass(frozen=True)
class Seal:
    """The outcomes of a batch. Every probe has the `usual` outcome but for the exceptions."""

    intent: Intent
    usual: Outcome
    exceptions: np.ndarray  # uint32 indexes within the batch, ascending
    outcomes: np.ndarray  # uint8, one for each exception
    paths: bytes = b""  # of lost probes, capped; see hopsight.analyzer.paths


class Evidence(BaseModel):
    """A lost probe, and its boundary: where its mirror copies stop. The switch on either side of that may have dropped
    it, or the link between them. So, rarely, may a later switch, if the copies between were lost as well."""

    probe_id: str
    leg: Literal["probe", "reply"]
    last_seen: str | None = Field(description="the last switch whose copy of it arrived; null if none did")
    next: str | None = Field(description="the switch whose copy was due next, and did not arrive; null if not known")
    path: list[str | None] = []  # the switches on its flow's way out and back; null where none was seen
    last_point: int = -1  # where it was last seen well: 2h entering hop h of `path`, 2h + 1 leaving it, -1 nowhere
    host: str | None = None  # that it was sent to; null for a loopback
    link: list[str] = []  # if the alert names a link: its two ends, in the order in which this packet was to cross it


class Loss(BaseModel):
    estimate: float
    low: float
    high: float
    lost: int
    of: int

    @classmethod
    def measured(cls, lost: float, of: float) -> "Loss":
        """A loss with the 95% interval of a Poisson rate, by the Wilson-Hilferty approximation."""
        low, high = (
            max(0, n * (1 - 1 / (9 * n) + z / (3 * n**0.5)) ** 3) if n else 0
            for n, z in ((lost, -1.96), (lost + 1, 1.96))
        )
        estimate, low, high = (min(1.0, count / of) for count in (lost, low, high))
        return cls(estimate=estimate, low=low, high=high, lost=round(lost), of=round(of))


Kind = Literal["loss", "blackhole", "corruption", "down", "congestion"]
Severity = Literal["critical", "warning"]
Growth = Literal["scope", "severity", "kind", "loss", "relapse"]


CauseKind = Literal[
    "fault", "link", "switched_off", "hosts_and_mirror", "hosts_and_ip_in_ip", "full_queue", "prober_link", "rack_off"
]


class Cause(BaseModel):
    """A `fault` is in at least one of `switches`, and a `link` joins the first to the others.
    Any other kind is true of them all."""

    kind: CauseKind
    switches: list[str]
    text: str


class Either(BaseModel):
    """Causes that bring the same packets. One of them is so, and the alert does not say which."""

    seen: str | None = None  # what is true of them all. If given, the alert claims no loss at its switch
    causes: list[Cause]


Comparison = Literal["rate", "link", "chip", "class", "size", "direction"]


class Arm(BaseModel):
    """One row of an alert's table: marked probes of one kind that crossed the faulty part, or went beside it."""

    compares: Comparison  # arms with the same value differ in that respect; those of the `rate` have no verdict
    probes: str  # which ones, in words
    lost: int
    of: int  # those whose loss would have been seen
    verdict: Literal["loses", "spared", "open"] = "open"


class Part(BaseModel):
    """What is wrong with one part of a switch: a link, a line chip or, with neither, the whole switch."""

    kind: Kind
    severity: Severity = "critical"
    peer: str | None = None
    chip: int | None = None
    interface: str | None = None  # the switch's port that faces `peer`; null for a bundle
    bundle: list[str] = []  # its ports that face `peer`, if there are several. Nothing shows which is at fault
    peer_interfaces: list[str] = []  # the far end's port, or those of the bundle, if that is a switch
    servers_affected: int | None = None  # those whose traffic can cross the named part
    traffic_class: str | None = None  # if the loss is in one class alone
    large_packets: bool = False  # the loss falls mainly on large packets
    congestion_ruled_out: bool = False  # the probes that got through beside the lost ones were not delayed
    direction: Literal["down", "up", "across", "any"] = "any"
    loss: Loss | None = None
    arms: list[Arm] = []  # the table from which its rate and details were read
    paged_loss: float | None = None  # about the lowest estimate since this part last paged; growth is measured from it
    evidence: list[Evidence] = []
    ruled_out: list[str] = []
    either: Either | None = None
    signature: list[int] = []  # where in the switch the loss is, for whichever localizer has to follow it
    signature_peer: str | None = None  # at the far end of the signature's port, which another topology numbers anew
    signature_missed: float = 0.0  # how much more of its large copies than of its small ones were missing at its proof
    signature_classes: list[int] = []  # the DSCP of each class that a proof has shown it to lose alone

    @property
    def place(self) -> tuple[str | None, str | None, int | None]:
        """What tells this part from its switch's others. A host may have two ports on one switch, so the peer alone
        does not name a link."""
        return (self.peer, self.interface, None) if self.peer else (None, None, self.chip)

    @property
    def width(self) -> int:
        """0 for a link, 1 for a chip and 2 for the whole switch."""
        return 0 if self.peer else 1 if self.chip is not None else 2

    @property
    def may_be_whole_switch(self) -> bool:
        """Whether the part names a link, and lists a fault of the switch itself as the other cause."""
        return bool(self.peer and self.either and [it.kind for it in self.either.causes[:2]] == ["link", "fault"])

    @property
    def claims_loss(self) -> bool:
        """Whether `loss` is said of the switch. If not, it only counts the probes that were sent its way."""
        return not (self.either and self.either.seen)

    @property
    def share_lost(self) -> float:
        return 1.0 if self.kind == "down" else self.loss.estimate if self.loss else 0.0

    def part_fields(self) -> dict[str, Any]:
        return {name: getattr(self, name) for name in Part.model_fields}


class _Heading(BaseModel):
    switch: str
    seq: int
    state: Literal["firing", "updated", "acknowledged", "resolved"]
    at: float  # the writer's wall clock: for people, never for ordering


class AlertEvent(Part, _Heading):
    """One change to a switch's alert. With several `parts` its own fields are the gravest one's, but `servers_affected`
    counts those of all."""

    parts: list[Part] = []  # each faulty part, the gravest first, if there are several
    open_faults: list[Part] = []  # if several were proved: where each is. It resolves only once all have ended
    has_unlocated_loss: bool = False  # it names only links or a chip, and other probes vanish at or next to its switch
    page: int = 0  # 1 as it fires, and one more each time it grows; 0 in events from before pages were counted
    grew: Growth | None = None  # how, in an update that pages anew: see localizer/growth.py
    by: str | None = None  # who acknowledged
    acknowledged_evidence: list[Evidence] = []  # in an acknowledgement without `parts`: that of the event before it
    note: str | None = None

    @property
    def all_parts(self) -> list[Part]:
        return self.parts or [self]

    @property
    def is_narrow(self) -> bool:
        """Whether it names only links or chips, and none of its parts is the whole switch."""
        return all(part.width < 2 for part in self.all_parts)

    @property
    def suspects(self) -> list[str]:
        """The event's switch, and the others of its group."""
        causes = self.either.causes if self.either and self.is_of_group else []
        return [*dict.fromkeys([self.switch, *(switch for cause in causes for switch in cause.switches)])]

    @property
    def is_of_group(self) -> bool:
        """Whether the event is only filed under its switch, and nothing has been proved of that: see
        alerts/groups.py."""
        return self.either is not None and not self.signature

    @property
    def ends(self) -> list[str]:
        """The switches whose maintenance bars it from paging. One link's far end must not hold back another part."""
        return [self.switch, self.peer] if self.peer and not self.parts else [self.switch]

    def calls_anew(self, before: "AlertEvent") -> bool:
        """Whether this update calls for a person again. Stored events with no `page` did so only by their severity."""
        is_rise = (before.severity, self.severity) == ("warning", "critical")
        return self.state == "updated" and (self.grew is not None or is_rise)

    def acknowledged(self, seq: int, at: float, by: str, note: str | None = None) -> "AlertEvent":
        taken = {"seq": seq, "state": "acknowledged", "at": at, "by": by, "note": note}
        kept = {"acknowledged_evidence": [] if self.parts else self.evidence}
        return self.without_evidence().model_copy(update=taken | kept)

    def as_claim(self) -> "AlertEvent":
        """The event with an acknowledgement's evidence back in place, for a localizer that never saw the one before."""
        kept = self.acknowledged_evidence
        return self.model_copy(update={"evidence": kept, "acknowledged_evidence": []}) if kept else self

    def without_evidence(self) -> "AlertEvent":
        """The event without evidence, for one that repeats this claim and is no news. Its `parts` keep theirs, for the
        next update."""
        return self.model_copy(update={"evidence": [], "acknowledged_evidence": [], "grew": None})

    def names_link_of(self, other: "AlertEvent") -> bool:
        """Whether this alert stands for the other, from the link's far end. One that does not page cannot."""
        peers = [part.peer for part in self.all_parts if part.severity in ("critical", other.severity)]
        return self.switch == other.peer and self.state != "resolved" and other.switch in peers


MAINTENANCE_S, LONGEST_MAINTENANCE_S = 4 * 3600, 7 * 86_400


class Maintenance(BaseModel):
    """Planned work on a switch. Until it is ended or expires, the ledger takes no new alert for that switch."""

    switch: str
    by: str
    note: str = ""
    at: float  # the writer's wall clock
    for_s: float = MAINTENANCE_S
    is_timed: bool = False  # the api nodes count its time, and then delete it. Those of 0.2.0 did not

    @computed_field  # type: ignore[prop-decorator]
    @property
    def until(self) -> float:
        """When the maintenance expires, by its writer's wall clock."""
        return self.at + self.for_s

    def is_in_force(self, now: float) -> bool:
        """Whether a maintenance that the ledger holds is in force. `now` is the reader's wall clock."""
        return self.is_timed or now < self.until


class LostWrites(BaseModel):
    """The ledger has gone on without writes that it may have confirmed."""

    text: str
    by_operator: bool = False  # who restored a backup, or gave up a store
    at: float = 0  # the wall clock of whoever noted it


class Wait(Enum):
    """Why a suspect has no alert yet."""

    losses = "it has lost too few marked probes to tell from background"
    rival = "another switch, its hosts, a full queue or a policer could have lost the same probes"
    link = "it is not yet clear which of its links lose them, or whether those are shut"
    far_end = "the loss is on one link, and is to be named from the other end"
    severity = "it is not yet clear whether the loss is critical"
    mirror = "its mirror is not working"
    maintenance = "it is in maintenance"


class Reason(IntEnum):
    """Why a switch has its coverage."""

    watched = 0
    alert_open = 1
    no_mirror_session = 2
    mirror_silent = 3
    not_probed = 4
    mirror_lossy = 5
    too_few_probes = 6
    hosts_not_answering = 7
    last_hop_loss = 8
    loss_not_located = 9
    blind = 10
    maintenance = 11
    unreachable = 12
    congested = 13
    masked = 14
    hosts_not_probed = 15
    paused = 16
    excluded = 17
    resuming = 18
    newer_reason = 19
    members_untested = 20

    @property
    def coverage(self) -> str:
        return _REASONS[self][0]

    @property
    def sentence(self) -> str:
        return _REASONS[self][1]


_REASONS = {
    Reason.watched: ("healthy", "its mirror works and enough probes have crossed it, for long enough"),
    Reason.alert_open: ("faulty", "it has an open alert"),
    Reason.no_mirror_session: ("unobserved", "the topology gives it no mirror session"),
    Reason.mirror_silent: ("unobserved", "no copies are arriving from it"),
    Reason.not_probed: ("unobserved", "no prober is reporting on it"),
    Reason.mirror_lossy: ("partial", "too many of its copies are lost or late"),
    Reason.too_few_probes: ("partial", "too few probes have lately crossed it to keep the promise"),
    Reason.hosts_not_answering: ("partial", "its hosts' replies are late or missing, so their ports are not tested"),
    Reason.last_hop_loss: ("partial", "probes vanish between it and its hosts, and either could be the cause"),
    Reason.loss_not_located: ("partial", "probes vanish near it, and the evidence names no switch"),
    Reason.blind: ("unobserved", "hopsight cannot reach its ledger, has no fresh analysis, or hears nothing back"),
    Reason.maintenance: ("unobserved", "it is in maintenance, so its loss raises no alert"),
    Reason.unreachable: ("unobserved", "no probe gets to it: it may be off, cut off or, with no host below it, dead"),
    Reason.congested: ("partial", "its full queues drop enough to hide a fault"),
    Reason.masked: ("partial", "a neighbour's fault or missing mirror would hide a fault of its own"),
    Reason.hosts_not_probed: ("partial", "some of its hosts are not probed, for their bonds or their address family"),
    Reason.paused: ("unobserved", "an operator has paused all probing"),
    Reason.excluded: ("unobserved", "an operator has excluded its hosts from probing"),
    Reason.resuming: ("unobserved", "probing has only just resumed"),
    Reason.newer_reason: ("unobserved", "a newer release gives a reason that this api node has no word for"),
    Reason.members_untested: ("partial", "no host is below it, so probes down its bundles may all take one member"),
}


OVERLAID = Reason.maintenance, Reason.alert_open  # these say nothing of what is seen, and hide the reason that does
CUT_OFF = "no reply reaches it, so the others probe its racks; check its links"  # of a `prober_loss` notice
PORT_MEMORY_S = 30.0  # chosen: the counts of each host's port fade over this long


STORED_UNREACHABLE = "out_of_service"  # that kind of notice in the views and timelines of earlier releases
OWN_TROUBLE = "pages may be held back: "  # how a `blind` notice begins if its localizer does hear the probes


class Notice(BaseModel):
    """Trouble that is not a switch alert."""

    kind: NoticeKind
    switch: str  # the prober's name for `prober_loss`, and empty for `blind`
    text: str
    since: float | None = None  # when it began, by the wall clock of the localizer that first gave it
    peer: str | None = None  # the far end of a link that it is about, or the host that has moved
    ports: dict[str, str] = {}  # if it is about single hosts: the address of each such NIC, and its host

    @field_validator("kind", mode="before")
    @classmethod
    def _renamed(cls, kind: object) -> object:
        return "unreachable" if kind == STORED_UNREACHABLE else kind

    @property
    def subject(self) -> tuple[str, str, str]:
        """The same for as long as it lasts. A switch has a notice for each such link, and each host that has moved."""
        return self.kind, self.switch, self.text * (self.kind in ("link_shut", "host_moved") or bool(self.peer))


class Suspect(BaseModel):
    """A switch near which probes are being lost, and why it has no alert."""

    switch: str
    waiting_for: str  # a short name, by which the localizer also counts it
    text: str


class Tally(NamedTuple):
    lost: float = 0
    of: float = 0


@dataclass(frozen=True)
class Coverage:
    """The view of one cell, or of several joined, with an entry for each of its switches in the fabric's order."""

    reasons: np.ndarray  # uint8, Reason
    floors: np.ndarray  # float32: the least one-way loss that would be alerted in time; 1 if none would
    notices: list[Notice] = field(default_factory=list)
    nodes: dict[str, dict[str, float]] = field(default_factory=dict)  # each live node's counters
    rechecks: dict[str, Tally] = field(default_factory=dict)  # for each open alert, since this localizer learnt of it
    peers: Tally = field(default_factory=Tally)  # recent crossings of the switches that are not at fault
    topology: int = 0  # the fingerprint of that fabric; 0 for any of that size
    after_revision: int = 0  # the ledger's revision as its writer had last seen it
    after_s: float = 0.0  # how long after seeing that it was made
    clean_s: dict[str, float] = field(default_factory=dict)  # for each open alert, how long it has been seen clean
    suspects: list[Suspect] = field(default_factory=list)
    untested: list[str] = field(default_factory=list)  # what `healthy` says nothing about, in sentences
    # float32, or empty: for each ToR, the most that any of its hosts' ports can lately have lost, but for those that
    # a notice names; 1 if that is not known.
    port_floors: np.ndarray = field(default_factory=lambda: np.zeros(0, np.float32), kw_only=True)
    # Or empty: whether each switch is out of service, also where an alert or maintenance gives it another reason.
    is_off: np.ndarray = field(default_factory=lambda: np.zeros(0, bool), kw_only=True)
    # Or empty: each switch's reason with no alert or maintenance, nor any fault on its shut links or hosts' ports.
    own_reasons: np.ndarray = field(default_factory=lambda: np.zeros(0, np.uint8), kw_only=True)
    # Or empty: for each switch, the bytes of `base/sightings.py` for its uplinks, and those for its hosts' ports.
    link_sightings: np.ndarray = field(default_factory=lambda: np.zeros(0, object), kw_only=True)
    port_sightings: np.ndarray = field(default_factory=lambda: np.zeros(0, object), kw_only=True)
    # Whether each switch's mirror worked for as long as it was seen to pass probes.
    mirrored: np.ndarray = field(default_factory=lambda: np.zeros(0, bool))
    standing: list[str] = field(default_factory=list)  # the open alerts that are not in doubt: see `Alerting.standing`
    gaps: dict[str, tuple[float, float]] = field(default_factory=dict)  # in those of `clean_s`: see `CleanSpell.gaps`
    # By kind and switch: for how long each notice that a new localizer inherits has gone without a new finding.
    unfound_s: dict[str, float] = field(default_factory=dict, kw_only=True)
    cell_size: int = 0  # the setting by which the fabric was divided; 0 if this is a view of all of it
    memory: bytes = b""  # see ledger/remembered.py. It is stored apart, so a view that is read back has none


class Publication(NamedTuple):
    """The ledger's revision at a call, and the view that it then held, unless the caller has that already."""

    revision: int
    view: Coverage | None
    fenced_by: int = 0  # the term of the cell's owner, if the caller's view was refused because of it
    others: Mapping[int, Coverage] = {}  # in a reading, the views of the cells after the first


class Owner(NamedTuple):
    """A localizer as it writes for a cell. The ledger refuses it once one with a later term has written."""

    cell: int
    cells: int  # how many there are
    term: int
    localizer: str  # breaks a tie


class Fenced(NamedTuple):
    """The answer to a write by a cell's former owner."""

    term: int  # of the present one
