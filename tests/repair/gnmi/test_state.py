"""What is known of a switch from the messages that real gear sends."""

import json

import pytest
from pygnmi.spec.v080 import gnmi_pb2 as pb

from hopsight.base.gnmi_settings import Gnmi
from hopsight.repair.gnmi.protocol import Protocol, path_of
from hopsight.repair.gnmi.state import Switch

PORT = "/interfaces/interface[name=Ethernet1]"
OPER, ADMIN, LIFE = f"{PORT}/state/oper-status", f"{PORT}/state/admin-status", "/system/state/current-datetime"
FCS = f"{PORT}/state/counters/in-fcs-errors"
PFC = "/qos/interfaces/interface[interface-id={}]/switch-priority[priority={}]/state/counters/in-pause-pkts"
SETTINGS = Gnmi(gnmic=["localhost:1"], counters={"pauses": PFC.format("*", "*")})


def told(path: str, stamp: float = 0, prefix: str = "", **value: object):
    update = pb.Update(path=path_of(path), val=pb.TypedValue(**value))
    return pb.Notification(timestamp=int(stamp * 1e9), prefix=path_of(prefix) if prefix else None, update=[update])


def as_json(value: object) -> dict:
    return {"json_ietf_val": json.dumps(value).encode()}


def live(switch: Switch, *times: float, late_s: float = 0) -> None:
    for at in times:
        switch.take_change(told(LIFE, at - late_s, string_val=str(at)), at, at)


def change(switch: Switch, notification) -> None:
    notification.timestamp = 103 * 10**9
    switch.take_change(notification, 103, 103)


@pytest.fixture
def switch() -> Switch:
    switch = Switch(Protocol(SETTINGS), 2)
    live(switch, 100, 102)
    switch.take_status([told(OPER, string_val="UP")], switch.spell)
    return switch


def link_of(switch: Switch, now: float) -> str | None:
    view = switch.views(["Ethernet1"], now).get("Ethernet1")
    return view and view.link


@pytest.mark.parametrize(
    "notification",
    [
        told(OPER, string_val="DOWN"),
        told(OPER, json_val=b'"LOWER_LAYER_DOWN"'),
        told("/oper-status", prefix=f"{PORT}/state", ascii_val="NOT_PRESENT"),
        told(OPER.replace("/interfaces", "/openconfig-interfaces:interfaces"), **as_json("DOWN")),
        told(OPER, **as_json({"openconfig-interfaces:oper-status": "DOWN"})),
        told(f"{PORT}/state", **as_json({"mtu": 9000, "oper-status": "DOWN"})),
        told("/interfaces", **as_json({"interface": [{"name": "Ethernet1", "state": {"oper-status": "DOWN"}}]})),
    ],
)
def test_a_link_is_read_as_down_in_each_encoding(switch, notification):
    change(switch, notification)
    assert link_of(switch, 103) == "down"
    change(switch, told(ADMIN, string_val="DOWN"))
    assert link_of(switch, 103) == "shut"


@pytest.mark.parametrize(
    "notification",
    [
        told(OPER, string_val="TESTING"),
        told(OPER, json_val=b"{not json"),
        told(OPER, json_val=b"[" * 100_000),
        told(OPER, uint_val=1),
        told(OPER, bytes_val=b"UP"),
        told(ADMIN, string_val="DOWN"),
        pb.Notification(delete=[path_of(PORT)]),
        pb.Notification(delete=[pb.Path(elem=[pb.PathElem(name="*")])]),
    ],
)
def test_a_value_that_cannot_be_read_or_is_deleted_makes_the_link_unknown(switch, notification):
    assert link_of(switch, 103) == "up"
    change(switch, notification)
    assert link_of(switch, 103) is None


@pytest.mark.parametrize(
    ("value", "link", "carries"), [(1, "up", True), ("true", "up", True), (0, "up", False), ("maybe", None, False)]
)
def test_lacps_word_is_read_in_each_form_and_any_other_is_unknown(switch, value, link, carries):
    path = "/lacp/interfaces/interface[name=Po1]/members/member[interface=Ethernet1]/state/distributing"
    change(switch, told(path, **as_json(value)))
    assert ((view := switch.views(["Ethernet1"], 103)["Ethernet1"]).link, view.carries) == (link, carries)


def test_a_counter_that_is_dated_by_its_last_change_holds_as_of_the_newest_in_its_container(switch):
    for at in (95, 100):
        quiet = told(FCS, uint_val=0), told(PFC.format("Ethernet1", 3), uint_val=0)
        received = told(f"{PORT}/state/counters/in-unicast-pkts", uint_val=at)
        switch.take_counters([*((each, -86_400) for each in quiet), (received, at)])
    assert [*map(switch.views(["Ethernet1"], 103)["Ethernet1"].rate, ("fcs_errors", "pauses"))] == [0, None]


def test_a_subinterface_is_not_its_port(switch):
    change(switch, told(f"{PORT}/subinterfaces/subinterface[index=0]/state/oper-status", string_val="DOWN"))
    assert link_of(switch, 103) == "up"


@pytest.mark.parametrize("late_s", [7, -1], ids=["lags", "has a clock that is ahead"])
def test_nothing_is_known_of_a_switch_that_lags_or_whose_clock_is_ahead(switch, late_s):
    live(switch, 104, 106, 108, 110, 112, late_s=late_s)
    assert link_of(switch, 112) is None


def test_nothing_is_known_of_a_silent_switch_and_after_the_gap_it_is_read_again(switch):
    assert (link_of(switch, 107), link_of(switch, 109)) == ("up", None)
    asked_before = switch.spell
    live(switch, 120, 122)
    switch.take_status([told(OPER, string_val="UP")], asked_before)
    assert link_of(switch, 122) is None
    switch.take_status([told(OPER, string_val="UP")], switch.spell)
    assert switch.views(["Ethernet1"], 122)["Ethernet1"].since > 119


def test_a_change_is_not_undone_by_a_status_that_was_read_before_it():
    live(switch := Switch(Protocol(SETTINGS), 2), 100, 102)
    change(switch, told(OPER, string_val="DOWN"))
    switch.take_status([told(OPER, string_val="UP")], switch.spell)
    assert link_of(switch, 103) == "down"


def test_counters_are_added_up_over_priorities_and_one_that_was_cleared_has_no_rate(switch):
    def rates(at: float, errors: object, pauses: int) -> list:
        read = [told(FCS, **as_json(errors)), *(told(PFC.format("Ethernet1", n), uint_val=pauses) for n in (3, 4))]
        switch.take_counters((each, at) for each in read)
        return [*map(switch.views(["Ethernet1"], 103)["Ethernet1"].rate, ("fcs_errors", "pauses"))]

    assert rates(90, "100", 0) == rates(90, "100", 0) == [None, None]
    assert rates(95, "600", 5) == [100, 2]
    assert rates(100, "3", 10) == [None, 2]
    assert rates(101, "-5", 10)[0] is None
