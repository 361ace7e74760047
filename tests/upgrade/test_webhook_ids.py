"""An event that 0.2.0 sent may be repeated by an upgraded api node."""

import json
import tarfile
from pathlib import Path

from hopsight.api.notify.recoveries import Message
from hopsight.api.notify.signing import signed_headers
from hopsight.base.records import AlertEvent, Part


def test_the_repeat_has_the_id_that_the_release_gave_it() -> None:
    with tarfile.open(Path(__file__).with_name("samples") / "37749f4b.tar.xz") as sample:
        sent = json.load(sample.extractfile("answers.json"))["webhook"]
    events = [each["body"]["data"] for each in sent]
    repeats = [Message.of(AlertEvent.model_validate(event), event["generation"]) for event in events]
    assert [signed_headers(b"", each.body, 0)["webhook-id"] for each in repeats] == [each["id"] for each in sent] != []

    with_parts = AlertEvent.model_validate(events[0] | {"parts": [Part.model_validate(events[0])]})
    assert Message.of(with_parts, 0).data["parts"][0].keys() <= events[0].keys()
