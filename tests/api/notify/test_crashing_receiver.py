"""Which runs of answers make a webhook's event be set aside."""

import base64
import itertools
import time
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from types import SimpleNamespace

import pytest

from hopsight.api.notify import patience, webhooks
from hopsight.api.notify.notifier import Undelivered
from hopsight.base.config import Webhook
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.deliveries import Progress


@pytest.fixture
def set_aside_after_s(tmp_path):
    """Tries one event at the slowest pace of retries, and gets those answers. If an event was `accepted` before it,
    that one's repeats get `repeats`."""
    (tmp_path / "secret").write_bytes(b"whsec_" + base64.b64encode(bytes(32)))
    hook = Webhook.model_validate({"url": "http://127.0.0.1:1", "secret_file": tmp_path / "secret"})
    events = [AlertEvent(switch=name, seq=1, state="firing", kind="loss", at=time.time()) for name in ("leaf", "tor")]
    clock = SimpleNamespace(now=0.0, time=time.time, monotonic=lambda: clock.now, sleep=lambda _: None)

    def run(statuses: Iterable[int], accepted: int = 0, repeats: int = 204) -> float | None:
        answers, changed = deque(statuses), {}
        lineage = SimpleNamespace(after=lambda _: [], writer_of=lambda *_: SimpleNamespace(id=0))
        ledger = SimpleNamespace(
            lineage=lambda: lineage,
            alerts=lambda cursor, *_, limit: SimpleNamespace(events=events[cursor:][:limit]),
            read=lambda _: Progress(position=1, accepted=accepted),
            claim=lambda _, seen: seen,
            release=lambda _, __, changes: changed.update(changes),
        )

        def answer(_url: str, _headers: dict, body: bytes) -> None:
            if (status := repeats if b'"leaf"' in body else answers.popleft()) != 204:
                raise Undelivered("no", status)

        notifier = webhooks.WebhookNotifier("hook", hook, ledger, ledger, clock=clock)
        notifier._post = answer
        while answers:
            with suppress(Undelivered):
                notifier._step()
            if changed.get("rejected"):
                return clock.now
            clock.now += notifier.longest_retry_s
        return None

    return run


@pytest.mark.parametrize("answers", [(500,), (500, 502), (500, 500, 500, 503)])
def test_an_event_that_keeps_crashing_its_receiver_does_not_hold_back_the_rest_for_good(set_aside_after_s, answers):
    """The crash may also take the receiver down for a moment, or trip the proxy in front of it."""
    took_s = set_aside_after_s(itertools.islice(itertools.cycle(answers), 100))
    assert took_s and patience.CRASHING_FOR_S <= took_s <= 3 * patience.CRASHING_FOR_S


@pytest.mark.parametrize("answers", [(500,), (500, 502), (500, 500, 500, 503)])
def test_nor_does_it_once_the_receiver_has_accepted_one_and_takes_its_repeat(set_aside_after_s, answers):
    """The repeat takes a turn, and the last tries follow it."""
    took_s = set_aside_after_s(itertools.islice(itertools.cycle(answers), 100), accepted=1)
    last_tries_s = patience.LAST_TRIES * webhooks.WebhookNotifier.longest_retry_s * len(answers) / answers.count(500)
    assert took_s and patience.CRASHING_FOR_S + last_tries_s <= took_s <= 3 * patience.CRASHING_FOR_S + last_tries_s


@pytest.mark.parametrize("repeats", [500, 502, 503])
def test_if_the_repeat_fails_too_the_event_waits_for_ten_minutes(set_aside_after_s, repeats):
    took_s = set_aside_after_s([500] * 100, accepted=1, repeats=repeats)
    assert took_s and patience.DOWN_FOR_S <= took_s <= patience.DOWN_FOR_S + patience.CRASHING_FOR_S


@pytest.mark.parametrize("accepted", [0, 1])
def test_a_500_on_the_way_down_and_one_on_the_way_up_set_nothing_aside(set_aside_after_s, accepted):
    assert set_aside_after_s([500, *[503] * 100, 500], accepted) is None
