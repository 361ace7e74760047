"""`mirror-config` heeds what a switch's configuration says: its platform, and what earlier loads left."""

from pathlib import Path

import pytest

from hopsight.base.inputs import BadInput
from tests.cli.test_switches import CONFIG_DB, Site

SPECTRUM, TOFINO = "x86_64-mlnx_msn3700-r0", "x86_64-accton_wedge100bf_32x-r0"
TOMAHAWK, JERICHO = "x86_64-dellemc_z9264f_c3538-r0", "x86_64-arista_7280cr3_32p4"
PORTS = "".join(f"interface Ethernet{number}\n   no switchport\n!\n" for number in (1, 2, 3))
LEFT_FOR_IPV6 = """\
ipv6 access-list hopsight6
   10 permit ipv6 host fd00::1 any dscp 1
   1000001 remark dscp 1 had traffic-class 5
!
interface Ethernet1
   ipv6 access-group hopsight6-decap in
!
monitor session hopsight6 source Ethernet1 rx ipv6 access-group hopsight6
qos map dscp 1 to traffic-class 1
"""


@pytest.fixture
def site(tmp_path: Path) -> Site:
    return Site(tmp_path)


def on(site: Site, platform: str) -> tuple[str, Path]:
    return site.running(CONFIG_DB | {"DEVICE_METADATA": {"localhost": {"platform": platform}}})


@pytest.mark.parametrize(
    ("platform", "gre_type"),
    [(SPECTRUM, "0x8949"), ("x86_64-nvidia_sn5600-r0", "0x8949"), (TOFINO, "0x22eb"), (TOMAHAWK, "0x88be")],
)
def test_the_platform_chooses_the_make(site: Site, platform: str, gre_type: str) -> None:
    assert site.sonic(*on(site, platform))["MIRROR_SESSION"]["hopsight"]["gre_type"] == gre_type


@pytest.mark.parametrize(
    ("platform", "system"), [(SPECTRUM, "sonic"), (TOMAHAWK, "sonic-spectrum"), (JERICHO, "sonic-tofino")]
)
def test_another_makes_set_up_is_refused_and_its_undo_is_not(site: Site, platform: str, system: str) -> None:
    for options, fields in ((("--os", system), {}), (("--os", system, "--decap"), {}), ((), {"os": system})):
        with pytest.raises(BadInput, match=f"its platform is {platform}"):
            site.run("spine", *on(site, platform), *options, **fields)
    assert "MIRROR_SESSION|hopsight" in site.run("spine", *on(site, platform), "--undo", os=system).stdout


def test_a_jericho_chip_gets_no_policer(site: Site) -> None:
    limited = {"erspan": 1, "limit": 20_000}
    with pytest.raises(BadInput, match="takes no policer"):
        site.sonic(*on(site, JERICHO), mirror=limited)
    assert "POLICER|hopsight" in site.run("spine", *on(site, JERICHO), "--undo", mirror=limited).stdout
    assert "POLICER" in site.sonic(*on(site, TOMAHAWK), mirror=limited)


def test_a_make_that_is_only_assumed_is_said_to_be(site: Site) -> None:
    assert "can restart another make" in site.run("spine").stderr
    assert "can restart another make" in site.run("spine", *site.running(CONFIG_DB)).stderr
    assert "another make" not in site.run("spine", os="sonic").stderr


def test_a_family_that_is_no_longer_probed_must_be_undone_on_eos(site: Site) -> None:
    running = site.running(PORTS + LEFT_FOR_IPV6)
    with pytest.raises(BadInput, match="Run what --undo prints"):
        site.eos(*running)
    undo = site.eos(*running, "--undo", "--traffic-class", "default=1")
    removed = "monitor session hopsight6", "ipv6 access-list hopsight6", "ipv6 access-group hopsight6-decap in"
    assert {f"no {each}" for each in removed} <= {*undo}
    assert [line for line in undo if "qos map" in line][-1] == "qos map dscp 1 to traffic-class 5"


def test_an_undo_that_cannot_see_the_switch_takes_off_both_families(site: Site) -> None:
    assert {"no monitor session hopsight6", "no ip decap-group hopsight6"} <= {*site.eos("--undo")}
    assert "ACL_TABLE|HOPSIGHT_INGRESS_V6" in site.run("spine", "--undo").stdout
