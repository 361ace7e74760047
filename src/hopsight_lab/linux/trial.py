"""What `make linux-lab` shows: trouble on hosts raises no alert, and 0.1% loss on a spine is named in time."""

import time
from collections.abc import Callable

from pydantic import BaseModel

from hopsight.api.client import Client
from hopsight.base.records import AlertEvent
from hopsight_lab.cluster.local import NotReady, wait_until_ready
from hopsight_lab.linux.site import RACKS, SPINES, LinuxSite

HOST_TROUBLE_S, PROMISE_S, AFTERMATH_S, HEALTHY_WITHIN_S = 15.0, 10.0, 3.0, 60.0
BROKEN = SPINES[1]


class Result(BaseModel):
    broken: str
    alerts_for_hosts: list[AlertEvent]
    alerts_for_loss: list[AlertEvent]
    seconds_to_alert: float | None
    counters: dict[str, dict[str, float]]

    @property
    def passed(self) -> bool:
        named = [alert.switch for alert in self.alerts_for_loss if alert.state == "firing"]
        in_time = self.seconds_to_alert is not None and self.seconds_to_alert <= PROMISE_S
        return not self.alerts_for_hosts and named == [self.broken] and in_time


def run_trial(site: LinuxSite, say: Callable[[str], None]) -> Result:
    client, (busy_rack, other_rack, _) = site.client, RACKS.values()
    site.nodes.start()
    wait_until_ready(site.nodes, client)
    _wait_until_healthy(client)
    say(f"all {client.coverage().switches} switches are healthy.")

    site.send_customer_packets(busy_rack[0], other_rack[0])
    deaf, lossy, _ = other_rack
    say(f"for {HOST_TROUBLE_S:g} s hosts load every core, {deaf} drops every probe and {lossy} one in five.")
    with site.busy(busy_rack), site.dropping(deaf, "input", "", 1), site.dropping(lossy, "input", "", 5):
        time.sleep(HOST_TROUBLE_S)
    _wait_until_healthy(client)
    before = client.alert_page()

    say(f"{BROKEN} starts to drop 0.1% of the packets that it sends down.")
    began_at = time.monotonic()
    with site.dropping(BROKEN, "forward", 'oifname "tor-*"', 1000):
        alerted = client.alert_page(before.cursor, PROMISE_S).events
        seconds = time.monotonic() - began_at
        time.sleep(AFTERMATH_S)
    return Result(
        broken=BROKEN,
        alerts_for_hosts=before.events,
        alerts_for_loss=client.alert_page(before.cursor).events,
        seconds_to_alert=seconds if alerted else None,
        counters=client.status().nodes,
    )


def _wait_until_healthy(client: Client) -> None:
    """Waits until every switch reads healthy. The promise is for covered switches. An alert ends the wait too, and the
    result then shows it."""
    deadline = time.monotonic() + HEALTHY_WITHIN_S
    while (coverage := client.coverage()).healthy < coverage.switches and not coverage.faulty:
        if time.monotonic() > deadline:
            reasons = [f"{s.switch}: {s.why}" for s in client.switches() if s.coverage != "healthy"]
            raise NotReady(f"not healthy after {HEALTHY_WITHIN_S:g} s: {'; '.join(reasons)}")
        time.sleep(0.2)
