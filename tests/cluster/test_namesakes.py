"""A second process is started under a node's name, on a machine with another uptime. It can send, but mail for that
name still goes to the first."""

import pytest

from hopsight.cluster.liveness import Liveness
from hopsight.cluster.messages import ANALYZER, PROBER

STEP_S = 0.01


@pytest.mark.parametrize("lead_s", [-500, 86_400])
def test_a_namesake_does_not_leave_a_node_deaf_while_others_count_on_it(lead_s):
    analyzer, prober, namesake = Liveness("analyzer/a"), Liveness("prober/p"), Liveness("prober/p")
    routes, heard = [(analyzer, prober, 0), (prober, analyzer, 0), (namesake, analyzer, lead_s)], []
    for sender, receiver, _ in routes:
        sender.meet(receiver.label)
    for step in range(2000):
        now = 1000 + step * STEP_S
        for sender, receiver, own_lead_s in routes[: 2 if step < 507 else 3]:

            def send(label: str, sender=sender, receiver=receiver, own_now=now + own_lead_s, now=now) -> None:
                receiver.believes(sender.header_for(label, own_now), now)

            sender.beat(now + own_lead_s, send)
        heard.append((bool(analyzer.live(PROBER)), bool(prober.live(ANALYZER))))
    assert set(heard[200:]) == {(True, True)}
