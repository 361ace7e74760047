"""Every key that hopsight keeps in etcd. A name that ends in a slash is a prefix.

A counter has no value: its count is the number of times that it was put, which etcd keeps for every key.
"""

from collections.abc import Sequence

from hopsight.ledger.etcd.calls import ABSENT_KEY, GENERATION_KEY, Message, refusal_of_damage
from hopsight.ledger.etcd.damage import ALERT_COUNTER_KEY, CHECKED, TRIMMED_KEY, with_checksum, without_checksum

ROOT = b"hopsight/"  # of all of them
LAST_EPOCH = CHECKED + b"last-epoch"  # that was given or skipped
EPOCH_COUNTER = b"hopsight/epochs"  # this and the next are only read: their sum was the last while all were long
EPOCHS_SKIPPED = b"hopsight/epochs-skipped"
PROBER = b"hopsight/prober/"  # name -> its current epoch, and the one before if it used that up
FENCE = b"hopsight/fence/"  # epoch -> its last committed batch; deleted when it is no longer its prober's
LENT = CHECKED + b"lent/"  # reserved epoch -> the last of its batches that has been opened: see lent.py
OPEN = b"hopsight/open/"  # batch -> Intent, until it is sealed

SEAL_COUNTER = b"hopsight/seals"  # the position of the last seal: positions count from 1, without gaps
SEAL = b"hopsight/seal/"  # batch -> Seal, until it is trimmed
SEAL_ORDER = b"hopsight/order/"  # hint/batch -> nothing; its revision orders the seals, and is cheap to scan
HINT_SLACK = 64  # a hint is a count of seals that its writer had seen, at most this far below the seal's position
TRIMMED = TRIMMED_KEY  # the position up to which seals are only in the archive
SEGMENT = b"hopsight/segment/"  # last position -> Segment, the archive's table of contents
LAST_SEGMENT = b"hopsight/last-segment"  # a copy of the newest Segment
ARCHIVE = b"hopsight/archive"  # the ID that the one true archive holds
LEDGER_ID = CHECKED + b"ledger-id"  # in the names of the files that it writes: see archive/owners.py
OWNED_ID = b"hopsight/owned-id/"  # that ID, or one of a ledger that this one replaced -> nothing
ARCHIVE_CLOCK = CHECKED + b"archive-clock"  # milliseconds: see archive/clock.py
UNLISTED_SINCE = CHECKED + b"unlisted-since"  # seconds by that clock, at the first sweep after a founding or a loss
UNLISTED_ENDS = b"hopsight/unlisted-ends"  # the last Segment of each run of files that a loss has left unlisted
AGE_MARK = b"hopsight/age-mark/"  # a time by that clock -> nothing; it was put before then: see ages.py
ARCHIVE_OFFER = b"hopsight/archive-offer/"  # api node -> the ID that it left in its folder, before one was adopted
HOLE = b"hopsight/hole/"  # last position -> a sentence, while that Segment's file is missing or damaged

ALERT_COUNTER = ALERT_COUNTER_KEY
ALERT = b"hopsight/alert/"  # position -> AlertEvent, until it is moved to the archive: see alerts/mover.py
LATEST_ALERT = b"hopsight/latest/"  # switch -> its last AlertEvent; put once for each `seq`
DELIVERY = b"hopsight/delivery/"  # webhook -> Progress through the alerts
ROUTED = b"hopsight/routed/"  # switch, NUL, a hash of a page's own labels -> Routed: see alerts/routed.py
PAGED = b"hopsight/paged"  # Paged: see alerts/paged.py
OUTLASTED = CHECKED + b"outlasted/"  # switch and api node -> the last loss of writes before which it saw no end
ALERTS_OPEN = b"hopsight/alerts-open/"  # a page's last position -> the alerts open then: see alerts/summaries.py
ALERTS_INDEX = b"hopsight/alerts-index/"  # the same -> its events, by switch and by probe
ALERTS_FILE = b"hopsight/alerts-file/"  # the same -> the name of its file in the archive
ALERTS_PACK = b"hopsight/alerts-pack/"  # last position -> some events of such a file: see alerts/packed.py
EVENTS_PER_PACK = 100  # a part of the stored form. A whole page of large events could pass etcd's limit on a request
ALERTS_MOVED = CHECKED + b"alerts-moved"  # the position up to which only the alerts that were then open are in etcd
CURVE = b"hopsight/curve/"  # switch -> its last alert's loss over time

TOPOLOGY = b"hopsight/topology/"  # fingerprint -> the keys of its parts: see topologies.py
APPLIED = b"hopsight/applied-topology"  # Applied: see applied.py
TOPOLOGY_RETIRED = CHECKED + b"topology-retired/"  # fingerprint -> the last seal's position, as it left the ledger
TOPOLOGY_PART = b"hopsight/topology-part/"  # fingerprint/checksum/offset -> bytes

MAINTENANCE = b"hopsight/maintenance/"  # switch -> Maintenance, as JSON, until it ends
LINK_MAINTENANCE = b"hopsight/link-maintenance/"  # switch, NUL, peer -> Work, likewise
LINK_MAINTENANCE_ENDED = b"hopsight/link-maintenance-ended/"  # link -> Ended, for a minute: see repairs/ended.py
MAINTENANCE_LEFT = b"hopsight/maintenance-left/"  # api node -> Note: see repairs/countdown.py
MAINTENANCE_CHANGED = b"hopsight/maintenance-changed/"  # either name -> nothing; put at each start and end

LABEL = b"hopsight/label/"  # KEY=VALUE -> Label
LABEL_CHANGE = b"hopsight/label-change/"  # KEY=VALUE, NUL, a slash and a number -> LabelChange
LABEL_STAGED = b"hopsight/label-staged/"  # an import's ID, a slash and KEY=VALUE -> Label
LABEL_IMPORT = b"hopsight/label-import"  # LabelImport, from its commit until it is in the labels' own records
LABEL_IMPORTED = b"hopsight/label-imported/"  # the ID of each import that was committed lately
LABELS_CHANGED = b"hopsight/labels-changed"  # a new value at each change
TIMELINE = b"hopsight/timeline/"  # width/start/fingerprint -> Stretch: see repairs/timeline.py
TIMELINE_SWITCHES = b"hopsight/timeline-switches/"  # fingerprint -> a hash of each switch's name and wiring
VERIFYING = b"hopsight/verifying/"  # ID -> Verification, until it has its result
VERIFY_COUNTS = b"hopsight/verify-counts/"  # ID/sender -> what became of one prober's probes, likewise
VERIFIED = b"hopsight/verified/"  # ID -> its result
DELAY = b"hopsight/delay/"  # prober -> its last DelayReport

CONTROLS = b"hopsight/controls"  # Controls: see controls.py
CONTROLS_LOG = CONTROLS + b"-log/"  # number -> Change
CONTROLS_REPEAT = CONTROLS + b"-repeat/"  # a digest -> the last Change that asked for what held already
RULES_IN_DOUBT = b"hopsight/rules-in-doubt/"  # itself put at a loss; node -> nothing, once it has looked for lost rules
CONTROLS_STAMP = CHECKED + b"controls-stamp"  # that of the present Controls

CLUSTER_MARK = b"hopsight/cluster/"  # a digest of a secret -> nothing: see cluster_mark.py
MEMBER = b"hopsight/member/"  # name -> transport address
COVERAGE = b"hopsight/coverage"  # the newest Coverage of the first cell
CELL_COVERAGE = COVERAGE + b"/"  # cell -> that of each of the others
OWNER = CHECKED + b"owner/"  # cell -> the term and the name of its last writer: see owners.py
COVERAGE_NAMES = COVERAGE + b"-names"  # only read: a topology and its switches, from before MEMORY
MEMORY = b"hopsight/memory/"  # cell -> Memory: see remembered.py
DISK_FULL = b"hopsight/disk-full"  # a sentence, while a store is short of disk
DISK_CHECKED = b"hopsight/disk-checked"  # put whenever DISK_FULL is set or cleared
COMPARED = b"hopsight/compared"  # its revision is the one at which the stores compare their contents
RECOVERED = b"hopsight/recovered"  # a new value whenever the stores start again without a quorum
GENERATION = GENERATION_KEY  # the ID of the present one: see lineage.py
GENERATION_OCCASION = b"hopsight/generation-occasion"  # the recovery for which the stores last began one
LINEAGE = CHECKED + b"lineage/"  # ID -> Generation, as JSON
REACHED = CHECKED + b"reached/"  # api node -> Reached, as a number: see reached.py
LOST = b"hopsight/lost"  # the last LostWrites, as JSON
NOTHING = ABSENT_KEY


def digits(number: int) -> bytes:
    """Sorts as the number does, and can be read in etcdctl."""
    return b"%020d" % number


def checked_digits(number: int) -> bytes:
    """A number with its checksum, as the value of a key under CHECKED."""
    return with_checksum(digits(number))


def numbered(prefix: bytes, number: int) -> bytes:
    return prefix + digits(number)


def order_entry(hint: int, batch: int) -> bytes:
    return numbered(numbered(SEAL_ORDER, hint) + b"/", batch)


def named(prefix: bytes, name: str) -> bytes:
    return prefix + name.encode()


def number_of(stored: bytes) -> int:
    """The number in some `digits` that a store gave. Raises LedgerUnavailable, like the other readers here."""
    if not stored.isdigit():
        raise refusal_of_damage("number")
    return int(stored)


def text_of(stored: bytes) -> str:
    try:
        return stored.decode()
    except UnicodeDecodeError as error:
        raise refusal_of_damage("text") from error


def number_in(key: bytes) -> int:
    return number_of(key.rpartition(b"/")[2])


def name_in(prefix: bytes, key: bytes) -> str:
    return text_of(key.removeprefix(prefix))


def number_held(key_values: Sequence[Message]) -> int:
    """The value of a key that holds `digits`; 0 if it does not exist."""
    return number_of(without_checksum(key_values[0].value)) if key_values else 0


def value_held(key_values: Sequence[Message]) -> bytes:
    """The value that was read for a key; empty if the key does not exist."""
    return key_values[0].value if key_values else b""
