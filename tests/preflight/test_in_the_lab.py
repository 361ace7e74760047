"""`preflight` against the lab's switches and hosts, in virtual time. The topology that it is given may be wrong."""

from collections.abc import Callable
from pathlib import Path

import pytest

from hopsight.analyzer.decode import Decoder
from hopsight.base.config import Probing
from hopsight.cli.preflight import _show
from hopsight.preflight.judge import judge
from hopsight.preflight.report import Report
from hopsight.preflight.survey import Survey
from hopsight.topology.load import build_fabric
from hopsight.topology.names import dotted
from hopsight.topology.schema import Mirror, Switch, TopologyFile
from hopsight.wire.trains import pack, unpack
from hopsight_lab.network.clos import FIRST_RACK, topology_of
from hopsight_lab.network.model import Network
from hopsight_lab.scenario.schema import CLASSES, Scenario, parse_event

SHAPE = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 3}
NOISE = {"loss": 1e-4, "mirror_loss": 0.01, "mirror_delay_ms": (5, 800)}
TOPOLOGIES = Path(__file__).parents[2] / "drills" / "topologies"


class Lab:
    def __init__(self, *events: dict, **shape: object) -> None:
        scenario = Scenario(
            duration=60, fabric=shape if "file" in shape else SHAPE | shape, noise=NOISE, classes=[*CLASSES]
        )
        self.listed, self.now, self.sent = topology_of(scenario), 0.0, 0
        self.switches: dict[str, Switch] = {switch.name: switch for switch in self.listed.switches}
        self._network = Network(scenario, build_fabric(self.listed))
        for index, event in enumerate(events):
            self._network.events.begin(index, parse_event({"at": 0} | event, "test"), 0.0)

    def exchange(self, probes: list[bytes], seconds: float) -> tuple[list[bytes], list[bytes]]:
        if probes:
            self._network.carry("prober-0", pack(probes), self.now)
        self.now, self.sent, answers, copies = self.now + seconds, self.sent + len(probes), [], []
        for receiver, packets in self._network.due(self.now):
            (answers if receiver == "prober-0" else copies).extend(unpack(packets))
        return answers, copies

    def preflight(self, *only: str, listed: TopologyFile | None = None, probing: Probing | None = None) -> Report:
        survey = Survey(build_fabric(listed or self.listed), probing or Probing(), "prober-0", only, 2**32 - 50)
        survey.run(self, 1000)
        return judge(survey, listed or self.listed)


def changes(report: Report) -> dict[str, list[str]]:
    found: dict[str, list[str]] = {}
    for finding in report.findings:
        if finding.change:
            found.setdefault(finding.kind, []).extend(name.partition(" (")[0] for name in finding.names)
    return found


@pytest.mark.parametrize("shape", [{}, {"erspan": 1, "mirror_egress": False}, {"levels": 2, "parallel_links": 2}])
def test_a_sound_network_needs_no_change_and_is_tested_gently(shape: dict) -> None:
    lab = Lab(**shape)
    report = lab.preflight()
    assert changes(report) == {} and report.passed
    assert len(report.works) == 5 and all(passed == tried for passed, tried in report.works.values())
    assert lab.sent <= 1000 * lab.now


def test_a_missing_mirror_a_missing_decapsulation_and_a_firewall_are_each_found_beside_the_others() -> None:
    lab = Lab(
        {"kind": "mirror_off", "switch": "spine-0-1"},
        {"kind": "decap_limit", "switch": "leaf-1-0", "per_second": 0},
        {"kind": "host_firewall", "host": "host-0-1-2"},
    )
    report = lab.preflight()
    assert changes(report) == {"no_mirror": ["spine-0-1"], "no_decap": ["leaf-1-0"], "no_reply": ["host-0-1-2"]}
    assert not report.passed


@pytest.mark.parametrize(
    ("event", "due"),
    [
        ({"kind": "decap_limit", "switch": "tor-0-0", "per_second": 200, "burst": 30}, {"decap_limited": ["tor-0-0"]}),
        (
            {"kind": "mirror_limit", "switch": "tor-0-0", "per_second": 500, "burst": 50},
            {"mirror_limited": ["tor-0-0"]},
        ),
        ({"kind": "link_down", "switch": "leaf-0-1", "peer": "tor-0-0"}, {"link_dead": ["leaf-0-1 to tor-0-0"]}),
        ({"kind": "switch_off", "switch": "spine-1-0"}, {"no_sign": ["spine-1-0"]}),
    ],
)
def test_one_trouble_is_one_finding(event: dict, due: dict) -> None:
    assert changes(Lab(event).preflight()) == due


def test_the_mirrors_are_measured_and_the_measured_topology_needs_no_change() -> None:
    lab = Lab(erspan=2)
    true = {name: (switch.mirror, switch.mac) for name, switch in lab.switches.items()}
    lab.switches["tor-0-0"].mirror = Mirror(erspan=3, egress="none")
    lab.switches["leaf-0-0"].mirror = Mirror(erspan=2, egress="all")
    lab.switches["spine-0-0"].mirror, lab.switches["spine-1-1"].mac = None, "02:00:00:00:00:77"
    report = lab.preflight()
    assert changes(report) == {"mirror_differs": ["spine-0-0", "leaf-0-0", "tor-0-0"], "mac_differs": ["spine-1-1"]}
    measured = report.applied_to(lab.listed)
    assert {switch.name: (switch.mirror, switch.mac) for switch in measured.switches} == true
    assert Lab(erspan=2).preflight(listed=measured).passed


def _swap_hosts(switches: dict[str, Switch]) -> None:
    swapped = {"host-0-0-2": "host-1-1-2", "host-1-1-2": "host-0-0-2"}
    for switch in switches.values():
        switch.ports = [swapped.get(peer, peer) for peer in switch.ports]


def _forget_link(switches: dict[str, Switch]) -> None:
    switches["tor-0-0"].ports.remove("leaf-0-1"), switches["leaf-0-1"].ports.remove("tor-0-0")


def _invent_link(switches: dict[str, Switch]) -> None:
    switches["tor-0-0"].ports.append("leaf-1-1"), switches["leaf-1-1"].ports.append("tor-0-0")


@pytest.mark.parametrize(
    ("mislist", "due"),
    [
        (_swap_hosts, {"host_moved": ["host-1-1-2", "host-0-0-2"]}),
        (_forget_link, {"unlisted_link": ["leaf-0-1 to tor-0-0"]}),
        (_invent_link, {"link_missing": ["leaf-1-1 to tor-0-0"]}),
    ],
)
def test_cabling_that_differs_from_the_topology_is_found(mislist: Callable, due: dict) -> None:
    lab = Lab()
    for switch in lab.switches.values():
        switch.interfaces, switch.chips = [], []
    mislist(lab.switches)
    assert changes(lab.preflight()) == due


def test_without_any_copy_preflight_says_so_once_and_blames_no_mirror() -> None:
    assert changes(Lab({"kind": "mirror_off", "switch": "*"}).preflight()) == {"no_copies": ["every switch"]}


def test_a_prober_that_is_cut_off_blames_no_switch_or_host() -> None:
    assert [*changes(Lab({"kind": "prober_loss", "prober": "prober-0", "rate": 1}).preflight())] == ["no_answers"]


def test_only_the_chosen_switches_and_their_hosts_are_tested() -> None:
    report = Lab({"kind": "host_firewall", "host": "host-0-1-2"}).preflight("tor-1-0")
    assert report.passed and sorted(tried for _, tried in report.works.values()) == [1, 1, 1, 2, 3]


def test_another_probers_switches_are_left_to_it() -> None:
    report = Lab(file=TOPOLOGIES / "two-probers-each-under-own-leaf.yaml").preflight()
    assert report.passed and [finding.names for finding in report.findings if finding.kind == "beyond"] == [["svc2"]]


@pytest.mark.parametrize("which", [{"queue": "storage"}, {"min_bytes": 1400}])
def test_a_spine_that_drops_one_class_or_size_is_found_though_probes_to_hosts_get_round_it(which: dict) -> None:
    lab = Lab({"kind": "loss", "switch": "spine-0-1", "rate": 1} | which)
    assert "border-0 to spine-0-1" in changes(lab.preflight(probing=Probing(classes=CLASSES)))["link_selective"]


@pytest.mark.parametrize(
    "lacks",
    [lambda packet, _: is_of_storage(packet), lambda _, copy: copy.leg == "reply"],
    ids=["a mark", "replies"],
)
def test_a_mirror_that_lacks_one_rule_is_found(monkeypatch: pytest.MonkeyPatch, lacks: Callable) -> None:
    def without_those(probes: list[bytes], seconds: float) -> tuple[list[bytes], list[bytes]]:
        answers, copies = Lab.exchange(lab, probes, seconds)
        read = ((packet, decoder.decode(0, packet)) for packet in copies)
        return answers, [packet for packet, copy in read if not (copy.switch == "spine-0-1" and lacks(packet, copy))]

    lab = Lab()
    decoder = Decoder(Probing().port, build_fabric(lab.listed))
    monkeypatch.setattr(lab, "exchange", without_those)
    assert changes(lab.preflight(probing=Probing(classes=CLASSES))) == {"mirror_incomplete": ["spine-0-1"]}


def is_of_storage(packet: bytes) -> bool:
    return any(bytes([0x08, 0x00, 0x45, 27 << 2 | ecn]) in packet for ecn in range(4))


@pytest.mark.parametrize(
    ("switch", "lacks", "said"),
    [
        (
            "spine-0-1",
            lambda packet, copy, _: is_of_storage(packet) and copy.leg == "reply",
            "no reply, with the mark 27",
        ),
        (
            "tor-0-1",
            lambda packet, copy, _: is_of_storage(packet) and copy.leg == "probe" and copy.source != copy.destination,
            "no probe to a host, with the mark 27",
        ),
        ("leaf-0-1", lambda _, copy, macs: copy.source_mac == macs["tor-0-1"], "enters from tor-0-1"),
        ("tor-0-1", lambda _, copy, macs: copy.source_mac == macs["leaf-0-1"], "enters from leaf-0-1"),
        (
            "border-0",
            lambda _, copy, macs: copy.layers and copy.source_mac not in macs.values(),
            "enters from prober-0",
        ),
        ("tor-0-0", lambda _, copy, macs: copy.source == dotted(FIRST_RACK + 1), "enters from host-0-0-0"),
    ],
    ids=[
        "one class's replies",
        "one class's probes",
        "a port down",
        "a port up",
        "loopbacks from the prober",
        "a host's port",
    ],
)
def test_a_mirror_that_lacks_a_rule_for_one_class_or_port_is_found(
    monkeypatch: pytest.MonkeyPatch, switch: str, lacks: Callable, said: str
) -> None:
    def without_those(probes: list[bytes], seconds: float) -> tuple[list[bytes], list[bytes]]:
        answers, copies = Lab.exchange(lab, probes, seconds)
        read = ((packet, decoder.decode(0, packet)) for packet in copies)
        return answers, [packet for packet, copy in read if not (copy.switch == switch and lacks(packet, copy, macs))]

    lab = Lab()
    decoder = Decoder(Probing().port, build_fabric(lab.listed))
    macs = {each.name: each.mac for each in lab.listed.switches}
    monkeypatch.setattr(lab, "exchange", without_those)
    findings = lab.preflight(probing=Probing(classes=CLASSES)).findings
    assert [(each.names, said in each.text) for each in findings if each.kind == "mirror_incomplete"] == [
        ([switch], True)
    ]


def test_a_port_that_a_mirror_lacks_is_not_passed_without_ip_in_ip(
    monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str]
) -> None:
    def without_that_port(probes: list[bytes], seconds: float) -> tuple[list[bytes], list[bytes]]:
        answers, copies = Lab.exchange(lab, probes, seconds)
        read = ((packet, decoder.decode(0, packet)) for packet in copies)
        return answers, [packet for packet, copy in read if (copy.switch, copy.source_mac) != port]

    lab = Lab({"kind": "decap_limit", "switch": "*", "per_second": 0})
    decoder, port = Decoder(Probing().port, build_fabric(lab.listed)), ("tor-0-1", lab.switches["leaf-0-1"].mac)
    monkeypatch.setattr(lab, "exchange", without_that_port)
    report = lab.preflight()
    assert "tor-0-1 from leaf-0-1" in untested_ports(report), "the port is missed"
    _show(report)
    assert "Nothing has to change" not in capsys.readouterr().out


def untested_ports(report: Report) -> set[str]:
    return {name for it in report.findings if it.kind == "mirror_untested" for name in it.names if " from " in name}


def test_one_of_several_parallel_links_or_a_peer_link_is_not_passed_as_mirrored() -> None:
    assert not untested_ports(Lab().preflight())
    assert "tor-0-1 from leaf-0-1" in untested_ports(Lab(parallel_links=2).preflight())
    assert "leaf1 from leaf2" in untested_ports(Lab(file=TOPOLOGIES / "two-ips-peer-link.yaml").preflight())
