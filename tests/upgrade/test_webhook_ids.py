"""An upgraded api node goes on with the deliveries of an earlier release, and may repeat an event that it sent."""

import json
import tarfile
from pathlib import Path
from types import SimpleNamespace

from hopsight.base.records import AlertEvent, Part
from hopsight.ledger.alerts.deliveries import Deliveries, Progress, Rejected, Spilled
from hopsight.notify.recoveries import Message
from hopsight.notify.signing import signed_headers


def test_the_repeat_has_the_id_that_the_release_gave_it() -> None:
    with tarfile.open(Path(__file__).with_name("samples") / "37749f4b.tar.xz") as sample:
        sent = json.load(sample.extractfile("answers.json"))["webhook"]
    events = [each["body"]["data"] for each in sent]
    repeats = [Message.of(AlertEvent.model_validate(event), event["generation"]) for event in events]
    assert [signed_headers(b"", each.body, 0)["webhook-id"] for each in repeats] == [each["id"] for each in sent] != []

    with_parts = AlertEvent.model_validate(events[0] | {"parts": [Part.model_validate(events[0])]})
    assert Message.of(with_parts, 0).data["parts"][0].keys() <= events[0].keys()


def test_a_record_that_ebbdb235_kept_whole_inside_another_reads_as_that() -> None:
    whole = Progress(position=90, rejected=(Rejected(70, "c"),), held=((5, "a"),), spilled={"a": Spilled(6, 40)})
    stored = json.dumps({"version": 1, "position": 4, "whole": whole.model_dump(exclude={"is_new"})}).encode()
    etcd = SimpleNamespace(read=lambda *_: ([SimpleNamespace(value=stored, version=0)], []))
    assert Deliveries(etcd).read("hook") == whole
