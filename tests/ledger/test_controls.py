"""A confirmed pause or rule on probing stands: through a restore, and against a request that comes late."""

import time

import pytest

from hopsight.base.controls import Change, Controls, Place
from hopsight.base.records import Intent, batch_id
from hopsight.ledger import controls
from hopsight.ledger.client import Ledger, Overtaken
from hopsight.ledger.store import backup

pytestmark = pytest.mark.cluster


@pytest.fixture
def stores(start_stores):
    return start_stores(how_many=1)


def ask(ledger: Ledger, action: str, *hosts: str, as_of: int | None = None, limit: int | None = None) -> Controls:
    places = tuple(Place(scope="host", name=host) for host in hosts)
    change = Change(action=action, places=places, limit=limit, by="ada", note="INC-1", at=time.time())
    return ledger.change_controls(change, ledger.revision() if as_of is None else as_of)


def back_up(stores) -> None:
    backup.back_up(stores.config, stores.config_file.with_name("backup"))


def restore(stores) -> str:
    stores.supervisor.kill()
    result = stores.restore("store-0", stores.config_file.with_name("backup"))
    assert result.returncode == 0, result.stderr
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    return " ".join(result.stdout.split())


def rules_in(stores) -> set[tuple[str, str]]:
    return {(rule.kind, rule.name) for rule in stores.ledger.read_controls().rules}


def commit(prober: Ledger, stamp: str = "") -> bool | Controls:
    return prober.commit_intent(Intent(batch_id(prober.new_epoch("prober-0"), 0), 1, b""), stamp)


@pytest.mark.parametrize(("action", "undoing", "hosts"), [("pause", "resume", ()), ("exclude", "lift", ("a",))])
def test_a_request_that_was_held_up_does_not_undo_a_repeated_one(stores, action, undoing, hosts):
    first = ask(stores.ledger, action, *hosts)
    asked_at = stores.ledger.revision()
    assert ask(stores.ledger, action, *hosts) == first
    with pytest.raises(Overtaken):
        ask(stores.ledger, undoing, *hosts, as_of=asked_at)
    assert stores.ledger.read_controls() == first


def test_a_prober_that_knew_of_a_pause_keeps_it_through_a_restore_and_its_own_restart(stores):
    back_up(stores)
    paused = ask(stores.ledger, "pause").paused
    stores.connect(node="prober-0").read_controls()
    restore(stores)
    assert commit(stores.connect(node="prober-0")).paused == stores.ledger.read_controls().paused == paused


def test_a_prober_that_knew_nothing_waits_for_the_api_node_that_did(stores):
    back_up(stores)
    ask(api := stores.connect(node="api-0"), "exclude", "a")
    restore(stores)
    assert commit(prober := stores.connect(node="prober-0")) is False
    present = api.read_controls()
    assert commit(prober) == present and rules_in(stores) == {("exclude", "a")}
    assert commit(prober, present.stamp) is True


def test_a_prober_does_not_wait_for_ever_for_an_api_node_that_is_down(stores):
    back_up(stores)
    restore(stores)
    assert commit(prober := stores.connect(node="prober-0")) is False
    time.sleep(controls.WITNESS_WAIT_S)
    assert [commit(prober), commit(prober)] == [False, True]


def test_a_restore_says_what_it_brings_back_and_later_changes_are_made_again_however_many(stores):
    api = stores.connect(node="api-0")
    ask(api, "exclude", "kept", "lifted")
    ask(api, "pause")
    back_up(stores)
    for number in range(130):
        ask(api, "limit", f"later-{number}", limit=50)
    ask(api, "lift", "lifted")
    before = ask(api, "resume")
    said = restore(stores)
    assert "The host lifted is excluded, by ada (INC-1)" in said and "Probing is paused" in said
    assert "brings back no applied topology" in said
    after = api.read_controls()
    assert (after.paused, after.rules) == (None, before.rules)


@pytest.mark.parametrize("witness", ["api-0", "prober-0"], ids=["that saw each change", "that read them all at once"])
def test_a_lift_and_a_resume_that_many_changes_have_followed_are_made_again_after_a_restore(stores, witness):
    api = stores.connect(node="api-0")
    ask(api, "exclude", "kept", "lifted", "limited", "excluded anew")
    ask(api, "pause")
    back_up(stores)
    ask(api, "lift", "lifted", "limited", "excluded anew")
    ask(api, "limit", "limited", limit=50)
    ask(api, "resume")
    for number in range(controls.CHANGES_SHOWN + 5):
        ask(api, "limit", "other", limit=50 + number)
    stores.connect(node=witness).read_controls()
    restore(stores)
    ask(stores.ledger, "exclude", "excluded anew")
    assert not stores.connect(node=witness).read_controls().paused
    standing = {("exclude", "kept"), ("exclude", "excluded anew"), ("limit", "limited"), ("limit", "other")}
    assert rules_in(stores) == standing


@pytest.mark.parametrize("is_repeat", [False, True])
def test_a_node_that_returns_late_undoes_nothing_that_was_asked_for_after_the_restore(stores, is_repeat):
    api = stores.connect(node="api-0")
    ask(api, "pause" if is_repeat else "resume")
    back_up(stores)
    for action, *hosts in (["pause"], ["resume"], ["exclude", "a", "b", "c", "d"], ["lift", "d"]):
        ask(api, action, *hosts)
    restore(stores)
    ask(stores.ledger, "pause")
    ask(stores.ledger, "lift", "a")
    ask(stores.ledger, "limit", "b", "d", limit=50)
    assert stores.connect(node="api-0").read_controls().paused
    assert rules_in(stores) == {("exclude", "b"), ("limit", "b"), ("exclude", "c"), ("limit", "d")}


@pytest.mark.parametrize("order", [("api-0", "prober-0"), ("prober-0", "api-0")])
def test_of_two_changes_that_different_restores_lost_the_stricter_stands(stores, order):
    back_up(stores)
    ask(stores.ledger, "pause")
    ask(stores.connect(node="prober-0"), "resume")
    restore(stores)
    ask(stores.connect(node="api-0"), "pause")
    restore(stores)
    assert [stores.connect(node=name).read_controls() for name in order][-1].paused


def test_a_damaged_copy_of_the_rules_stops_no_node(stores):
    present = ask(stores.connect(node="api-0"), "pause")
    (stores.config.state_dir / "api-0/probing-rules").write_bytes(b"damaged")
    assert stores.connect(node="api-0").read_controls() == present


def test_a_resume_outlasts_the_restore_of_an_older_backup_and_then_of_a_newer(stores):
    api, file = stores.connect(node="api-0"), stores.config_file.with_name("backup")
    back_up(stores)
    older = file.rename(file.with_name("older"))
    ask(api, "pause")
    back_up(stores)
    newer = file.rename(file.with_name("newer"))
    ask(api, "resume")
    for number in range(controls.CHANGES_SHOWN + 5):
        ask(api, "limit", "other", limit=50 + number)
    for kept in (older, newer):
        kept.replace(file)
        restore(stores)
        present = api.read_controls()
    assert not present.paused, "the pause came back"
