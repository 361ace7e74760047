"""A drain that rests on a bundle's members is safe if the operator's Prometheus shows them up."""

import math
import time

import httpx
import pytest

from hopsight.base.config import PortCounters
from hopsight.repair.drains import check_drain
from hopsight.repair.members import members_near
from hopsight.repair.parts import Parts
from hopsight.repair.port_counters import Prometheus


def check(scene, down: set[tuple[str, str]], status: int = 200, since: float = -math.inf, exporter: str = "dates"):
    """The drain of one of tor-0-1's bundles. The first member of each of those that are `down` is so at one end.
    Every scrape is a second old. The exporter `dates` its samples; or it does not, and its counter `moves` or
    `stands`."""
    wiring, fabric = scene.wiring, scene.fabric
    dead = {(switch, wiring.interfaces(switch, peer)[0]) for switch, peer in down}
    ports = {(name, port) for name, number in fabric.number.items() for port, _ in wiring.ports(number)}

    def answer(request: httpx.Request) -> httpx.Response:
        query = httpx.QueryParams(request.content)["query"]
        found = dead if "oper_status!=" in query else ports - dead
        found = set() if "timestamp(up)" in query and exporter != "dates" else found
        samples = {"value": [100, 1], "values": [[95, "7"], [97, "7"], [99, "8" if exporter == "moves" else "7"]]}
        series = [{"metric": {"source": name, "interface_name": port}} | samples for name, port in found]
        return httpx.Response(status, json={"data": {"result": [100, "100"] if query == "time()" else series}})

    source, asked = Prometheus(PortCounters(url="http://127.0.0.1:1")), wiring.named(["leaf-0-0:tor-0-1"])
    source._http = httpx.Client(transport=httpx.MockTransport(answer))
    parts = Parts(scene.picture, wiring, scene.alerts)
    parts.carried_at = parts.carried_at + time.monotonic()
    return check_drain(scene.labels, parts, {}, asked, 0.5, since, members=members_near(source, wiring, asked))


def test_one_of_a_sound_racks_two_bundles_may_be_drained(scene_of):
    found = check(scene_of(parallel_links=2), {("tor-0-2", "leaf-0-1")})
    assert found.verdict == "safe" and "Prometheus" in found.answer


@pytest.mark.parametrize("member", [("tor-0-1", "leaf-0-1"), ("leaf-0-1", "tor-0-1")])
def test_a_bundle_may_not_be_drained_if_either_end_has_a_member_of_the_other_as_down(scene_of, member):
    found = check(scene_of(parallel_links=2), {member})
    assert found.verdict == "unknown" and "has as down" in found.answer


def test_a_bundle_may_not_be_drained_by_a_scrape_from_before_the_question(scene_of):
    scene, now = scene_of(parallel_links=2), time.monotonic
    assert check(scene, set(), since=now() - 5).verdict == "safe"
    assert (found := check(scene, set(), since=now() - 0.01)).verdict == "unknown" and "scraped since" in found.answer


def test_a_new_scrape_counts_only_if_the_exporter_is_shown_to_have_new_samples(scene_of):
    scene, now = scene_of(parallel_links=2), time.monotonic
    found = check(scene, set(), since=now() - 60, exporter="stands")
    assert found.verdict == "unknown" and "repeating old values" in found.answer
    assert check(scene, set(), since=now() - 60, exporter="moves").verdict == "safe"
    assert check(scene, set(), since=now() - 2, exporter="moves").verdict == "unknown"  # it may have moved before


def test_a_bundle_may_not_be_drained_if_prometheus_fails(scene_of):
    assert check(scene_of(parallel_links=2), set(), status=503).verdict == "unknown"


def test_members_that_are_down_in_several_bundles_add_up(scene_of):
    scene, down = scene_of(parallel_links=2, leaves_per_pod=4), [("tor-0-1", f"leaf-0-{n}") for n in (1, 2, 3)]
    assert [check(scene, set(down[:count])).verdict for count in (2, 3)] == ["safe", "unknown"]
