"""`mirror-config` tells of each set-up that cannot work, and of none in one that can."""

import json
from pathlib import Path

import pytest

from hopsight.base.inputs import BadInput
from tests.cli.test_switches import Site, loaded

EOS = """\
interface Ethernet1
   no switchport
!
interface Ethernet2
   no switchport
!
interface Ethernet3
   switchport access vlan 20
!
interface Loopback0
   ip address 10.1.0.2/32
!
interface Vlan20
   ip address 10.2.0.254/24
!
"""
TRUNK = "interface Ethernet3\n   switchport mode trunk\n!\n"
TENANT = "interface Vlan30\n   vrf BLUE\n   ip address 10.3.0.254/24\n!\n"
SONIC = {
    "PORT": {f"Ethernet{number}": {} for number in (0, 4, 8)},
    "INTERFACE": {"Ethernet0": {}, "Ethernet4": {}},
    "LOOPBACK_INTERFACE": {"Loopback0": {}, "Loopback0|10.1.0.2/32": {}, "Loopback0|fc00::2/128": {}},
    "VLAN_INTERFACE": {"Vlan20": {}, "Vlan20|10.2.0.254/24": {}},
    "VLAN_MEMBER": {"Vlan20|Ethernet8": {}},
    "DSCP_TO_TC_MAP": {"AZURE": {"0": "1", "1": "1"}},
    "QUEUE": {"Ethernet0|3-4": {"wred_profile": "AZURE_LOSSLESS"}},
}


@pytest.fixture
def site(tmp_path: Path) -> Site:
    return Site(tmp_path)


def warnings(site: Site, config: dict | str, *options: str) -> str:
    system = "eos" if isinstance(config, str) else "sonic"
    said = site.run("a/tor", "--os", system, *site.running(config), *options).stderr.splitlines()
    return " ".join(line for line in said if line.startswith("a/tor: ") and "Parallel" not in line)


@pytest.mark.parametrize("config", [EOS, EOS + TRUNK + TENANT, SONIC], ids=["eos", "beside a tenant", "sonic"])
def test_a_switch_that_suits_gets_no_warning(site: Site, config: dict | str) -> None:
    assert warnings(site, config) == ""


@pytest.mark.parametrize(
    ("config", "said"),
    [
        (EOS + "interface Vlan20\n   vrf BLUE\n!\n", "web is Vlan20, which is in VRF BLUE"),
        (EOS + "interface Ethernet1\n   vrf RED\n!\n", "spine is Ethernet1, which is in VRF RED"),
        (EOS + "interface Vxlan1\n   vxlan vlan 19-21 vni 5019-5021\n!\n", "Vlan20, which is carried by VXLAN"),
        (EOS.replace("10.2.0", "10.7.0") + TRUNK + "interface Vxlan1\n   vxlan vlan 9 vni 9\n!\n", "VXLAN"),
        (EOS.replace("10.1.0.2", "10.1.7.7"), "has 10.1.0.2 (Loopback0 has 10.1.7.7)"),
        (EOS.replace("Loopback0", "Management1"), "No front-panel or loopback interface has 10.1.0.2"),
        (EOS + "interface Loopback0\n   vrf RED\n!\n", "10.1.0.2 is in VRF RED"),
        (EOS + "qos rewrite dscp\n", "`qos rewrite dscp`"),
        (
            EOS + "interface Ethernet2\n service-policy type qos input P\n!\nclass c\n set dscp 0\n",
            "Ethernet2, the policy P",
        ),
        (EOS + "interface Ethernet2\n   tx-queue 1\n      random-detect ecn\n!\n", "class default has WRED"),
        (EOS + "qos map dscp 0 to traffic-class 2\n", "default=2"),
        (loaded(SONIC, {"VLAN_INTERFACE": {"Vlan20": {"vrf_name": "Vrf1"}}}), "Vlan20, which is in VRF Vrf1"),
        (loaded(SONIC, {"VXLAN_TUNNEL_MAP": {"vtep|map": {"vlan": "Vlan20"}}}), "Vlan20, which is carried by VXLAN"),
        (SONIC | {"LOOPBACK_INTERFACE": {"Loopback0|10.1.7.7/32": {}}}, "has 10.1.0.2 (Loopback0 has 10.1.7.7)"),
        (SONIC | {"PORT_QOS_MAP": {"Ethernet0": {"tc_to_dscp_map": "OUT"}}}, "Ethernet0, the TC_TO_DSCP_MAP OUT"),
        (SONIC | {"DSCP_TO_TC_MAP": {"AZURE": {"0": "3", "1": "3"}}}, "class default has WRED"),
    ],
    ids=lambda value: value if isinstance(value, str) and "\n" not in value else "",
)
def test_what_stands_in_the_way_is_named(site: Site, config: dict | str, said: str) -> None:
    assert said in warnings(site, config)


def test_no_mark_is_moved_in_silence(site: Site) -> None:
    assert "--traffic-class default=1" in warnings(site, EOS, "--traffic-class", "default=0")
    assert "Check that DSCP 0 is in traffic class 0" in site.run("a/tor", "--traffic-class", "default=0").stderr


@pytest.mark.parametrize("options", [("--to", "192.0.2.2"), ("--os", "sonic-spectrum")])
def test_a_session_that_sonic_would_not_change_has_to_be_undone_first(site: Site, options: tuple[str, str]) -> None:
    database = loaded(SONIC, json.loads(site.run("a/tor", *site.running(SONIC)).stdout))
    site.run("a/tor", *site.running(database))
    with pytest.raises(BadInput, match=r"SONiC ignores a change\. Run what --undo prints"):
        site.run("a/tor", *site.running(database), *options)


def test_a_session_that_eos_would_not_change_has_to_be_undone_first(site: Site) -> None:
    session = "monitor session hopsight destination tunnel mode gre source 10.1.0.2 destination 192.0.2.{} ttl 64\n"
    assert warnings(site, EOS + session.format(1)) == ""
    with pytest.raises(BadInput, match=r"to 192\.0\.2\.2.* --undo"):
        warnings(site, EOS + session.format(2))


@pytest.mark.parametrize(
    ("system", "role", "fields"),
    [
        ("sonic", "ToRRouter", {"dscp_mode": "uniform"}),
        ("sonic", "LeafRouter", {"dscp_mode": "pipe"}),
        ("sonic-spectrum", "ToRRouter", {"dscp_mode": "pipe", "decap_dscp_to_tc_map": "AZURE"}),
    ],
)
def test_the_tunnel_treats_dscp_as_the_stock_one_does(site: Site, system: str, role: str, fields: dict) -> None:
    running = site.running(SONIC | {"DEVICE_METADATA": {"localhost": {"type": role}}})
    tunnel = json.loads(site.run("a/tor", "--os", system, "--decap", *running).stdout)[0]
    assert {name: it for name, it in tunnel["TUNNEL_DECAP_TABLE:HOPSIGHT_10_0_0_1"].items() if "dscp" in name} == fields


@pytest.mark.parametrize(
    "config", [{"localhost": {}, "asic0": SONIC}, SONIC | {"DEVICE_METADATA": {"localhost": {"asic_name": "asic0"}}}]
)
def test_a_switch_with_several_asics_is_refused_as_such(site: Site, config: dict) -> None:
    with pytest.raises(BadInput, match="several ASICs"):
        warnings(site, config)
