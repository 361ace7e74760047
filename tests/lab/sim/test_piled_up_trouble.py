"""Several kinds of harmless trouble meet in one pod, and a sound switch there was paged."""

import pytest
from false_pages import judge

from hopsight_lab.checks.evidence import false_alerts
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation

SEEDS = {
    "hosts drop all but one reply of a run, and a full queue drops that": 63100023,
    "the same reply is lost by a dead leaf": 63100083,
    "a queue that has drained dropped late replies": 63100032,
    "a rack goes off below leaves that end no IP-in-IP": 63100039,
    "a leaf's mirror misses some sprayed replies that the leaf drops": 63100054,
    "one leaf eats the replies of a ToR that ends no IP-in-IP": 63100091,
    "no loopback gets to the leaf that has a lossy mirror": 63100173,
    "the ToRs' mirrors miss some probes that stalled hosts drop": 63100193,
    "a spine's queue drops most of what meets it": 63100249,
    "an unlisted spine has one listed twin": 63101003,
    "an unlisted leaf has a small black hole": 63101005,
    "an unlisted leaf has outages": 63101006,
    "a spine goes off as its unlisted twin fails": 63101012,
    "two links of a leaf flap above policed hosts": 63102029,
    "a few late replies are lost at a ToR that ends no IP-in-IP": 63105019,
}


@pytest.mark.parametrize("seed", SEEDS.values(), ids=SEEDS)
def test_no_sound_switch_is_named(seed: int) -> None:
    found = judge(seed)
    assert not (named := found["false"] + found["for_gear"]), "\n".join(named)


def false_pages(seconds: float, fabric: dict, noise: dict, *events: dict) -> list[str]:
    fabric = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2} | fabric
    fields = {"seed": 100000001, "duration": seconds, "fabric": fabric, "noise": noise, "events": events}
    record = Simulation(Scenario.model_validate(fields | {"cluster": {"analyzers": 1}})).run()
    return [*map(str, false_alerts(record))]


def test_a_top_switch_that_is_off_is_not_named_for_large_probes_that_no_mirror_can_copy() -> None:
    fabric = {"borders": 4, "hosts_per_tor": 20, "erspan": 1, "mirror_egress": False}
    off = {"at": 2.4, "kind": "switch_off", "switch": "border-1"}
    hosts = {"at": 0, "kind": "host_off", "rack": "tor-*", "share": 0.3}
    assert not false_pages(7, fabric, {}, off, hosts, {"at": 0, "kind": "mirror_mtu", "switch": "*"})


def test_a_leafs_sound_link_is_not_named_for_the_loopbacks_that_die_on_its_dead_one() -> None:
    noise = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
    dead = {"at": 0, "kind": "loss", "switch": "tor-0-1", "peer": "leaf-0-0", "direction": "up", "stage": "egress"}
    hosts = {"at": 4, "kind": "host_down", "rack": "tor-0-1"}
    assert not false_pages(16, {"borders": 2, "hosts_per_tor": 10}, noise, dead | {"rate": 1}, hosts)


@pytest.mark.parametrize(
    ("campaign", "seed", "seconds"),
    [("bonds", 63300002, 7), ("bonds", 64100000, 4)],
    ids=["its partner's", "those on its shut link"],
)
def test_no_switch_is_named_for_louder_losses_that_lack_a_copy(campaign, seed, seconds) -> None:
    assert not [*map(str, false_alerts(Simulation(draw_scenario(campaign, seed)).run(until=seconds)))]
