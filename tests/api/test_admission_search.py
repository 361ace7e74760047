"""Seeded outages, in which api nodes that have read any part of the past must decide as a ledger that knows it all."""

import random
import time

import pytest

from hopsight.base.records import AlertEvent
from tests.api.test_admission_without_the_ledger import Outage, work

PEERS = {"leaf": "spine", "spine": "leaf", "tor": None}


class Truth:
    """The promises about maintenance and links, with nothing unknown."""

    def __init__(self, chance: random.Random) -> None:
        self.events, self.worked_on, self._chance = list[AlertEvent](), set[str](), chance

    def last(self, switch: str | None) -> AlertEvent | None:
        return next((event for event in reversed(self.events) if event.switch == switch), None)

    def is_open(self, switch: str | None) -> bool:
        return (last := self.last(switch)) is not None and last.state != "resolved"

    def draw(self) -> AlertEvent:
        last = self.last(switch := self._chance.choice([*PEERS]))
        state = self._chance.choice(["updated", "updated", "resolved"]) if self.is_open(switch) else "firing"
        grew = self._chance.choice([None, "loss"]) if state == "updated" else None
        said = {"state": state, "kind": "loss", "peer": PEERS[switch], "grew": grew}
        return AlertEvent(switch=switch, seq=last.seq + 1 if last else 1, at=time.time(), **said)

    def takes(self, event: AlertEvent) -> bool:
        pages = event.state == "firing" or event.grew
        is_twin = event.state == "firing" and self.is_open(event.peer)
        if is_taken := not (is_twin or (pages and self.worked_on & {event.switch, event.peer})):
            self.events.append(event)
        return is_taken

    def page_of(self, switch: str) -> tuple[int, int]:
        own = [event for event in self.events if event.switch == switch]
        fired = max(event.seq for event in own if event.state == "firing")
        return fired, max(event.seq for event in own if event.seq == fired or event.grew)


@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_whatever_each_node_has_missed_they_admit_and_page_what_the_ledger_would(tmp_path, monkeypatch, first_seed):
    monkeypatch.setattr("os.fdatasync", lambda _: None)
    for seed in range(first_seed, first_seed + 50):
        truth, outage = Truth(chance := random.Random(seed)), Outage(tmp_path / str(seed))
        pasts = [(2, (), ())]
        for revision in range(3, chance.randint(3, 15)):
            if chance.random() < 0.3:
                truth.worked_on ^= {chance.choice([*PEERS])}
            else:
                truth.takes(truth.draw())
            pasts.append((revision, tuple(map(work, sorted(truth.worked_on))), tuple(truth.events)))
        readings = chance.sample([pasts[-1], chance.choice(pasts)], 2)
        for node, reading in zip(outage.nodes, readings, strict=True):
            outage.has_read(node, *reading)
        owners = {switch: outage.localizer(*(it for it in truth.events if it.switch == switch)) for switch in PEERS}
        for _ in range(8):
            event = truth.draw()
            is_kept = owners[event.switch].append_alert(event, None, bool(event.grew))
            assert is_kept == truth.takes(event), seed
            if is_kept:
                pages = [truth.page_of(event.switch)] * 2 if truth.is_open(event.switch) else []
                assert outage.pages(event.switch) == pages, seed
