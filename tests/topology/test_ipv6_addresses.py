"""Addresses of both families in a topology file."""

import pytest
import yaml

from hopsight.base.config import Probing, Promise, TrafficClass
from hopsight.ledger import differences, topologies
from hopsight.plan.site import Site
from hopsight.topology import addresses
from hopsight.topology.addresses import address_text, families_of, keys_of
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import build_fabric
from hopsight.topology.renumbering import Renumbering
from hopsight.topology.rules import mistakes_in
from hopsight.topology.schema import TopologyFile
from hopsight.topology.steps import is_small_step

DUAL = {
    **{"station": ["10.0.0.1", "fd00::1"], "spine": ["10.1.0.1", "fd01::1"]},
    **{"old": ["10.1.0.2", "fd01::2"], "new": ["10.1.0.3", "fd01::3"]},
    **{"web": ["10.2.0.1", "fd02::1"], "db": ["10.2.1.1", "fd02:1::1"], "gpu": ["10.2.1.2", "fd02:1::2"]},
}


def described(nics: int = 1, **given: object) -> TopologyFile:
    own = DUAL | given
    ports = {"spine": ["station", "old", "new"], "old": ["spine", "web"], "new": ["spine", "db", *["gpu"] * nics]}
    switches = [
        {"name": name, "address": own[name], "mac": f"02:00:00:00:00:0{n}", "mirror": {}, "ports": peers}
        for n, (name, peers) in enumerate(ports.items())
    ]
    hosts = {host: own[host] for host in ("web", "db", "gpu")}
    return TopologyFile.model_validate({"switches": switches, "hosts": hosts, "probers": {"station": own["station"]}})


def nics_of(fabric: Fabric, host: str) -> list[set[str]]:
    keys = [key for key, name in zip(fabric.nic_address, fabric.nic_host, strict=True) if name == host]
    return [{address_text(fabric, key, family) for family in (4, 6)} for key in keys]


@pytest.mark.parametrize(
    ("given", "nics"),
    [
        (["10.9.0.1", "10.9.0.2", "FD09:0::1/64", "fd09::2"], [{"10.9.0.1", "fd09::1"}, {"10.9.0.2", "fd09::2"}]),
        (["fd09::1", "10.9.0.1", "fe80::1", "fd09::2", "10.9.0.2"], [{"10.9.0.1", "fd09::1"}, {"10.9.0.2", "fd09::2"}]),
        (["10.9.0.1", ["10.9.0.2", "fd09::2"]], [{"10.9.0.1"}, {"10.9.0.2", "fd09::2"}]),
        ([["10.9.0.1"], ["fd09::2"]], [{"10.9.0.1"}, {"fd09::2"}]),
        (["fd09::1", "fd09::2"], [{"fd09::1"}, {"fd09::2"}]),
    ],
)
def test_each_nic_gets_its_own_addresses_and_keeps_them_when_the_file_is_written(given: list, nics: list) -> None:
    fabric = build_fabric(first := described(2, gpu=given))
    assert nics_of(fabric, "gpu") == nics
    again = TopologyFile.model_validate(yaml.safe_load(yaml.safe_dump(first.model_copy(deep=True).model_dump())))
    assert build_fabric(again).fingerprint == fabric.fingerprint


@pytest.mark.parametrize(
    ("given", "problem"),
    [
        ({"db": ["10.2.1.1", "fd02:0::1"]}, "fd02::1 is used 2 times"),
        ({"db": "fe80::1"}, "fe80::1 is no address that a switch routes"),
        ({"db": "fd02:::1"}, "not an IPv6 address"),
        ({"station": "fd00::1", "web": "10.2.0.1", "db": "10.2.1.1", "gpu": "10.2.1.2"}, "only IPv6, and no host"),
    ],
)
def test_a_mistake_in_an_ipv6_address_is_told_once(given: dict, problem: str) -> None:
    (mistake,) = mistakes_in(described(**given))
    assert problem in mistake.problem


def test_what_no_prober_can_address_is_left_out_and_said_to_be() -> None:
    fabric = build_fabric(described(station="10.0.0.1", new="fd01::3", db="fd02:1::1", gpu="fd02:1::2"))
    assert (families_of(fabric), fabric.left_out, fabric.nic_host) == ((4,), ["new"], ["web"])
    assert fabric.untested == ["switches and hosts that have no address in the probers' family: db, gpu, new"]
    fabric = build_fabric(described(station="10.0.0.1", gpu="fd02:1::2"))
    assert (fabric.left_out, fabric.with_unprobed_hosts, fabric.nic_host) == ([], ["new"], ["web", "db"])


def test_each_class_is_probed_in_each_family_of_the_probers() -> None:
    two = Probing(classes={"default": TrafficClass(dscp=0, mark=1), "storage": TrafficClass(dscp=26, mark=27)})
    sites = [
        Site.of(build_fabric(described(station=own)), Promise(), probing, b"")
        for probing in (Probing(), two)
        for own in ("10.0.0.1", "fd00::1", DUAL["station"])
    ]
    assert [" ".join(site.probing.classes) for site in sites] == [
        *("default", "default", "IPv4 IPv6", "default storage", "default storage"),
        "default/IPv4 default/IPv6 storage/IPv4 storage/IPv6",
    ]
    assert len({site.settings for site in sites}) == len(sites)


def test_addresses_whose_keys_would_be_the_same_stay_apart(monkeypatch: pytest.MonkeyPatch) -> None:
    real = addresses.blake2b
    monkeypatch.setattr(addresses, "blake2b", lambda _, digest_size: real(b"", digest_size=digest_size))
    fabric = build_fabric(described(**{name: own[1] for name, own in DUAL.items()}))
    texts = [own[1] for own in DUAL.values()]
    assert [address_text(fabric, key) for key in keys_of(fabric, texts)] == texts


def test_a_topology_with_ipv6_is_stored_whole_and_as_a_difference() -> None:
    old, new = build_fabric(described(station="10.0.0.1")), build_fabric(described(db="fd02:1::9"))
    changes = differences.difference(before := differences.columns_of(old), differences.columns_of(new))
    for read in (
        topologies.decode(topologies.encode(new)),
        differences.fabric_from(differences.patched(before, changes)),
    ):
        assert (read.fingerprint, nics_of(read, "db")) == (new.fingerprint, [{"fd02:1::9"}])


def test_a_nic_with_another_ipv6_address_is_another_nic_and_a_new_family_restarts_the_nodes() -> None:
    old, new = (
        Site.of(build_fabric(it), Promise(), Probing(), b"")
        for it in (described(), described(db=["10.2.1.1", "fd09::1"]))
    )
    change = Renumbering.of_fleets((old.fabric, old.graph, old.cells), (new.fabric, new.graph, new.cells))
    assert change.nics.tolist() == [0, -1, 2] and is_small_step(old.fabric, new.fabric, None)
    assert not is_small_step(old.fabric, build_fabric(described(station="10.0.0.1")), None)
