"""News of a recovery lists the open alerts. Sent late, it would have the receiver close those that came since."""

import base64
from types import SimpleNamespace

import pytest

from hopsight.base.config import Webhook
from hopsight.ledger.alerts.deliveries import Progress
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.notify import webhooks


@pytest.mark.parametrize(("paused_s", "told"), [(0, ["ledger.recovered"]), (webhooks.CLAIM_S + 1, [])])
def test_a_node_that_was_paused_until_its_claim_could_be_taken_over_sends_no_news(tmp_path, paused_s, told):
    (tmp_path / "key").write_bytes(b"whsec_" + base64.b64encode(bytes(32)))
    (tmp_path / "key").chmod(0o600)
    now, sent, lineage = [0.0], [], Lineage((Generation(), Generation(id=1)))

    def claim(_: str, progress: Progress) -> Progress:
        now[0] += paused_s
        return progress

    notifier = webhooks.WebhookNotifier(
        "hook",
        Webhook(url="http://127.0.0.1:1/", secret_file=tmp_path / "key"),
        SimpleNamespace(lineage=lambda: lineage, alert_reader=SimpleNamespace(open_at=lambda _: AlertState())),
        SimpleNamespace(read=lambda _: Progress(position=0), claim=claim, release=lambda *_: None),
        clock=SimpleNamespace(monotonic=lambda: now[0]),
    )
    notifier._send = lambda message: sent.append(message.type)
    notifier._step()
    assert sent == told
