"""Which runs of answers make a webhook's event be set aside."""

import base64
import itertools
import time
from collections.abc import Iterable
from contextlib import suppress
from types import SimpleNamespace

import pytest

from hopsight.config import Webhook
from hopsight.console.notify import webhooks
from hopsight.console.notify.courier import Undelivered
from hopsight.records import AlertEvent


@pytest.fixture
def set_aside_after_s(tmp_path, monkeypatch):
    """Tries one event at the slowest pace of retries, and gets those answers."""
    (tmp_path / "secret").write_bytes(b"whsec_" + base64.b64encode(bytes(32)))
    hook = Webhook.model_validate({"url": "http://127.0.0.1:1", "secret_file": tmp_path / "secret"})
    event = AlertEvent(switch="tor", seq=1, state="firing", kind="loss", at=time.time())
    clock = SimpleNamespace(now=0.0, time=time.time, monotonic=lambda: clock.now)
    monkeypatch.setattr(webhooks, "time", clock)

    def run(statuses: Iterable[int]) -> float | None:
        courier = webhooks.WebhookCourier("hook", hook, None, SimpleNamespace(release=lambda *_: None))
        for status in statuses:

            def refuse(*_, status=status) -> None:
                raise Undelivered("no", status)

            monkeypatch.setattr(courier, "_post", refuse)
            with suppress(Undelivered):
                courier._deliver(1, event, SimpleNamespace(position=0, rejected=(), accepted=0))
                return clock.now
            clock.now += courier.longest_retry_s
        return None

    return run


@pytest.mark.parametrize("answers", [(500,), (500, 502), (500, 500, 500, 503)])
def test_an_event_that_keeps_crashing_its_receiver_does_not_hold_back_the_rest_for_good(set_aside_after_s, answers):
    """The crash may also take the receiver down for a moment, or trip the proxy in front of it."""
    took_s = set_aside_after_s(itertools.islice(itertools.cycle(answers), 100))
    assert took_s and webhooks.CRASHING_FOR_S <= took_s <= 3 * webhooks.CRASHING_FOR_S


def test_a_500_on_the_way_down_and_one_on_the_way_up_set_nothing_aside(set_aside_after_s):
    assert set_aside_after_s([500, *[503] * 100, 500]) is None
