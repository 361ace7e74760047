"""Records as the bytes that etcd holds: MessagePack or JSON, compressed. Equal records give equal bytes.

Each has named fields and a version (`base/versions.py`). A record from before that is a list, and its reader names the
items in order.
"""

import json
from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise
from typing import Any, TypeVar

import msgpack
import numpy as np
import zstandard
from pydantic import BaseModel, ValidationError

from hopsight.base.records import AlertEvent, Coverage, Intent, Notice, Outcome, Reason, Seal, Suspect, Tally
from hopsight.base.versions import VERSION, NewerRecord, fields_of
from hopsight.ledger.etcd.calls import LedgerUnavailable, refusal_of_damage
from hopsight.ledger.etcd.damage import with_checksum_field

Model = TypeVar("Model", bound=BaseModel)

_ZSTD_LEVEL = 1
_JSON_HEAD = b'{"version":%d,' % VERSION
NOTICES_CACHED = 2**14  # chosen: five times as many as stand at 12,000 switches
_LISTED_VIEW = (
    "reasons floors notices nodes rechecks peers topology after_revision after_s clean_s suspects untested "
    "mirrored unused standing gaps off cell_size port_floors"
)
_PLAIN_IN_VIEW = "nodes", "topology", "after_revision", "after_s", "clean_s", "untested"
# An alert must reach a person even if a newer node has a new word for it. These are true of any alert, or page.
_IN_PLACE_OF_NEW_WORD = {"kind": "loss", "direction": "any", "severity": "critical", "state": "updated", "grew": "kind"}


def _compress(data: bytes) -> bytes:
    """Compresses with a checksum, since etcd's database has none."""
    return zstandard.ZstdCompressor(_ZSTD_LEVEL, write_checksum=True).compress(data)


def _decompress(data: bytes) -> bytes:
    try:
        return zstandard.decompress(data)
    except (zstandard.ZstdError, MemoryError) as error:
        raise refusal_of_damage(f"record: {error}") from error


def is_intact(record: bytes) -> bool:
    try:
        _decompress(record)
    except LedgerUnavailable:
        return False
    return True


def pack(**fields: object) -> bytes:
    # NumPy's scalars are the only values here that MessagePack does not know.
    return _compress(msgpack.packb({"version": VERSION, **fields}, default=lambda scalar: scalar.item()))


def unpack(data: bytes, in_order: str = "") -> dict[str, Any]:
    """`in_order` names the items of the list that such a record once was. Without it, that list is the one `items`."""
    record = msgpack.unpackb(_decompress(data))
    return _fields_of(record, in_order) if in_order or isinstance(record, dict) else {"items": record}


def _fields_of(record: Any, in_order: str = "") -> dict[str, Any]:
    try:
        return fields_of(record, in_order.split())
    except NewerRecord as error:
        raise LedgerUnavailable(str(error)) from error


def to_json(record: BaseModel) -> bytes:
    return _JSON_HEAD + record.model_dump_json().encode()[1:]


def from_json(kind: type[Model], text: bytes) -> Model:
    if text.startswith(b'{"version":') and not text.startswith(_JSON_HEAD):
        _fields_of(json.loads(text))
    return kind.model_validate_json(text)


def encode_plain(record: BaseModel) -> bytes:
    """For the kinds of record that earlier releases read as plain JSON. Its checksum is checked as it is read."""
    return with_checksum_field(to_json(record))


def decode_plain(kind: type[Model], text: bytes) -> Model:
    try:
        return from_json(kind, text)
    except ValueError as error:
        raise refusal_of_damage(f"{kind.__name__} record") from error


def encode_model(record: BaseModel) -> bytes:
    return _compress(to_json(record))


def decode_model(kind: type[Model], data: bytes) -> Model:
    return from_json(kind, _decompress(data))


def encode_intent(intent: Intent) -> bytes:
    return pack(batch=intent.batch, count=intent.count, plan=intent.plan)


def decode_intent(data: bytes) -> Intent:
    return _intent_in(unpack(data, "batch count plan"))


def _intent_in(fields: dict[str, Any]) -> Intent:
    return Intent(fields["batch"], fields["count"], fields["plan"])


def encode_seal(seal: Seal) -> bytes:
    # Gaps between exceptions are small, so with each byte of them in a plane of its own three planes are near empty.
    gaps = np.diff(seal.exceptions.astype("<u4"), prepend=np.uint32(0))
    planes = gaps.view(np.uint8).reshape(-1, 4).T.tobytes()
    intent, outcomes = vars(seal.intent), seal.outcomes.astype(np.uint8).tobytes()
    return pack(**intent, usual=int(seal.usual), planes=planes, outcomes=outcomes, paths=seal.paths)


def decode_seal(data: bytes) -> Seal:
    return decode_seals([data])[0]


def decode_seals(records: Sequence[bytes]) -> list[Seal]:
    """Decodes them together, since after each pass over a long array a thread must wait its turn at the interpreter."""
    seals = [unpack(data, "batch count plan usual planes outcomes paths") for data in records]
    sizes = [(memoryview(fields["planes"]), len(fields["planes"]) // 4) for fields in seals]
    planes = b"".join(own[plane * size : (plane + 1) * size] for plane in range(4) for own, size in sizes)
    gaps = np.frombuffer(planes, np.uint8).reshape(4, -1).T.copy().view("<u4").ravel()
    ends = np.cumsum([0, *(size for _, size in sizes)])
    starts = np.unique(ends)[:-1]
    gaps[starts[1:]] -= np.add.reduceat(gaps, starts, dtype=np.uint32)[:-1]  # so that each seal's sum begins at 0
    exceptions = np.cumsum(gaps, dtype=np.uint32)
    return [
        Seal(_intent_in(it), Outcome(it["usual"]), exceptions[a:b], np.frombuffer(it["outcomes"], "u1"), it["paths"])
        for it, (a, b) in zip(seals, pairwise(ends), strict=True)
    ]


def encode_alert(event: AlertEvent) -> bytes:
    return encode_model(event)


def decode_alert(data: bytes) -> AlertEvent:
    return alert_from_json(json_of(data))


def json_of(record: bytes) -> bytes:
    return _decompress(record)


def alert_from_json(text: bytes) -> AlertEvent:
    try:
        return from_json(AlertEvent, text)
    except ValidationError as error:
        fields = json.loads(text)
        for *path, name in (mistake["loc"] for mistake in error.errors() if mistake["type"] == "literal_error"):
            within = fields
            for step in path:
                within = within[step]
            within[name] = "fault" if "causes" in path else _IN_PLACE_OF_NEW_WORD.get(str(name))
        return AlertEvent.model_validate(fields)


def encode_coverage(view: Coverage) -> bytes:
    return pack(
        reasons=view.reasons.astype(np.uint8).tobytes(),
        floors=view.floors.astype("<f4").tobytes(),
        port_floors=view.port_floors.astype("<f2").tobytes(),
        mirrored=view.mirrored.tobytes(),
        is_off=view.is_off.tobytes(),
        own_reasons=view.own_reasons.astype(np.uint8).tobytes(),
        link_sightings=view.link_sightings.tolist(),
        port_sightings=view.port_sightings.tolist(),
        notices=[notice.model_dump() for notice in view.notices],
        suspects=[suspect.model_dump() for suspect in view.suspects],
        **{
            name: getattr(view, name)
            for name in (*_PLAIN_IN_VIEW, "rechecks", "peers", "standing", "gaps", "cell_size", "unfound_s")
        },
    )


def off_in_old_view(data: bytes) -> list[str]:
    """The switches that were off in maintenance, by a view from before `remembered.py`."""
    return unpack(data, _LISTED_VIEW).get("off", [])


def decode_coverage(data: bytes) -> Coverage:
    fields = unpack(data, _LISTED_VIEW)
    return Coverage(
        reasons=_known_reasons(fields["reasons"]),
        own_reasons=_known_reasons(fields.get("own_reasons", b"")),
        link_sightings=np.array(fields.get("link_sightings", ()), object),
        port_sightings=np.array(fields.get("port_sightings", ()), object),
        floors=np.frombuffer(fields["floors"], "<f4"),
        port_floors=np.frombuffer(fields.get("port_floors", b""), "<f2").astype(np.float32),
        mirrored=np.frombuffer(fields.get("mirrored", b""), bool),
        is_off=np.frombuffer(fields.get("is_off", b""), bool),
        notices=[*filter(None, map(_known_notice, map(msgpack.Packer().pack, fields["notices"])))],
        suspects=[Suspect(**suspect) for suspect in fields["suspects"]],
        rechecks={switch: Tally(*counts[:2]) for switch, counts in fields["rechecks"].items()},
        peers=Tally(*fields["peers"][:2]),
        standing=fields.get("standing", list(fields["clean_s"])),
        gaps={switch: tuple(seconds[:2]) for switch, seconds in fields.get("gaps", {}).items()},
        cell_size=fields.get("cell_size", 0),
        unfound_s=fields.get("unfound_s", {}),
        **{name: fields[name] for name in _PLAIN_IN_VIEW},
    )


def _known_reasons(data: bytes) -> np.ndarray:
    reasons = np.frombuffer(data, np.uint8)
    return np.where(reasons < len(Reason), reasons, np.uint8(Reason.newer_reason))


@lru_cache(NOTICES_CACHED)
def _known_notice(packed: bytes) -> Notice | None:
    """Decodes a notice; None if only a newer node has its kind. Most stand unchanged in view after view."""
    try:
        return Notice(**msgpack.unpackb(packed))
    except ValidationError:
        return None
