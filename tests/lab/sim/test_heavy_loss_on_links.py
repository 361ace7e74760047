"""Heavy loss on a link, or on all the links of one side, is told from the far ends and from links that flap."""

import pytest

from tests.lab.sim.test_heavy_loss import NO_EGRESS, NO_IP_IN_IP, loss, pages

TOR, BORDER = "tor-0-1", "border-0"


def test_a_tor_that_eats_all_but_the_smallest_packets_on_their_way_up_is_paged_behind_a_policed_mirror() -> None:
    policed = {"at": 0, "kind": "mirror_limit", "switch": "tor-*", "per_second": 20_000, "burst": 500}
    fault = loss(TOR, 1, direction="up", stage="egress", min_bytes=128, eats_mirror=True)
    assert pages(NO_EGRESS | {"erspan": 1, "leaves_per_pod": 4}, policed, fault) == [TOR]


@pytest.mark.parametrize(("off_s", "every_s"), [(0.15, 0.3), (0.5, 0.75), (0.3, 1.7)])
def test_a_spine_that_keeps_going_off_is_not_paged(off_s: float, every_s: float) -> None:
    off = {"kind": "switch_off", "switch": "spine-0-1", "for": off_s}
    flaps = [off | {"at": 1 + every_s * turn} for turn in range(int(6 / every_s))]
    assert pages(NO_EGRESS | {"pods": 2, "tors_per_pod": 2, "spines_per_plane": 2}, *flaps, duration=8) == []


@pytest.mark.parametrize(
    ("rate", "how"),
    [(0.3, {"eats_mirror": True}), (0.01, {"eats_mirror": True}), (0.1, {"stage": "egress"})],
    ids=["30% from it", "1% from it", "10% to it"],
)
def test_the_link_between_one_of_two_probers_and_one_of_two_borders_is_paged(rate: float, how: dict) -> None:
    assert pages(NO_EGRESS, loss(BORDER, rate, peer="prober-0", **how)) == [BORDER]


@pytest.mark.parametrize("direction", ["down", "up"])
@pytest.mark.parametrize("others", [[], [{"at": 2, "kind": "switch_off", "switch": "border-1"}]], ids=["two", "one"])
def test_a_probers_own_loss_is_not_put_on_any_of_its_links(direction: str, others: list[dict]) -> None:
    own = {"at": 2, "kind": "prober_loss", "prober": "prober-0", "direction": direction, "rate": 0.1}
    assert pages(NO_EGRESS, own, *others, duration=9) == []


@pytest.mark.parametrize("delay_ms", [[1, 5], [20, 1500]], ids=["prompt copies", "late copies"])
def test_a_spine_that_eats_all_replies_is_paged_without_ip_in_ip(delay_ms: list[int]) -> None:
    fabric, noise = (
        NO_EGRESS | {"pods": 2, "spines_per_plane": 3, "erspan": 1},
        {"mirror_loss": 0.01, "mirror_delay_ms": delay_ms},
    )
    fault = loss("spine-0-2", 1, at=5, direction="up", stage="egress", eats_mirror=True)
    assert pages(fabric, NO_IP_IN_IP, fault, noise=noise, duration=16) == ["spine-0-2"]


CHASSIS = NO_EGRESS | {"pods": 2, "tors_per_pod": 2, "spine_chips": 4, "borders": 3}


def test_a_chip_that_drops_all_but_the_smallest_packets_on_its_two_links_is_paged() -> None:
    """One of them is its leaf's only uplink."""
    policed = {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 50_000, "burst": 1250}
    fault = loss("spine-0-0", 1, stage="egress", chip=1, min_bytes=128)
    assert pages(CHASSIS, policed, fault, as_large=True, seed=4, missing=0.01) == ["spine-0-0"]
