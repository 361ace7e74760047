"""How much an import may take out of the topology before a person has to look."""

from pathlib import Path

import pytest

from hopsight.base.inputs import BadInput, read_model
from hopsight.topology.replace import replace_topology
from hopsight.topology.schema import TopologyFile

SPINES, LEAVES, HOSTS_IN_A_RACK = 4, 5, 8


def site(without: set[str] = frozenset(), unplugged: set[tuple[str, str]] = frozenset()) -> TopologyFile:
    """Every host has a NIC on its own leaf, and another on the next."""
    spines, leaves = [f"spine{n}" for n in range(SPINES)], [f"leaf{n}" for n in range(LEAVES)]
    hosts = [f"host{n}" for n in range(LEAVES * HOSTS_IN_A_RACK)]
    cables = [(spine, peer) for spine in spines for peer in ["prober", *leaves]]
    cables += [(leaves[(n + nic) % LEAVES], host) for n, host in enumerate(hosts) for nic in range(2)]
    cables = [cable for cable in cables if cable not in unplugged and without.isdisjoint(cable)]

    def peers(name: str) -> list[str]:
        return [cable[cable[0] == name] for cable in cables if name in cable]

    return TopologyFile(
        switches=[
            {"name": name, "address": f"10.0.0.{n}", "mac": f"02:00:00:00:00:0{n}", "mirror": {}, "ports": peers(name)}
            for n, name in enumerate(spines + leaves, 1)
            if peers(name)
        ],
        hosts={host: [f"10.{peer[-1]}.1.{host[4:]}" for peer in peers(host)] for host in hosts if peers(host)},
        probers={"prober": "10.9.0.1"},
    )


def hosts(first: int, end: int) -> set[str]:
    return {f"host{n}" for n in range(first, end)}


@pytest.fixture
def file(tmp_path: Path) -> Path:
    replace_topology(tmp_path / "topology.json", site(), False)
    return tmp_path / "topology.json"


def refusal(file: Path, new: TopologyFile) -> str:
    before = {path: path.read_text() for path in file.parent.iterdir()}
    with pytest.raises(BadInput) as refused:
        replace_topology(file, new, False)
    assert {path: path.read_text() for path in file.parent.iterdir()} == before
    return str(refused.value)


def test_over_a_tenth_of_the_cables_between_switches_may_not_go(file: Path) -> None:
    fewer = site(unplugged={(f"spine{n}", f"leaf{n}") for n in range(3)})
    assert "3 of its 20 cables between switches would go, such as leaf0 to spine0" in refusal(file, fewer)


def test_an_import_may_not_take_away_every_hosts_second_cable(file: Path) -> None:
    fewer = site(unplugged={(f"leaf{n % LEAVES}", f"host{n}") for n in range(LEAVES * HOSTS_IN_A_RACK)})
    assert "40 of its 84 cables to hosts and probers would go" in refusal(file, fewer)


def test_one_switch_may_go_with_all_of_its_cables(file: Path) -> None:
    assert replace_topology(file, site({"spine0"}), False)


def test_removals_add_up_until_a_person_allows_them(file: Path) -> None:
    assert replace_topology(file, site(hosts(0, 3)), False)
    assert "6 of its 40 hosts would go (3 of them went in earlier imports)" in refusal(file, site(hosts(0, 6)))
    assert replace_topology(file, site(hosts(0, 6)), True)
    assert replace_topology(file, site(hosts(0, 9)), False)
    assert len(read_model(file, TopologyFile).hosts) == 31


def test_cables_that_go_one_at_a_time_add_up_too(file: Path) -> None:
    cables = [(f"spine{n}", f"leaf{n}") for n in range(3)]
    for count in (1, 2):
        assert replace_topology(file, site(unplugged={*cables[:count]}), False)
    assert "3 of its 20 cables" in refusal(file, site(unplugged={*cables}))


def test_hosts_that_come_back_from_repair_do_not_add_up(file: Path) -> None:
    for first in range(0, 40, 4):
        assert replace_topology(file, site(hosts(first, first + 4)), False)
    assert replace_topology(file, site(), False)
    assert list(file.parent.iterdir()) == [file]


def test_a_pod_may_not_lose_its_name_since_its_rules_on_probing_would_lapse(file: Path) -> None:
    def in_pod(name: str) -> TopologyFile:
        described = read_model(file, TopologyFile)
        described.switches[-1].pod = name
        return described

    assert replace_topology(file, in_pod("Hall 1"), True)
    with pytest.raises(BadInput, match="the pod Hall 1 would get another name"):
        replace_topology(file, in_pod("Hall 1 (east)"), False)
    assert replace_topology(file, in_pod("Hall 1 (east)"), True)
