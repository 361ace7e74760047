"""What a later release may store is read as far as this one knows it, or refused with the reason."""

import json
from collections.abc import Callable

import msgpack
import numpy as np
import pytest
import zstandard

from hopsight.base.records import AlertEvent, Coverage, Intent, Maintenance, Notice, Outcome, Reason, Seal
from hopsight.base.versions import NewerRecord
from hopsight.ledger import codec, topologies
from hopsight.ledger.alerts.deliveries import Progress, Rejected
from hopsight.ledger.client import LedgerUnavailable
from hopsight.plan.rounds import NICS, Avoided, Plan, segment

INTENT = Intent(1 << 22, 9, b"plan")
SEAL = Seal(INTENT, Outcome.answered, np.array([3], np.uint32), np.array([2], np.uint8))
VIEW = Coverage(np.zeros(2, np.uint8), np.ones(2, np.float32), [Notice(kind="hosts_off", switch="a", text="off")])
ALERT = AlertEvent(switch="a", seq=1, state="updated", kind="down", at=1.0)
PACKED = [
    (INTENT, codec.encode_intent, codec.decode_intent),
    (SEAL, codec.encode_seal, codec.decode_seal),
    (VIEW, codec.encode_coverage, codec.decode_coverage),
]


def amended(stored: bytes, **fields: object) -> bytes:
    return zstandard.compress(msgpack.packb({"later": [1]} | msgpack.unpackb(zstandard.decompress(stored)) | fields))


def amended_json(stored: bytes, **fields: object) -> bytes:
    return json.dumps(json.loads(stored) | {"later": [1]} | fields, separators=(",", ":")).encode()


@pytest.mark.parametrize(("record", "encode", "decode"), PACKED, ids=["intent", "seal", "view"])
def test_a_new_field_is_skipped_and_a_new_version_refused(record: object, encode: Callable, decode: Callable):
    assert encode(decode(amended(encode(record)))) == encode(record)
    with pytest.raises(LedgerUnavailable, match="a newer hopsight wrote a record of version 2"):
        decode(amended(encode(record), version=2))


def test_a_new_field_is_skipped_and_a_new_version_refused_in_json():
    work = Maintenance(switch="a", by="ada", at=1.0)
    assert codec.from_json(Maintenance, amended_json(codec.to_json(work))) == work
    with pytest.raises(LedgerUnavailable, match="version 2"):
        codec.from_json(Maintenance, amended_json(codec.to_json(work), version=2))
    progress = Progress(position=2, rejected=(Rejected(1, "a"),))
    assert (
        codec.from_json(Progress, amended_json(codec.to_json(progress), rejected=[[*Rejected(1, "a"), 7]])) == progress
    )


def test_an_alert_in_new_words_still_pages():
    either = {"causes": [{"kind": "gremlins", "switches": ["a"], "text": "gremlins"}]}
    newer = amended_json(codec.to_json(ALERT), kind="delay", grew="spread", either=either, parts=[{"kind": "delay"}])
    event = codec.decode_alert(zstandard.compress(newer))
    assert (event.kind, event.parts[0].kind, event.either.causes[0].text) == ("loss", "loss", "gremlins")
    assert event.calls_anew(ALERT)


def test_a_switch_with_a_new_reason_is_not_healthy_and_a_new_notice_is_skipped():
    notices = [VIEW.notices[0].model_dump() | {"kind": kind, "later": 1} for kind in ("gremlins", "hosts_off")]
    view = codec.decode_coverage(amended(codec.encode_coverage(VIEW), reasons=bytes([0, 200]), notices=notices))
    assert [Reason(reason).coverage for reason in view.reasons] == ["healthy", "unobserved"]
    assert view.notices == VIEW.notices


def test_a_plan_whose_rows_have_gained_a_column():
    plan = Plan(0, Plan.of(0, [segment(NICS, 4, 5), segment(NICS, 6, 7)]).segments, avoided=Avoided((1,), (2,)))
    rows = b"".join(row.tobytes() + b"a column" for row in plan.segments)
    newer = {"later": 1, "segments": rows, "row_bytes": [len(rows) // 2, 0], "avoided": [*plan.avoided, [3]]}
    read = Plan.decode(msgpack.packb(msgpack.unpackb(plan.encode()) | newer))
    assert (read.segments.tolist(), read.avoided, read.is_old) == (plan.segments.tolist(), plan.avoided, False)
    with pytest.raises(NewerRecord):
        Plan.decode(msgpack.packb(msgpack.unpackb(plan.encode()) | {"version": 2}))


def test_a_plan_keeps_both_row_lengths_that_any_reader_of_its_version_may_take():
    fields = msgpack.unpackb(Plan.of(0, []).encode())
    assert (fields["version"], len(fields["row_bytes"])) == (1, 2)


def test_a_topology_with_a_new_table(site):
    stored = topologies.encode(site.fabric)
    lists = codec.unpack(stored)["lists"] | {"vlans": ["7"]}
    assert topologies.decode(amended(stored, lists=lists)).fingerprint == site.fabric.fingerprint


def test_a_stored_notice_of_the_kind_that_was_renamed_is_read_as_the_new_kind():
    stored = Notice.model_construct(kind="out_of_service", switch="a", text="off")
    view = codec.decode_coverage(codec.encode_coverage(Coverage(VIEW.reasons, VIEW.floors, [stored])))
    assert [notice.kind for notice in view.notices] == ["unreachable"]
