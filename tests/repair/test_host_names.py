"""Schedulers and inventories spell a host's name in their own ways. No spelling is taken for the wrong host."""

import pytest

from hopsight.cli.between import hosts_given
from hopsight.repair.host_names import HostNames
from tests.repair.test_between import now

HOSTS = HostNames(["gpu01", "gpu02.east.example", "gpu03.east.example", "gpu03.west.example", "10"])


@pytest.mark.parametrize(
    ("given", "meant"),
    [
        ("GPU01.hall1.example.net.", "gpu01"),
        ("ml@gpu01", "gpu01"),
        ("gpu02", "gpu02.east.example"),
        ("gpu03.west", "gpu03.west.example"),
        ("ml@10.2.0.2/24", "10.2.0.2"),
        ("::ffff:10.2.0.2", "10.2.0.2"),
        ("gpu02.west.example", None),
        ("gpu03", None),
    ],
)
def test_a_name_means_a_host_only_if_it_can_be_no_other(given, meant):
    assert HOSTS.meant([given], set()).get(given) == meant


def test_two_machines_are_not_taken_for_one_host():
    assert not HOSTS.meant(["gpu01.hall1.example", "gpu01.hall2.example"], set())
    assert HOSTS.meant(["gpu01.bmc", "ml@gpu01"], {"gpu01"}) == {"ml@gpu01": "gpu01"}


def test_between_takes_them_and_says_why_it_cannot_take_an_ipv6_address(scene, tmp_path):
    found = now(scene, "host-0-0-0.hall1.example ml@host-0-1-0 ::ffff:10.2.0.2")
    assert (found.verdict, found.hosts) == ("clear", 3)
    (file := tmp_path / "hostfile").write_text("2001:db8:2::1 slots=8\nhost-0-0-0:8\n")
    found = now(scene, " ".join(hosts_given(None, file)))
    assert (found.verdict, found.unknown_hosts, "IPv6" in found.answer) == ("unknown", ["2001:db8:2::1"], True)
