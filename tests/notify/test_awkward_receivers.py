"""Webhooks that are slow to fail, picky, or limited in rate, on a made-up clock."""

import base64
import itertools
import json
import random
import ssl
from collections.abc import Callable, Iterator
from functools import cache
from types import SimpleNamespace

import httpx
import pytest

from hopsight.base.config import Webhook
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.deliveries import Deliveries, Progress
from hopsight.ledger.alerts.state import AlertState
from hopsight.notify import webhooks
from hopsight.notify.notifier import Undelivered, retry_after_s

NO_ANSWER = "it took the request, and gave no answer"  # None is for one that cannot be reached
ONE_ALERT = [(0, "a", "firing"), (5, "b", "firing"), (6, "b", "acknowledged"), (20, "b", "resolved")]
UPDATED = [*ONE_ALERT[:2], (6, "b", "updated"), (20, "b", "resolved")]


def names_of(events: list[AlertEvent]) -> set[str]:
    return {f"{event.switch} {event.state}" for event in events}


class Run:
    """A stand-in for the notifier's clock, ledger and receiver. `answer` gives the status for an event, and may
    `wait`."""

    def __init__(self, notifier: Callable, events: list[tuple], answer: Callable, until: float, losses: list[bool]):
        self._generations = [SimpleNamespace(id=1, alerts=0, lost=lost) for lost in losses]
        self.now, self._until, self._answer, self.progress = 0.0, until, answer, Progress(position=0)
        self._events = [
            AlertEvent(switch=switch, seq=seq, state=state, kind="loss", at=at)
            for seq, (at, switch, state) in enumerate(events, 1)
        ]
        self.monotonic = self.time = lambda: self.now
        self.sleep = self.wait
        self.accepted: dict[str, float] = {}  # first, in that order
        self.accepted_before: set[str] = set()  # by the word of a stored record
        self.last_accepted: str | None = None
        self.history: list[str] = []  # those that it accepted as that, and so not as their switch's present state
        self.asked_at = -1.0
        self.alert_reader = SimpleNamespace(open_at=lambda position: AlertState().followed_by(self._events[:position]))
        self.notifier = notifier(self)
        self.notifier._post = self._post
        self.notifier._run()

    def wait(self, seconds: float) -> None:
        self.now += seconds
        if self.now > self._until:
            self.notifier.stop()

    def lineage(self) -> SimpleNamespace:
        first = SimpleNamespace(id=0)
        return SimpleNamespace(current=first, writer_of=lambda *_: first, after=lambda told: self._generations[told:])

    def alerts(self, cursor: int, wait_s: float = 0, limit: int = 1) -> SimpleNamespace:
        self.wait(0.01 + max(0, min([wait_s, *(event.at - self.now for event in self._events[cursor:])])))
        return SimpleNamespace(events=[event for event in self._events[cursor:][:limit] if event.at <= self.now])

    def read(self, *_: object) -> Progress:
        return self.progress

    claim = read

    def release(self, _: str, claim: Progress, changes: dict) -> None:
        self.progress = Progress.model_validate_json(claim.model_copy(update=changes).model_dump_json())

    def _post(self, _url: str, _headers: dict, body: bytes) -> None:
        data = json.loads(body)["data"]
        event = "{switch} {state}".format(**{"switch": "ledger", "state": "news"} | data.get("event", data))
        if isinstance(status := self._answer(self, event), Undelivered):
            raise status
        if status != 204:
            raise (
                Undelivered(status, was_sent=True)
                if status == NO_ANSWER
                else Undelivered(f"it answers {status}", status)
            )
        if "event" in data:
            assert json.loads(body)["type"] == f"history.{data['event']['state']}" and "state" not in data
            later = [each for each in self._events[data["event"]["seq"] :] if each.switch == data["event"]["switch"]]
            ends = [each for each in later if each.state in ("resolved", "firing") or event.endswith("resolved")]
            had = {*self.accepted, *self.accepted_before}
            assert event not in (*had, *self.history) and names_of(ends) & had
            self.history.append(event)
        else:
            self.accepted.setdefault(event, self.now)
            self.last_accepted = event
        self.notifier._clear_trouble()


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(ssl, "create_default_context", cache(ssl.create_default_context))  # or it is most of a run
    (tmp_path / "secret").write_bytes(b"whsec_" + base64.b64encode(bytes(32)))
    hook = Webhook.model_validate({"url": "http://127.0.0.1:1", "secret_file": tmp_path / "secret"})

    def notifier(world: Run) -> webhooks.WebhookNotifier:
        return webhooks.WebhookNotifier("hook", hook, world, world, clock=world)

    def start(events: list[tuple], answer: Callable, until: float = 200, lost=False, recovered=False) -> Run:
        return Run(notifier, events, answer, until, [lost] * (lost or recovered))

    return start


@pytest.mark.parametrize("events", [ONE_ALERT, ONE_ALERT[1:]], ids=["later", "its first"])
def test_a_receiver_that_is_down_with_slow_500s_gets_every_event_whenever_it_comes_back(run, events):
    for back_at in range(30, 150):

        def answer(world: Run, _: str, back_at: int = back_at) -> int:
            is_down = 4 < world.now < back_at
            world.wait(3 * is_down)
            return 500 if is_down else 204

        assert list(run(events, answer).accepted) == [f"{switch} {state}" for _, switch, state in events]


@pytest.mark.parametrize("events", [ONE_ALERT, ONE_ALERT[2:]], ids=["later", "its first"])
def test_a_rejected_event_does_not_use_up_a_limit_of_one_request_a_second(run, events):
    def answer(world: Run, event: str) -> int:
        if world.now < world.asked_at + 1:
            return 429
        world.asked_at = world.now
        return 422 if "acknowledged" in event else 204

    assert run(events, answer).accepted["b resolved"] < 25


def test_a_picky_receiver_is_not_called_failing_once_its_outage_is_over(run):
    def answer(world: Run, event: str) -> int:
        return 503 if 80 < world.now < 100 else 422 if event == "b firing" else 204

    assert not run([*ONE_ALERT[:2], (7, "c", "firing")], answer).notifier.trouble


@pytest.mark.parametrize("events", [[], ONE_ALERT[:2]])
def test_news_of_lost_writes_outlasts_a_spell_of_500s(run, events):
    for back_at in range(40, 150, 7):
        world = run(events, lambda world, _, back_at=back_at: 500 if world.now < back_at else 204, lost=True)
        assert "ledger news" in world.accepted and not world.notifier.trouble


@pytest.mark.parametrize("status", [400, 409, 422])
def test_news_of_lost_writes_that_is_rejected_comes_again_and_holds_up_no_alert(run, status):
    world = run(
        ONE_ALERT, lambda world, event: status if event == "ledger news" and world.now < 100 else 204, lost=True
    )
    assert world.accepted["a firing"] < 2.5 and 100 < world.accepted["ledger news"] < 115


def test_a_node_that_another_keeps_from_its_turn_does_not_call_the_receiver_up(run, monkeypatch):
    claims = (Progress(position=0, claimed=f"another {number}") for number in itertools.count())
    monkeypatch.setattr(Run, "read", lambda *_: next(claims))
    assert [run(ONE_ALERT, lambda *_: 204, until).notifier.is_up for until in (10, 20)] == [True, None]


def test_a_receiver_that_crashes_on_that_news_gets_its_alerts_and_is_not_called_failing(run):
    world = run(ONE_ALERT, lambda _, event: 500 if event == "ledger news" else 204, lost=True)
    assert world.accepted["b resolved"] < 40 and not world.notifier.trouble


@pytest.mark.parametrize("lost", [False, True])
def test_a_receiver_whose_two_backends_come_back_one_by_one_gets_everything(run, lost):
    for back_at, turn in itertools.product(range(40, 80, 3), (0, 1)):
        turns = itertools.count(turn)

        def answer(world: Run, _: str, back_at: int = back_at, turns: Iterator[int] = turns) -> int:
            is_down = (lost or world.now > 4) and world.now < (back_at if next(turns) % 2 else 170)
            return 500 if is_down else 204

        accepted = run(ONE_ALERT, answer, lost=lost, until=250).accepted
        assert "ledger news" in accepted if lost else len(accepted) == len(ONE_ALERT)


def down_until(back_at: float, knows_repeats: bool = False) -> Callable[[Run, str], int]:
    """A receiver that is down from second 4, with slow 500s. One that `knows_repeats` answers those without its
    backend."""

    def answer(world: Run, event: str) -> int:
        is_down = 4 < world.now < back_at and not (knows_repeats and event in world.accepted)
        world.wait(3 * is_down)
        return 500 if is_down else 204

    return answer


def names(events: list[tuple]) -> list[str]:
    return [f"{switch} {state}" for _, switch, state in events]


@pytest.mark.parametrize("events", [ONE_ALERT, UPDATED])
def test_one_that_is_down_for_over_ten_minutes_gets_every_event_in_order(run, events):
    for back_at in range(590, 720, 2):
        assert list(run(events, down_until(back_at), until=800).accepted) == names(events)


def test_a_receiver_that_is_down_for_over_a_day_and_a_hundred_alerts_gets_every_event_in_order(run):
    events = [(5 + n, f"tor-{n // 2}", "resolved" if n % 2 else "firing") for n in range(240)]
    world = run(events, down_until(88_000), until=88_200)
    assert sorted(world.accepted, key=lambda name: int(name.split()[0][4:])) == names(events)
    assert not (world.progress.rejected or world.progress.held or world.notifier.trouble)


NEVER_SURE = pytest.mark.parametrize(
    ("events", "knows_repeats"), [(UPDATED, True), (ONE_ALERT[2:], False)], ids=["it takes repeats", "acknowledgement"]
)


@NEVER_SURE
def test_no_event_is_lost_as_the_receiver_comes_back(run, events, knows_repeats):
    for back_at in range(30, 200):
        world = run(events, down_until(back_at, knows_repeats), until=300)
        assert (sorted([*world.accepted, *world.history]), world.last_accepted) == (sorted(names(events)), "b resolved")


@NEVER_SURE
def test_no_event_comes_late_as_the_receiver_comes_back(run, events, knows_repeats):
    for back_at in range(30, 200):
        assert list(run(events, down_until(back_at, knows_repeats), until=300).accepted) == names(events)


def test_one_that_crashes_on_two_events_of_a_switch_is_not_flooded(run):
    asked = []

    def answer(_: Run, event: str) -> int:
        asked.append(event)
        return 204 if "firing" in event else 500

    run(UPDATED, answer, until=130)
    assert len(asked) < 70


@pytest.mark.parametrize("status", [404, 500])
@pytest.mark.parametrize("lost", [False, True])
def test_news_of_the_ledger_outlasts_a_receiver_that_is_down_for_over_a_day(run, lost, status):
    world = run([], lambda world, _: status if world.now < 90_000 else 204, 90_030, lost, recovered=True)
    assert "ledger news" in world.accepted and not world.notifier.trouble


@pytest.mark.parametrize("status", [404, 500])
def test_a_receiver_that_knows_only_alerts_is_neither_held_up_by_a_recovery_nor_called_failing(run, status):
    def answer(world: Run, event: str) -> int:
        world.asked_at += event == "ledger news"
        return status if event == "ledger news" else 204

    assert not run([], answer, recovered=True).notifier.trouble
    world = run(ONE_ALERT, answer, recovered=True)
    assert world.accepted["a firing"] < 2.5 and world.asked_at < 25, "the news is tried once in 10 s"


def test_a_receiver_that_is_up_for_one_request_between_two_outages_loses_nothing(run):
    events = [(5, f"tor-{n}", "firing") for n in range(120)]

    def answer(world: Run, _: str) -> int:
        return 204 if world.now > 900 or (world.now > 300 and not world.accepted) else 500

    world = run(events, answer, until=920)
    assert world.accepted.keys() == set(names(events)) and not world.progress.rejected


@pytest.mark.parametrize("status", [404, 500])
@pytest.mark.parametrize("lost", [False, True])
def test_a_receiver_that_is_up_for_one_request_between_two_outages_loses_no_news_of_the_ledger(run, lost, status):
    def answer(world: Run, event: str) -> int:
        return 204 if world.now > 900 or (event == "a firing" and not world.accepted) else status

    assert "ledger news" in run(ONE_ALERT[:1], answer, 930, lost, recovered=True).accepted


@pytest.mark.parametrize("knows_repeats", [False, True])
def test_a_receiver_that_comes_and_goes_gets_every_event_and_is_left_with_just_the_open_alerts(run, knows_repeats):
    """That holds even if the receiver drops repeats by their ID, and does not look at `seq`."""
    for seed in range(60):
        draw, states = random.Random(seed), ("firing", "acknowledged", "updated", "resolved")
        events = [(draw.uniform(5, 400), f"tor-{n}") for n in range(3) for _ in range(3 + n % 2)]
        turns = {switch: iter(states) for _, switch in events}
        events = [(at, switch, next(turns[switch])) for at, switch in sorted(events)]

        def answer(world: Run, event: str, draw: random.Random = draw) -> int:
            world.wait(draw.random())
            is_up = world.now > 1500 or draw.random() < 0.03 or (knows_repeats and event in world.accepted)
            return 204 if is_up else 500

        world = run(events, answer, until=1600)
        assert {*world.accepted, *world.history} == set(names(events)) and not world.progress.rejected
        last = dict(name.split() for name in world.accepted)
        assert [switch for switch, state in last.items() if state == "resolved"] == ["tor-1"]


def test_a_node_that_cannot_reach_the_receiver_leaves_the_next_events_to_one_that_can(run, monkeypatch):
    """The other node takes a tenth of a second longer to hear of each."""
    events, asked_at = [(20 * n, f"tor-{n}", "firing") for n in range(5)], []

    def read(world: Run, *_: object) -> Progress:
        world.progress = Progress(position=sum(at + 0.1 < world.now for at, *_ in events))
        return world.progress

    def answer(world: Run, _: str) -> None:
        asked_at.append(world.now)
        world.wait(5)

    monkeypatch.setattr(Run, "read", read)
    monkeypatch.setattr(Run, "claim", lambda world, _, seen: seen if read(world) == seen else None)
    run(events, answer)
    assert len(asked_at) == 1


@pytest.mark.parametrize("answer_s", [0, 3])
def test_a_page_that_was_set_aside_has_its_turn_beside_another_switchs_hopeless_events_and_steady_news(run, answer_s):
    events = [(0, "a", "firing"), (5, "b", "firing"), (6, "b", "acknowledged"), (7, "b", "updated")]
    events += [(600, "c", "firing"), *((at, f"tor-{at}", "firing") for at in range(601, 1100, 7))]

    def answer(world: Run, event: str) -> int:
        is_refused = event.startswith("b ") or (event == "c firing" and world.now < 900)
        world.wait(answer_s * is_refused)
        return 500 if is_refused else 204

    assert run(events, answer, until=1100).accepted.get("c firing", 1100) < 960


def test_a_node_that_cannot_reach_the_receiver_seldom_takes_the_claim_for_a_rejected_event(run):
    asked_at = []

    def answer(world: Run, event: str) -> int | None:
        if world.now < 30:
            return 422 if event == "b acknowledged" else 204
        asked_at.append(world.now)
        world.wait(5)
        return None

    run(ONE_ALERT[:3], answer, until=330)
    assert 3 <= len(asked_at) <= 6


WAYS_TO_FAIL = {"hangs up": (NO_ANSWER, 0), "hangs": (NO_ANSWER, 5), "504": (504, 4)}
WAYS_TO_FAIL |= {str(status): (status, 0) for status in (302, 403, 404, 501, 502, 520)}


def failing_on(unwanted: str, status: object, took_s: float) -> Callable[[Run, str], object]:
    def answer(world: Run, event: str) -> object:
        world.wait(took_s * (event == unwanted))
        return status if event == unwanted else 204

    return answer


@pytest.mark.parametrize(("lost", "by_s"), [(False, 6), (True, 40)])
@pytest.mark.parametrize("way", [*WAYS_TO_FAIL, 401, 429, 503])
def test_however_a_receiver_fails_on_news_of_the_ledger_it_gets_every_alert(run, way, lost, by_s):
    answer = failing_on("ledger news", *WAYS_TO_FAIL.get(way, (way, 0)))
    world = run([*ONE_ALERT, (150, "c", "firing")], answer, lost=lost, recovered=True)
    assert list(world.accepted) == [*names(ONE_ALERT), "c firing"] and not world.notifier.trouble
    assert world.accepted["a firing"] < by_s and world.accepted["c firing"] < 156


@pytest.mark.parametrize("way", WAYS_TO_FAIL)
def test_however_a_receiver_fails_while_it_is_down_it_gets_every_event_in_order(run, way):
    status, took_s = WAYS_TO_FAIL[way]
    for back_at in range(30, 900, 29):

        def answer(world: Run, _: str, back_at: int = back_at) -> object:
            world.wait(took_s * (is_down := 4 < world.now < back_at))
            return status if is_down else 204

        assert list(run(UPDATED, answer, until=1000).accepted) == names(UPDATED)


@pytest.mark.parametrize("took_s", [0, 3])
def test_one_that_puts_off_everything_for_a_while_gets_each_switchs_events_in_order(run, took_s):
    events = [*UPDATED, (21, "c", "firing"), (22, "c", "resolved"), (23, "a", "resolved")]
    for back_at in range(30, 200, 3):

        def answer(world: Run, _: str, back_at: int = back_at) -> int:
            world.wait(took_s * (is_down := 4 < world.now < back_at))
            return 503 if is_down else 204

        accepted = list(run(events, answer, until=300).accepted)
        assert sorted(accepted, key=lambda name: name[0]) == sorted(names(events), key=lambda name: name[0])


@pytest.mark.parametrize("way", [*WAYS_TO_FAIL, 401, 429, 503])
@pytest.mark.parametrize("unwanted", names(ONE_ALERT))
def test_an_event_that_it_fails_on_holds_back_its_own_switch_and_no_other(run, way, unwanted):
    events, fails = [*ONE_ALERT, (100, "c", "firing"), (300, "d", "firing")], WAYS_TO_FAIL.get(way, (way, 0))
    behind = [name for name in names(events)[names(events).index(unwanted) :] if name[0] == unwanted[0]]
    world = run(events, failing_on(unwanted, *fails), until=400)
    assert list(world.accepted) == [name for name in names(events) if name not in behind]
    assert world.accepted["c firing"] < 100.1 + fails[1] and world.accepted["d firing"] < 300.1 + fails[1]
    assert f"the event of {unwanted[0]}" in world.notifier.trouble and world.progress.waiting == len(behind)

    def mended(world: Run, event: str) -> object:
        return failing_on(unwanted, *fails)(world, event) if world.now < 350 else 204

    world = run(events, mended, until=400)
    assert list(world.accepted)[-len(behind) :] == behind and not (world.progress.waiting or world.notifier.trouble)


def test_a_receiver_that_is_down_gets_a_retry_every_two_seconds_however_many_switches_wait(run):
    asked_at = []
    run([(0, f"tor-{n}", "firing") for n in range(20)], lambda world, _: asked_at.append(world.now) or 500, until=400)
    assert 40 <= sum(at > 300 for at in asked_at) <= 51


def test_a_receiver_that_is_busy_now_and_then_gets_the_ledgers_order(run):
    events, draw = [(n / 10, f"tor-{n}", "firing") for n in range(500)], random.Random(0)
    assert list(run(events, lambda *_: 503 if draw.random() < 0.1 else 204).accepted) == names(events)


@pytest.mark.parametrize(("asked_s", "waits_s"), [(45, 45), (10**9, 3600)])
def test_nothing_is_sent_for_as_long_as_retry_after_asks(run, asked_s, waits_s):
    asked_at = []

    def answer(world: Run, _: str) -> object:
        asked_at.append(world.now)
        return Undelivered("it answers 429", 429, retry_after_s=asked_s) if len(asked_at) == 1 else 204

    world = run(ONE_ALERT, answer, until=waits_s + 50)
    assert waits_s <= asked_at[1] - asked_at[0] < waits_s + 1 and len(world.accepted) == len(ONE_ALERT)
    assert not world.notifier.trouble


@pytest.mark.parametrize(
    ("asked", "seconds"),
    [("120", 120), ("Sun, 06 Nov 1994 08:50:07 GMT", 30), ("Sun, 06 Nov 1994 08:00:00 GMT", 0), ("-1", 0), ("soon", 0)],
)
def test_retry_after_is_seconds_or_a_date_by_the_receivers_clock(asked, seconds):
    assert retry_after_s(httpx.Headers({"retry-after": asked, "date": "Sun, 06 Nov 1994 08:49:37 GMT"})) == seconds


def test_after_a_410_nothing_more_is_sent_and_no_event_is_given_up(run):
    asked = []
    world = run(ONE_ALERT, lambda _, event: asked.append(event) or (204 if event == "a firing" else 410))
    assert (asked, world.progress.position) == (["a firing", "b firing"], 1) and "410" in world.notifier.trouble


@pytest.mark.parametrize(("limit", "by_s"), [(429, 75), (503, 90)])
@pytest.mark.parametrize("events", [ONE_ALERT, ONE_ALERT[2:]], ids=["later", "its first"])
def test_a_crashing_event_does_not_use_up_a_limit_of_one_request_a_second(run, events, limit, by_s):
    def answer(world: Run, event: str) -> int:
        if world.now < world.asked_at + 1:
            return limit
        world.asked_at = world.now
        return 500 if "acknowledged" in event and world.now < 150 else 204

    world = run([*events, (20, "c", "firing")], answer)
    assert world.accepted["c firing"] < by_s and list(world.accepted)[-2:] == ["b acknowledged", "b resolved"]


@pytest.mark.parametrize("repeats", [500, 503])
def test_one_that_crashes_on_an_event_and_takes_no_repeat_is_sent_none_and_gets_the_rest_once_mended(run, repeats):
    def answer(world: Run, event: str) -> int:
        asked_again.extend({event} & world.accepted.keys())
        return repeats if event in world.accepted else 500 if "acknowledged" in event and world.now < 640 else 204

    asked_again = list[str]()
    world = run(ONE_ALERT, answer, until=700)
    assert (list(world.accepted), asked_again) == (names(ONE_ALERT), []) and world.accepted["b resolved"] < 660


def test_an_event_that_waited_out_an_outage_and_then_crashes_the_receiver_holds_back_no_other_switch(run):
    events = [*UPDATED[1:], (30, "c", "firing"), (31, "c", "resolved")]
    world = run(events, lambda world, event: 500 if world.now < 60 or event == "b updated" else 204)
    assert world.accepted.keys() == {"b firing", "c firing", "c resolved"} and max(world.accepted.values()) < 75


@pytest.mark.parametrize("unwanted", ["b firing", "b resolved"])
@pytest.mark.parametrize("back_at", [21, 60, 90_000])
def test_an_event_that_is_refused_for_however_long_neither_reopens_nor_closes_a_later_alert(run, unwanted, back_at):
    events = [*ONE_ALERT, (21, "b", "updated")]  # which stands for the next alert, since each name must be its own
    world = run(events, lambda world, event: 500 if event == unwanted and world.now < back_at else 204, back_at + 15)
    assert (list(world.accepted), world.history, world.progress.rejected) == (names(events), [], ())


def test_many_events_that_it_always_puts_off_hold_back_no_other_switch(run):
    states = "firing", "acknowledged", "resolved"
    events = [(10 * step + n / 10, f"tor-{n}", state) for step, state in enumerate(states) for n in range(20)]
    events += [(22 + n / 10, f"leaf-{n}", "firing") for n in range(20)]
    world = run(events, lambda _, event: 401 if "acknowledged" in event else 204)
    assert world.accepted.keys() == {name for name in names(events) if "firing" in name}
    assert max(world.accepted.values()) < 60


def upgraded(monkeypatch, record: dict, accepted: set[str]) -> None:
    """The webhook's record is as ebbdb235 left it."""

    def read(world: Run, *_: object) -> Progress:
        if not world.progress.position:
            stored = SimpleNamespace(value=json.dumps({"version": 1, "flying": {}} | record).encode(), version=0)
            world.progress = Deliveries(SimpleNamespace(read=lambda *_: ([stored], []))).read("hook")
            world.accepted_before = accepted
        return world.progress

    monkeypatch.setattr(Run, "read", read)


@pytest.mark.parametrize("status", [404, 500, 503])
def test_a_receiver_that_does_not_know_history_is_neither_held_up_nor_flooded_nor_called_failing(
    run, monkeypatch, status
):
    events = [(0, f"tor-{n}", state) for n in range(8) for state in ("firing", "acknowledged", "resolved")]
    aside, asked_at = [[3 * n + 2, f"tor-{n}", False, True, False, 0, 3 * n + 3, True] for n in range(8)], []
    upgraded(monkeypatch, {"position": 24, "rejected": aside, "accepted": 24}, set(names(events)[2::3]))

    def answer(world: Run, event: str) -> int:
        asked_at.append(world.now)
        return status if "acknowledged" in event else 204

    world = run([*events, (2000, "tor-0", "updated")], answer, until=2200)
    assert world.accepted["tor-0 updated"] < 2001 and len(world.progress.rejected) == 8 and not world.notifier.trouble
    assert sum(at > 2100 for at in asked_at) <= 11


def test_what_ebbdb235_had_set_aside_is_still_sent(run, monkeypatch):
    """One event waited with its switch's next behind it, one was overtaken, and one's alert was over."""
    states = ["a firing", "a updated", "b firing", "b updated", "c firing", "c resolved"]
    aside = [[1, "a", True, True, True, None, 0, False], [3, "b", False, True, False, 0, 4, False]]
    aside.append([5, "c", False, True, False, 0, 6, True])
    old = {"position": 6, "rejected": aside, "held": [[2, "a"]], "accepted": 6}
    upgraded(monkeypatch, old, {"b updated", "c resolved"})
    world = run([(0, *name.split()) for name in states], lambda *_: 204)
    assert (list(world.accepted), world.history) == (states[:4], ["c firing"])
    assert not (world.progress.waiting or world.progress.rejected)


@pytest.mark.parametrize("status", [404, 500, 502, 503])
def test_a_receiver_that_was_down_gets_the_news_of_lost_writes_before_any_event(run, status):
    for back_at in range(1, 60):
        world = run(ONE_ALERT, lambda world, _, at=back_at: status if world.now < at + 0.5 else 204, 100, lost=True)
        assert next(iter(world.accepted)) == "ledger news" and len(world.accepted) == 1 + len(ONE_ALERT)


def test_news_that_crashes_the_receiver_does_not_use_up_a_limit_of_one_request_a_second(run):
    def answer(world: Run, event: str) -> int:
        if world.now < world.asked_at + 1:
            return 429
        world.asked_at = world.now
        return 500 if event == "ledger news" else 204

    assert run(ONE_ALERT, answer, lost=True).accepted["b resolved"] < 25


@pytest.mark.parametrize(("url", "sent_at"), [("http://127.0.0.1:1", 40), ("http://127.0.0.1:2", 30)])
def test_retry_after_goes_on_through_a_restart_but_not_to_a_new_url(run, tmp_path, url, sent_at):
    before = run(ONE_ALERT, lambda *_: Undelivered("it answers 503", 503, retry_after_s=40), until=5)

    def restarted(world: Run) -> webhooks.WebhookNotifier:
        world.now, world.progress = 30, before.progress
        hook = Webhook.model_validate({"url": url, "secret_file": tmp_path / "secret"})
        return webhooks.WebhookNotifier("hook", hook, world, world, clock=world)

    assert sent_at <= Run(restarted, ONE_ALERT, lambda *_: 204, 100, []).accepted["a firing"] < sent_at + 1


def test_retry_after_is_heeded_on_a_rejection(run):
    world = run(
        ONE_ALERT, lambda world, _: Undelivered("it answers 413", 413, retry_after_s=45) if world.now < 1 else 204
    )
    assert 45 <= min(world.accepted.values()) < 46


def test_a_node_that_another_keeps_from_its_turn_tells_of_that_ones_trouble(run, monkeypatch):
    claims = (Progress(position=0, claimed=f"another {number}", trouble="it hangs") for number in itertools.count())
    monkeypatch.setattr(Run, "read", lambda *_: next(claims))
    assert run(ONE_ALERT, lambda *_: 204, 20).notifier.detour == "it hangs"
