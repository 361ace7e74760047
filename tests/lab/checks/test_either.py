"""A page that lists a cause which is no fault is excused only where that cause brings a fault's packets."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.base.records import AlertEvent, Cause, Either
from hopsight_lab.checks.either import sound_gear_behind
from hopsight_lab.checks.precision import wrong_part
from hopsight_lab.record.layout import Layout
from hopsight_lab.record.record import NULL, Alert, Episode, Fate, Leg, Record, Wire
from hopsight_lab.scenario.schema import Scenario

FABRIC = {"pods": 1, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 4}
TOR = "tor-0-1"
OFF, DARK = ({"at": 8, "kind": kind, "switch": TOR} for kind in ("switch_off", "mirror_off"))
SILENT = {"at": 8, "kind": "host_down", "rack": TOR}
NO_IP_IN_IP = {"at": 0, "kind": "decap_limit", "switch": TOR, "per_second": 0}
UNTESTABLE = NO_IP_IN_IP, NO_IP_IN_IP | {"kind": "processor_limit"}
RACK_OFF = {"at": 8, "kind": "host_off", "rack": TOR}


def record_of(events: list[dict], levels: int = 4) -> Record:
    scenario = Scenario.model_validate({"duration": 20, "fabric": FABRIC | {"levels": levels}, "events": events})
    layout = Layout(scenario.fabric)
    episodes = [Episode(n, event, event.at, 20, layout.place_of(event)) for n, event in enumerate(scenario.events)]
    return Record(scenario, layout, SimpleNamespace(), episodes, None, None, None, [], [], [], [])


def page(*kinds: str, **fields: object) -> Alert:
    either = Either(causes=[Cause(kind=kind, switches=[TOR], text="") for kind in ("fault", *kinds)])
    event = AlertEvent(switch=TOR, seq=1, state="firing", at=0, kind="loss", either=either, signature=[1], **fields)
    return Alert.of(event, 12)


@pytest.mark.parametrize(
    ("cause", "events", "levels", "is_excused"),
    [
        pytest.param("switched_off", [OFF], 2, True, id="off, under the top"),
        pytest.param("switched_off", [OFF], 4, False, id="off, where its probes end far above it"),
        pytest.param("switched_off", [OFF | {"switch": "tor-0-2"}], 2, False, id="another is off"),
        pytest.param("hosts_and_mirror", [*UNTESTABLE, SILENT, DARK], 4, True, id="hosts and mirror"),
        pytest.param("hosts_and_mirror", [NO_IP_IN_IP, SILENT, DARK], 4, False, id="though it answers a ping"),
        pytest.param("rack_off", [RACK_OFF | {"eats_mirror": True}], 4, True, id="a rack is off, and leaves no copies"),
        pytest.param("rack_off", [RACK_OFF], 4, False, id="its ToR copies the probes for it"),
        pytest.param("hosts_and_mirror", [UNTESTABLE[1], SILENT, DARK], 4, False, id="though loopbacks pass"),
        pytest.param("hosts_and_mirror", [*UNTESTABLE, SILENT | {"at": 2}, DARK], 4, False, id="one after the other"),
        pytest.param("hosts_and_mirror", [*UNTESTABLE, DARK], 4, False, id="the mirror alone"),
        pytest.param("hosts_and_ip_in_ip", [NO_IP_IN_IP | {"at": 8}, SILENT], 4, True, id="hosts and IP-in-IP"),
        pytest.param("hosts_and_ip_in_ip", [NO_IP_IN_IP, SILENT], 4, False, id="which it never ended"),
    ],
)
def test_sound_gear_excuses_a_page_only_where_its_packets_are_a_faults(cause, events, levels, is_excused) -> None:
    assert bool(sound_gear_behind(record_of(events, levels), page(cause))) == is_excused


CUTS = [{"at": 8, "kind": "loss", "rate": 1, "switch": leaf, "peer": TOR} for leaf in ("leaf-0-0", "leaf-0-1")]
UPLINKS = Cause(kind="link", switches=[TOR, "leaf-0-0", "leaf-0-1"], text="")
TWIN, LEAF = (Cause(kind="fault", switches=[name], text="") for name in ("tor-0-2", "leaf-0-0"))
HOLE = {"at": 8, "kind": "blackhole", "rate": 0.4, "switch": "tor-0-2"}


@pytest.mark.parametrize(
    ("cause", "events", "is_excused"),
    [
        pytest.param(UPLINKS, CUTS, True, id="all its uplinks drop everything"),
        pytest.param(UPLINKS, CUTS[:1], False, id="only one does"),
        pytest.param(UPLINKS, [CUTS[0], CUTS[1] | {"rate": 0.9}], False, id="one passes some"),
        pytest.param(TWIN, [NO_IP_IN_IP, OFF, HOLE], True, id="off, as its twin begins to lose"),
        pytest.param(TWIN, [NO_IP_IN_IP, OFF, HOLE | {"at": 2}], False, id="long after that"),
        pytest.param(TWIN, [NO_IP_IN_IP, HOLE], False, id="it never fell silent"),
        pytest.param(TWIN, [NO_IP_IN_IP, DARK, HOLE], False, id="only its mirror did"),
        pytest.param(TWIN, [OFF, HOLE], False, id="loopbacks show which of them loses"),
        pytest.param(TWIN, [OFF, HOLE | {"kind": "loss", "rate": 1}], True, id="off, as its twin dies"),
        pytest.param(LEAF, [NO_IP_IN_IP, OFF, HOLE | {"switch": "leaf-0-0"}], False, id="the other is no twin"),
    ],
)
def test_a_fault_elsewhere_excuses_it_only_if_that_is_just_the_listed_cause(cause, events, is_excused) -> None:
    alert = replace(page(), either=Either(causes=[cause]))
    assert bool(sound_gear_behind(record_of(events), alert)) == is_excused


def test_shut_uplinks_excuse_a_page_only_for_a_tor() -> None:
    def is_excused(switch: str, levels: int) -> bool:
        record = record_of([], levels)
        uppers = (
            it for it in record.layout.neighbours(switch) if record.layout.number[it] < record.layout.number[switch]
        )
        record = record_of([{"at": 8, "kind": "link_down", "switch": it, "peer": switch} for it in uppers], levels)
        off = Either(causes=[Cause(kind="switched_off", switches=[switch], text="")])
        return bool(sound_gear_behind(record, replace(page(), switch=switch, either=off)))

    assert is_excused(TOR, 2) and not is_excused("spine-0-0", 4)


@pytest.mark.parametrize(
    ("leg", "nic", "is_excused"), [(Leg.reply, 3, True), (Leg.probe, 3, False), (Leg.reply, NULL, False)]
)
def test_a_queue_is_like_one_with_wred_only_if_it_dropped_nothing_but_replies(leg, nic, is_excused) -> None:
    record, two = record_of([{"at": 8, "kind": "congestion", "switch": TOR, "rate": 0.01, "drop": 0.01}]), np.zeros(2)
    record.wire = Wire(
        two, two, two, np.array([3, nic]), two + Fate.switch_dropped, two, np.array([Leg.reply, leg]), two
    )
    assert bool(sound_gear_behind(record, page("full_queue"))) == is_excused


def test_a_list_of_causes_does_not_excuse_one_port_for_the_whole_switch() -> None:
    record = record_of([{"at": 1, "kind": "loss", "switch": TOR, "rate": 0.01}])
    assert wrong_part(record, page("full_queue", peer="host-0-1-1"), record.faults[0].spec) == "puts it on one link"
