"""A request that is held up on its way to a store must not take effect when it arrives."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import pytest

from hopsight.base.records import Maintenance
from hopsight.ledger.alerts.deliveries import Deliveries
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import Member, Message
from hopsight.ledger.etcd.channels import CallFailed

pytestmark = pytest.mark.cluster

PAST_A_DEADLINE_S = 3.0


class HeldWrites:
    """Stands between a client and the stores, and keeps a copy of each write to deliver later."""

    def __init__(self, ledger: Ledger) -> None:
        self.ledger, self._held = ledger, []

    @contextmanager
    def holding(self, also_deliver: bool) -> Iterator[None]:
        call = self.ledger.etcd.call

        def intercept(method: str, request: Message) -> Message:
            if method == "KV/Txn" and not all(op.HasField("request_range") for op in request.success):
                self._held.append(request)
                if not also_deliver:
                    raise LedgerUnavailable("timed out")
            return call(method, request)

        with pytest.MonkeyPatch.context() as patch, suppress(LedgerUnavailable):
            patch.setattr(self.ledger.etcd, "call", intercept)
            yield

    def deliver(self, member: Member) -> None:
        assert self._held
        for request in self._held:
            with suppress(CallFailed):
                member.call("KV/Txn", request, 1)


def work(**fields: float) -> Maintenance:
    return Maintenance(switch="tor", by="ada", at=time.time(), **fields)


def test_a_paused_store_does_not_start_maintenance_that_has_ended(stores):
    leader = stores.leader()
    follower = next(name for name in stores.names if name != leader)
    ledger = stores.connect()
    ledger.etcd.members.sort(key=lambda member: member.address != stores.config.stores[follower].client.reach)
    ledger.members()
    stores.supervisor.pause(follower)
    ledger.start_maintenance(work())
    ledger.end_maintenance("tor")
    stores.supervisor.resume(follower)
    time.sleep(1)
    assert ledger.maintenance() == []
    assert ledger.append_alert(stores.alert("tor", 1))


def test_a_copy_of_a_write_does_not_undo_the_next_write(stores):
    ledger, member = stores.ledger, stores.ledger.etcd.members[0]
    cases: list[tuple[Callable, Callable, Callable]] = [
        (lambda: ledger.start_maintenance(work()), lambda: ledger.end_maintenance("tor"), ledger.maintenance),
        (lambda: ledger.end_maintenance("tor"), lambda: ledger.start_maintenance(work()), ledger.maintenance),
        (lambda: ledger.register("node", "old:1"), lambda: ledger.register("node", "new:1"), ledger.members),
    ]
    for first, second, read in cases:
        for confirmed in (True, False):
            held = HeldWrites(ledger)
            with held.holding(also_deliver=confirmed):
                first()
            second()
            expected = read()
            held.deliver(member)
            assert read() == expected


def test_writes_that_timed_out_do_not_apply_seconds_later(stores):
    ledger, history, deliveries = stores.ledger, stores.history(), Deliveries(stores.ledger.etcd)
    assert ledger.append_alert(stores.alert("spine", 1))
    deliveries.begin("hook", 0)
    progress, epoch, held = deliveries.read("hook"), ledger.new_epoch("prober-0"), HeldWrites(ledger)
    acknowledger = HeldWrites(history._ledger)
    acknowledger.ledger.latest_alerts()
    for write in (
        lambda: ledger.append_alert(stores.alert("leaf", 1)),
        lambda: ledger.start_maintenance(work()),
        lambda: ledger.register("node", "old:1"),
        lambda: ledger.new_epoch("prober-0"),
        lambda: deliveries.claim("hook", progress),
    ):
        with held.holding(also_deliver=False):
            write()
    with acknowledger.holding(also_deliver=False):
        history.acknowledge("spine", "ada")
    time.sleep(PAST_A_DEADLINE_S)
    for writes in (held, acknowledger):
        writes.deliver(ledger.etcd.members[0])
    assert [(event.switch, event.state) for event in ledger.alerts_after(0)] == [("spine", "firing")]
    assert (ledger.maintenance(), ledger.members(), deliveries.read("hook")) == ([], {}, progress)
    assert ledger.new_epoch("prober-1") == epoch + 1


def test_an_alert_for_stores_that_are_paused_is_not_written_when_they_wake(stores):
    leader = stores.leader()
    followers = [name for name in stores.names if name != leader]
    stores.ledger.etcd.members.sort(key=lambda member: member.address != stores.config.stores[leader].client.reach)
    stores.ledger.members()
    stores.supervisor.pause(*followers)
    with pytest.raises(LedgerUnavailable):
        stores.ledger.append_alert(stores.alert("tor", 1))
    stores.supervisor.resume(*followers)
    stores.eventually(lambda: stores.ledger.new_epoch("prober-0"))
    assert stores.ledger.alerts_after(0) == []


def test_maintenance_expires(stores):
    stores.ledger.start_maintenance(work(for_s=0.5))
    assert not stores.ledger.append_alert(stores.alert("tor", 1))
    time.sleep(0.5)
    assert stores.ledger.maintenance() == []
    assert stores.ledger.append_alert(stores.alert("tor", 1))


def test_from_its_confirmation_maintenance_bars_a_page_for_its_link_and_a_rise(stores):
    """The localizer reads the list only once a second."""
    warning = stores.alert("tor", 1).model_copy(update={"severity": "warning"})
    assert stores.ledger.append_alert(warning)
    stores.ledger.start_maintenance(work())
    link = stores.alert("leaf", 1).model_copy(update={"peer": "tor"})
    rise = warning.model_copy(update={"seq": 2, "state": "updated", "severity": "critical"})
    assert not stores.ledger.append_alert(link)
    assert not stores.ledger.append_alert(rise, None, True)
    stores.ledger.end_maintenance("tor")
    assert stores.ledger.append_alert(link) and stores.ledger.append_alert(rise, None, True)


def test_two_localizers_cannot_page_one_link_from_both_ends(stores):
    one, other = (stores.alert(end, 1).model_copy(update={"peer": peer}) for end, peer in ("ab", "ba"))
    assert stores.ledger.append_alert(one)
    assert not stores.ledger.append_alert(other)
    assert stores.ledger.append_alert(one.model_copy(update={"seq": 2, "state": "resolved"}))
    assert stores.ledger.append_alert(other)
