"""`between` says that no fault was found only of what was measured, and blames only what lies on the hosts' paths."""

import io
from pathlib import Path

import numpy as np
import pytest

from hopsight.base.records import Loss, Reason
from hopsight.cli.between import hosts_given
from hopsight.ledger.repairs.stretch import SWITCH, Stretch
from hopsight.ledger.repairs.timeline import WIDTHS, _tiles
from hopsight.repair import between, happenings, timeline
from hopsight.repair.paths import Paths
from hopsight.repair.recorder import Recorder, Seen
from hopsight.repair.schema import BetweenReport

ZERO = 1_800_000_000.0
ONE_RACK, ONE_POD, TWO_PODS = "host-0-0-[0-1]", "host-0-[0-1]-0", "host-[0-1]-0-0"


def now(scene, hosts: str, has_lossless: bool = False) -> BetweenReport:
    picture, chosen = scene.picture, scene.labels.select([hosts])
    paths = Paths(scene.wiring, chosen.hosts, chosen.uppers, chosen.unprobed)
    seen = Seen.at_present(
        picture, scene.wiring, scene.alerts, happenings.of_picture(picture, [], 0, 0), paths.meets, 0
    )
    return between.answer(scene.labels, chosen, paths, seen, None, picture.blind, has_lossless)


class Store:
    """The timeline's store, in memory."""

    def __init__(self) -> None:
        self.records, self._identities = {}, {}
        self.identities = self._identities.get

    def add(self, minute: Stretch, identities: np.ndarray) -> None:
        self._identities[minute.topology] = identities
        for own in map(minute.widened, WIDTHS):
            if stored := self.records.get(key := (own.width, own.start, own.topology)):
                own.take_in(Stretch.decode(stored))
            self.records[key] = own.encode()

    def stretches(self, since, until, now, widest):
        tiles = [*_tiles(since, until, now, [width for width in WIDTHS if width <= widest])]
        wanted = (key for key in self.records if any(key[0] == w and a <= key[1] < b for w, a, b in tiles))
        return [Stretch.decode(self.records[key]) for key in wanted]


def watch(recorder: Recorder, scene, start: int, end: int) -> None:
    picture = scene.picture
    for at in (ZERO + second for second in range(start, end + 1)):
        recorder.note(
            picture, scene.wiring, scene.alerts, lambda t, at=at: happenings.of_picture(picture, [], t, at), at
        )
    recorder.save()


def past(store: Store, scene, hosts: str, start: int, end: int) -> BetweenReport:
    """The answer about a past span from a node that has just started."""
    chosen, span = scene.labels.select([hosts]), (ZERO + start, ZERO + end)
    paths, seen = Paths(scene.wiring, chosen.hosts), Seen(np.zeros(len(scene.fabric), SWITCH))
    seen.add(Recorder(store).stretches(scene.wiring, *span, ZERO + 4000), paths.is_crossed, *span, paths.meets)
    return between.answer(scene.labels, chosen, paths, seen, span, False)


def test_sound_paths_get_their_bounds_and_never_a_plain_no(scene):
    found = now(scene, TWO_PODS)
    assert (found.verdict, found.switches, found.links, found.floor, found.port_floor) == (
        "clear",
        10,
        12,
        0.0005,
        0.004,
    )
    assert "0.05%" in found.answer and "under 0.4%" in found.answer and "is not ruled out" in found.answer
    assert "their traffic with any other host" in found.untested


@pytest.mark.parametrize(
    ("switch", "peer", "verdicts"),
    [
        ("border-0", None, ["clear", "clear", "clear", "maybe"]),
        ("spine-0-0", None, ["clear", "clear", "maybe", "maybe"]),
        ("leaf-0-1", None, ["clear", "maybe", "maybe", "maybe"]),
        ("leaf-0-1", "tor-0-1", ["clear", "network", "unknown", "unknown"]),
        ("tor-0-0", "host-0-0-1", ["network", "unknown", "unknown", "unknown"]),
        ("tor-0-2", None, ["clear"] * 4),
    ],
)
def test_an_alert_counts_for_the_hosts_whose_traffic_can_cross_its_part(scene, switch, peer, verdicts):
    scene.alert(switch, peer=peer)
    assert [now(scene, hosts).verdict for hosts in (ONE_RACK, ONE_POD, TWO_PODS, "host-0-0-0")] == verdicts


def test_a_fault_that_no_traffic_crosses_is_not_blamed(scene):
    scene.alert("leaf-0-1", peer="tor-0-1", at=ZERO)
    watch(recorder := Recorder(store := Store()), scene, 0, 10)
    scene.notice("link_shut", "leaf-0-1", "tor-0-1")
    watch(recorder, scene, 11, 30)
    assert ((found := now(scene, ONE_POD)).verdict, found.events[0].kind) == ("unknown", "mitigated")
    assert [past(store, scene, ONE_POD, start, 30).verdict for start in (5, 15)] == ["network", "unknown"]


def test_the_worst_nics_come_first(scene):
    scene.alert("tor-1-1", peer="host-1-1-2")
    scene.notice("hosts_off", "tor-0-0", host="host-0-0-0")
    scene.notice("last_hop_loss", "tor-0-1", host="host-0-1-1")
    worst = [(nic.host, nic.trouble, nic.loss, nic.floor) for nic in now(scene, "host-*").worst_nics[:4]]
    assert worst[:3] == [
        ("host-1-1-2", "alert", 0.002, 1),
        ("host-0-1-1", "last_hop_loss", None, 1),
        ("host-0-0-0", "hosts_off", None, 1),
    ]
    assert worst[3][1:] == (None, None, 0.004)
    assert [now(scene, hosts).verdict for hosts in ("tor-0-1", "tor-0-0", "host-0-0-1")] == ["port", "hosts", "clear"]


def test_one_silent_rail_is_a_bad_port_and_no_host_that_is_off(scene_of):
    scene = scene_of("rail-with-spines.yaml")
    scene.notice("hosts_off", "rail2", host="gpu4")
    found = now(scene, "gpu[1-8]")
    assert (found.verdict, found.worst_nics[0].host, found.worst_nics[0].switch) == ("port", "gpu4", "rail2")


def test_a_gap_a_stale_view_or_a_misspelt_host_gives_unknown(scene):
    assert (found := now(scene, f"{ONE_POD} hots-1")).verdict == "unknown" and found.unknown_hosts == ["hots-1"]
    scene.reasons["leaf-0-0"] = Reason.mirror_silent
    assert ((found := now(scene, ONE_POD)).verdict, found.floor, found.gaps[0].switches) == ("unknown", 1, ["leaf-0-0"])
    scene.age_s = 60
    assert ((found := now(scene, ONE_RACK)).verdict, found.floor, found.port_floor) == ("unknown", 1, 1)


def test_hosts_are_found_by_label_address_and_rack(scene):
    scene.labelled = {"team=ML research": ["host-0-0-0", "host-1-0-0", "gone"], "job=7": ["host-1-0-0"]}
    assert now(scene, "team=ML research").labels == {"team=ML research": 2, "job=7": 1}
    assert now(scene, "job=7, 10.2.0.1 tor-1-2").hosts == 5


def test_a_past_fault_shows_only_in_the_spans_that_it_touched(scene):
    recorder = Recorder(store := Store())
    watch(recorder, scene, 0, 700)
    scene.alert("leaf-0-0", at=ZERO + 700.5)
    watch(recorder, scene, 701, 740)
    scene.alert("leaf-0-0", "resolved", at=ZERO + 740)
    watch(recorder, scene, 741, 1300)
    assert [past(store, scene, ONE_POD, *span).verdict for span in ((0, 690), (750, 1300))] == ["clear", "clear"]
    found = past(store, scene, ONE_POD, 0, 1300)
    assert (found.verdict, found.gaps_s, found.floor) == ("maybe", 40, 1)
    assert [event.spans for event in found.events] == [[(ZERO + 700.5, ZERO + 740)]]

    span, which = (ZERO + 660, ZERO + 780), np.ones(len(scene.fabric), bool)
    stretches = recorder.stretches(scene.wiring, *span, ZERO + 1300, timeline.widest_for(*span, ZERO + 1300))
    report = timeline.timeline(scene.wiring, stretches, which, "LEAF-0-0", *span)
    assert [point.unhealthy for point in report.coverage] == [0] * 40 + [1] * 40 + [0] * 40 and len(report.events) == 1


def test_the_timeline_finds_in_any_case_a_note_from_before_an_alert_grew(scene):
    recorder, span = Recorder(Store()), (ZERO, ZERO + 60)
    scene.alert("leaf-0-0", at=ZERO)
    scene.alert("leaf-0-0", "acknowledged", at=ZERO + 1, by="ada", note="Émetteur changé")
    scene.alert("leaf-0-0", "updated", at=ZERO + 2, grew="loss", page=2)
    watch(recorder, scene, 3, 60)
    stretches = recorder.stretches(scene.wiring, *span, ZERO + 60, timeline.widest_for(*span, ZERO + 60))
    assert timeline.timeline(scene.wiring, stretches, np.ones(len(scene.fabric), bool), "émetteur CHANGÉ", *span).events


def test_time_that_no_node_saw_is_unknown_until_another_nodes_record_fills_it(scene):
    paused, other = Recorder(store := Store()), Recorder(store)
    watch(paused, scene, 0, 100)
    watch(paused, scene, 110, 200)
    found = past(store, scene, ONE_POD, 0, 200)
    assert (found.verdict, found.unrecorded_s, found.floor, found.port_floor) == ("unknown", 10, 1, 1)
    scene.age_s = 60
    watch(other, scene, 90, 120)
    assert past(store, scene, ONE_POD, 0, 200).verdict == "unknown"
    scene.age_s = 0
    watch(Recorder(store), scene, 90, 120)
    assert past(store, scene, ONE_POD, 0, 200).verdict == "clear"


def test_the_past_is_read_across_a_change_of_topology_but_vouches_for_no_new_rack(scene, scene_of):
    scene.reasons["tor-1-2"] = Reason.too_few_probes
    watch(Recorder(store := Store()), scene, 0, 100)
    grown = scene_of(tors_per_pod=4)
    assert past(store, grown, TWO_PODS, 0, 100).verdict == "clear"
    assert [[gap.reason for gap in past(store, grown, rack, 0, 100).gaps] for rack in ("tor-1-2", "tor-0-3")] == [
        ["too_few_probes"],
        ["rewired"],
    ]


def test_a_label_with_a_host_that_is_not_probed_is_never_clear(scene):
    scene.labelled["job=1"] = ["host-0-0-0", "host-0-0-1", "stranger"]
    found = now(scene, "job=1")
    assert (found.verdict, found.unknown_hosts) == ("unknown", ["stranger"])


def test_a_hostfile_from_windows_or_for_mpich_reads_as_a_clean_one_from_a_pipe_too(monkeypatch):
    saved = b"\xef\xbb\xbfgpu1:8\r\ngpu2 slots=8 # spare\r\n"
    monkeypatch.setattr("sys.stdin", io.TextIOWrapper(io.BytesIO(saved), "utf-8"))
    assert hosts_given(None, Path("-")) == ["gpu1", "gpu2"]


@pytest.mark.parametrize(
    "text",
    [
        "gpu1 slots=8 port=2222\ngpu2 cpu=4 max-slots=8 username=ada",
        "gpu1:8 ifhn=gpu1-ib\ngpu2:8 binding=rr user=ada",
        "gpu1 8 all.q@gpu1 UNDEFINED\ngpu2 8 all.q@gpu2 0,0:0,1",
        "gpu1 8 gpu2 8",
    ],
    ids=["Open MPI", "MPICH", "Grid Engine", "LSF"],
)
def test_a_hostfiles_other_words_are_no_hosts(tmp_path, text):
    (file := tmp_path / "hosts").write_text(f"{text}\nuser=ada job=7\n101 102")
    assert hosts_given(None, file) == ["gpu1", "gpu2", "user=ada", "job=7", "101", "102"]


def test_each_port_that_an_alert_named_keeps_its_own_time_in_the_past(scene):
    recorder = Recorder(store := Store())
    for number, state in enumerate(("firing", "updated", "updated")):
        loss = Loss.measured(100 * (number + 1), 10_000)
        scene.alert("tor-0-0", state, at=ZERO + 18 * number, peer=f"host-0-0-{number}", loss=loss)
        watch(recorder, scene, 18 * number, 18 * number + 17)
    asked = [(0, 1, 10), (2, 1, 10), (2, 40, 50)]
    said = [past(store, scene, f"host-0-0-{number}", *span).verdict for number, *span in asked]
    assert said == ["network", "unknown", "network"]


@pytest.mark.parametrize("part", ["leaf-0-0:tor-0-1", "tor-0-1:host-0-1-0"])
def test_the_past_is_not_clear_over_a_part_on_which_no_traffic_was_seen(scene, part):
    watch(recorder := Recorder(store := Store()), scene, 0, 20)
    scene.ages_s[part] = 14
    watch(recorder, scene, 21, 40)
    assert [past(store, scene, ONE_POD, 1, end).verdict for end in (15, 35)] == ["clear", "unknown"]


@pytest.mark.parametrize("restarts", [False, True])
def test_the_time_in_which_an_alert_was_mitigated_stays_so_and_has_its_acknowledgement(scene, restarts):
    watch(recorder := Recorder(store := Store()), scene, 0, 5)
    scene.alert("tor-0-0", peer="leaf-0-0", at=ZERO + 6)
    watch(recorder, scene, 6, 20)
    scene.notice("link_shut", "leaf-0-0", "tor-0-0")
    scene.alert("tor-0-0", "acknowledged", peer="leaf-0-0", at=ZERO + 21, by="ada", note="NET-1")
    watch(recorder, scene, 21, 80)
    assert any(b"NET-1" in row for stored in store.records.values() for row in Stretch.decode(stored).packed.rows)
    scene.notices = []
    watch(recorder, scene, 81, 90)
    watch(Recorder(store) if restarts else recorder, scene, 90, 110)
    said = [past(store, scene, "tor-0-[0-1]", *span).verdict == "network" for span in ((10, 15), (65, 75), (95, 99))]
    assert said == [True, False, True]


def test_a_mitigated_time_stays_so_if_another_node_was_paused_throughout(scene):
    running, paused = Recorder(store := Store()), Recorder(store)
    scene.alert("tor-0-0", peer="leaf-0-0", at=ZERO)
    for recorder in (running, paused):
        watch(recorder, scene, 0, 20)
    scene.notice("link_shut", "leaf-0-0", "tor-0-0")
    watch(running, scene, 21, 80)
    scene.notices = []
    watch(running, scene, 81, 90)
    watch(paused, scene, 90, 100)
    assert past(store, scene, "tor-0-[0-1]", 65, 75).verdict != "network"


def test_an_alert_that_was_mitigated_before_any_node_saw_it_keeps_the_time_of_its_loss(scene):
    watch(Recorder(store := Store()), scene, 0, 5)
    scene.alert("tor-0-0", peer="leaf-0-0", at=ZERO + 10)
    scene.notice("link_shut", "leaf-0-0", "tor-0-0")
    watch(Recorder(store), scene, 30, 40)
    assert past(store, scene, "tor-0-[0-1]", 12, 15).verdict == "network"


def test_a_node_that_wakes_does_not_file_over_a_mitigation_that_the_other_has_yet_to_save(scene, monkeypatch):
    running, paused = Recorder(store := Store()), Recorder(store)
    scene.alert("tor-0-0", peer="leaf-0-0", at=ZERO)
    for recorder in (running, paused):
        watch(recorder, scene, 0, 60)
    with monkeypatch.context() as unsaved:
        unsaved.setattr(running, "save", lambda: None)
        scene.notice("link_shut", "leaf-0-0", "tor-0-0")
        watch(running, scene, 61, 72)
        scene.notices = []
        watch(paused, scene, 73, 75)
    running.save()
    assert past(store, scene, "tor-0-[0-1]", 64, 69).verdict != "network", "it counts as loss"


def test_a_span_from_before_an_alert_grew_tells_only_of_what_it_said_then(scene):
    store, which = Store(), np.ones(len(scene.fabric), bool)
    recorder = Recorder(store)
    scene.alert("leaf-0-0", at=ZERO + 5, peer="tor-0-1")
    watch(recorder, scene, 5, 30)
    scene.alert("leaf-0-0", "updated", at=ZERO + 30.5, kind="down", grew="kind", page=2)
    watch(recorder, scene, 31, 130)

    def told(until_s: int) -> list[str]:
        span = ZERO, ZERO + until_s
        stretches = Recorder(store).stretches(scene.wiring, *span, ZERO + 130, timeline.widest_for(*span, ZERO + 130))
        events = timeline.timeline(scene.wiring, stretches, which, "", *span).events
        return [event.text for event in (*events, *past(store, scene, ONE_POD, 0, until_s).events)]

    assert len(told(25)) == 2 and all("tor-0-1" in text and "forwards nothing" not in text for text in told(25))
    assert all("tor-0-1" in text and "After 26 s, leaf-0-0 forwards nothing" in text for text in told(60))
