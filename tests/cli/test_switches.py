"""`mirror-config`. What it prints is loaded with a switch's full rights, and its names may come from an inventory."""

import copy
import json
import os
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml
from typer.testing import CliRunner, Result

from hopsight.base.inputs import BadInput
from hopsight.cli.main import app

YANG_MODELS = os.environ.get("HOPSIGHT_SONIC_YANG")  # a switch has them in /usr/local/yang-models
EDGE = {"erspan": 1, "egress": "edge"}
BUNDLED = {"bundles": {"PortChannel1": ["Ethernet8", "Ethernet12"]}}
CONFIG_DB = {
    "PORT": {f"Ethernet{4 * n}": {"alias": f"etp{n + 1}", "lanes": str(n), "speed": "100000"} for n in range(5)},
    "PORTCHANNEL": {"PortChannel1": {"admin_status": "up"}},
    "PORTCHANNEL_MEMBER": {"PortChannel1|Ethernet8": {}, "PortChannel1|Ethernet12": {}},
    "DSCP_TO_TC_MAP": {"AZURE": {"0": "1", "1": "5"}},
    "MIRROR_SESSION": {"theirs": {"type": "ERSPAN", "src_ip": "10.1.0.1", "dst_ip": "192.0.2.9"}},
    "ACL_TABLE": {"EVERFLOW": {"type": "MIRROR", "stage": "ingress", "ports": ["Ethernet16", "PortChannel1"]}},
    "ACL_RULE": {"EVERFLOW|RULE_1": {"PRIORITY": "9999", "DSCP": "1", "MIRROR_INGRESS_ACTION": "theirs"}},
}
ON_EVERY_PORT = CONFIG_DB | {
    "ACL_TABLE": {"EVERFLOW": {"type": "MIRROR", "ports": ["Ethernet0", "Ethernet4", "Ethernet16", "PortChannel1"]}}
}
GUARD_LINES = "   1 permit 4 host 10.0.0.1 host 10.1.0.1\n   2 deny 4 any host 10.1.0.1\n"
RUNNING_CONFIG = """\
interface Ethernet1
   no switchport
!
interface Ethernet2
   channel-group 7 mode active
!
interface Ethernet3
   channel-group 7 mode active
!
interface Port-Channel7
   ip access-group tenants in
!
qos map dscp 1 9 to traffic-class 5
"""


class Site:
    """A spine with a prober, and two links to a ToR."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.probers = folder, {"station": "10.0.0.1"}
        self.spine = {"name": "spine", "address": "10.1.0.1", "mac": "02:00:0a:01:00:01", "mirror": {"erspan": 1}}
        self.spine |= {"ports": ["station", "a/tor", "a/tor"], "interfaces": ["Ethernet0", "Ethernet8", "Ethernet12"]}
        self.tor = {"name": "a/tor", "address": "10.1.0.2", "mac": "02:00:0a:01:00:02", "mirror": {"erspan": 1}}
        self.tor |= {"ports": ["spine", "spine", "web"], "interfaces": ["eth1", "eth2", "eth3"]}

    def run(self, *options: object, **fields: object) -> Result:
        switches = [self.spine | fields, self.tor]
        described = {"probers": self.probers, "hosts": {"web": ["10.2.0.1"]}, "switches": switches}
        (file := self.folder / "topology.yaml").write_text(yaml.safe_dump(described))
        arguments = ["mirror-config", "--to", "192.0.2.1", "--topology", file, *options]
        return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)

    def sonic(self, *options: object, **fields: object) -> dict:
        return json.loads(self.run("spine", *options, **fields).stdout)

    def eos(self, *options: object, **fields: object) -> list[str]:
        fields = {"interfaces": ["Ethernet1", "Ethernet2", "Ethernet3"]} | fields
        lines = self.run("spine", "--os", "eos", *options, **fields).stdout.splitlines()
        return [line.strip() for line in lines if line != "!"]

    def add_second_prober(self, interface: str) -> None:
        if "second" not in self.probers:
            self.probers["second"] = "10.0.0.2"
            self.spine["ports"].append("second")
            self.spine["interfaces"].append(interface)

    def running(self, config: dict | str) -> tuple[str, Path]:
        file = self.folder / ("running.cfg" if isinstance(config, str) else "running.json")
        file.write_text(f"{config}\nend\n" if isinstance(config, str) else json.dumps(config))
        return "--running", file


@pytest.fixture
def site(tmp_path: Path) -> Site:
    return Site(tmp_path)


def loaded(database: dict, fragment: dict) -> dict:
    """Merges a fragment into the database as `config load` does, field by field."""
    database = copy.deepcopy(database)
    for table, entries in fragment.items():
        for key, fields in entries.items():
            database.setdefault(table, {}).setdefault(key, {}).update(fields)
    return database


def undone(database: dict, script: str) -> dict:
    """Runs the script in a shell whose `sonic-db-cli` answers `keys`, and prints its other calls."""
    database = copy.deepcopy(database)
    keys = shlex.join(f"{table}|{key}" for table, entries in database.items() for key in entries)
    matching = f'for key in {keys}; do case $key in $3) echo "$key";; esac; done'
    stand_in = f'db() {{ if [ "$2" = keys ]; then {matching}; else echo "$@"; fi; }}; docker() {{ cat >/dev/null; }}\n'
    calls = subprocess.check_output(["sh", "-ec", stand_in + script.replace("sonic-db-cli", "db")], text=True)
    for _, verb, place, *rest in map(str.split, calls.splitlines()):
        table, _, key = place.partition("|")
        if verb == "del":
            database.get(table, {}).pop(key, None)
        elif verb == "hdel":
            del database[table][key][rest[0]]
        else:
            assert verb == "hset"
            database[table][key][rest[0].rstrip("@")] = rest[1].split(",") if rest[0].endswith("@") else rest[1]
    return {table: entries for table, entries in database.items() if entries}


def bound(fragment: dict) -> dict[str, list[str]]:
    return {table["stage"]: table["ports"] for table in fragment["ACL_TABLE"].values()}


def test_only_the_probers_marked_packets_are_copied_on_the_ports_that_the_topology_promises(site: Site) -> None:
    tables = site.sonic("--os", "sonic-spectrum", mirror=EDGE)
    assert bound(tables) == {"ingress": ["Ethernet0", "Ethernet8", "Ethernet12"], "egress": ["Ethernet0"]}
    matches = [(rule["DSCP"], rule.get("SRC_IP"), rule.get("DST_IP")) for rule in tables["ACL_RULE"].values()]
    assert matches == 2 * [("1", "10.0.0.1/32", None), ("1", None, "10.0.0.1/32")], "a customer may use the mark too"
    assert tables["MIRROR_SESSION"]["hopsight"]["dst_ip"] == "192.0.2.1"
    assert "DSCP_TO_TC_MAP" not in tables, "a traffic class is never guessed"


def test_no_table_is_bound_to_a_bundles_member(site: Site) -> None:
    assert bound(site.sonic(**BUNDLED)) == {"ingress": ["Ethernet0", "PortChannel1"]}
    assert "If they are a port channel" in site.run("spine").stderr


def test_no_second_mirror_table_is_made(site: Site) -> None:
    for options in ((), site.running(CONFIG_DB)):
        tables = loaded(CONFIG_DB, site.sonic(*options, **BUNDLED))["ACL_TABLE"]
        assert [name for name, table in tables.items() if table["type"] == "MIRROR"] == ["EVERFLOW"]


def test_the_operators_table_gets_no_port_where_its_rules_would_copy_customers_packets(site: Site) -> None:
    changed = loaded(CONFIG_DB, site.sonic(*site.running(CONFIG_DB), interfaces=["etp1", "etp3", "etp4"]))
    assert changed["ACL_TABLE"].pop("EVERFLOW") == CONFIG_DB["ACL_TABLE"]["EVERFLOW"]
    assert bound(changed) == {"ingress": ["Ethernet0", "PortChannel1"]}


def test_the_operators_table_gets_no_rule_above_the_highest_priority(site: Site) -> None:
    database = loaded(ON_EVERY_PORT, {"ACL_RULE": {"EVERFLOW|RULE_1": {"PRIORITY": "999999"}}})
    assert {key.split("|")[0] for key in site.sonic(*site.running(database))["ACL_RULE"]} == {"HOPSIGHT_INGRESS"}


def test_a_table_that_has_our_ports_already_gets_our_rules_before_its_own(site: Site) -> None:
    fragment = site.sonic(*site.running(ON_EVERY_PORT), interfaces=["etp1", "etp3", "etp4"])
    assert "ACL_TABLE" not in fragment
    assert {(key.split("|")[0], rule["PRIORITY"]) for key, rule in fragment["ACL_RULE"].items()} == {
        ("EVERFLOW", "10000")
    }


@pytest.mark.parametrize(
    ("system", "gre"), [("sonic", "0x88be"), ("sonic-spectrum", "0x8949"), ("sonic-tofino", "0x22eb")]
)
def test_the_gre_type_is_the_chips_whatever_the_topology_says(site: Site, system: str, gre: str) -> None:
    result = site.run("spine", "--os", system, mirror={})
    assert json.loads(result.stdout)["MIRROR_SESSION"]["hopsight"]["gre_type"] == gre
    assert ("say `erspan: 1`" in result.stderr) == (system != "sonic-tofino")


def test_the_egress_stage_is_used_only_where_it_is_known_to_work(site: Site) -> None:
    result = site.run("spine", mirror=EDGE)
    assert "EGRESS" not in result.stdout and "say `egress: none`" in result.stderr
    database = loaded(CONFIG_DB, {"ACL_TABLE": {"OUT": {"type": "MIRROR", "stage": "EGRESS", "ports": ["Ethernet0"]}}})
    rules = site.sonic(*site.running(database), mirror=EDGE)["ACL_RULE"]
    assert {key.split("|")[0] for key, rule in rules.items() if "MIRROR_EGRESS_ACTION" in rule} == {"OUT"}


def test_ports_go_by_the_switchs_own_names(site: Site) -> None:
    assert bound(json.loads(site.run("a/tor").stdout)) == {"ingress": ["Ethernet0", "Ethernet4", "Ethernet8"]}
    neighbours = {f"Ethernet{port}": {"name": name} for port, name in ((4, "station"), (8, "a/tor"), (12, "a/tor"))}
    running = site.running(CONFIG_DB | {"ACL_TABLE": {}, "DEVICE_NEIGHBOR": neighbours})
    assert bound(site.sonic(*running, interfaces=[])) == {"ingress": ["Ethernet4", "PortChannel1"]}
    with pytest.raises(BadInput, match="has no Ethernet20, to station"):
        site.sonic(*running, interfaces=["Ethernet20", "Ethernet8", "Ethernet12"])
    with pytest.raises(BadInput, match="'swp1' is no name that SONiC has"):
        site.sonic(interfaces=["swp1", "swp2", "swp3"])


def test_copies_are_not_sent_to_the_management_network(site: Site) -> None:
    with pytest.raises(BadInput, match="management network"):
        site.sonic(*site.running(CONFIG_DB | {"MGMT_INTERFACE": {"eth0|192.0.2.77/24": {}}}))


def test_loading_it_again_for_another_prober_spoils_no_rule(site: Site) -> None:
    first = loaded({}, site.sonic())
    site.probers["second"], site.spine["interfaces"] = "10.0.0.2", []
    rules = loaded(first, site.sonic(ports=[*site.spine["ports"], "second"]))["ACL_RULE"].values()
    assert [("SRC_IP" in rule) + ("DST_IP" in rule) for rule in rules] == 4 * [1]


def test_sonic_unwraps_only_the_probers_packets_in_a_tunnel_of_its_own(site: Site) -> None:
    tunnel, end = site.sonic("--decap")
    assert tunnel["TUNNEL_DECAP_TABLE:HOPSIGHT_10_0_0_1"]["tunnel_type"] == "IPINIP"
    assert end["TUNNEL_DECAP_TERM_TABLE:HOPSIGHT_10_0_0_1:10.1.0.1"] == {"term_type": "P2P", "src_ip": "10.0.0.1"}


def test_only_the_marks_are_moved_to_a_queue_and_only_when_asked(site: Site) -> None:
    assert site.sonic("--traffic-class", "default=2")["DSCP_TO_TC_MAP"] == {"AZURE": {"1": "2"}}
    assert "give --traffic-class default=1." in site.run("spine", *site.running(CONFIG_DB)).stderr
    shared = site.running(CONFIG_DB | {"DSCP_TO_TC_MAP": {"AZURE": {"0": "1", "1": "1"}}})
    assert "queue" not in site.run("spine", *shared).stderr
    for wrong in ("storage=1", "default=8", "1"):
        with pytest.raises(BadInput, match="expected default=N"):
            site.sonic("--traffic-class", wrong)


@pytest.mark.parametrize("knows_the_switch", [False, True])
def test_the_undo_leaves_sonic_as_it_was(site: Site, knows_the_switch: bool) -> None:
    options = ["--os", "sonic-spectrum", *(*site.running(CONFIG_DB), "--traffic-class", "default=1") * knows_the_switch]
    changed = loaded(CONFIG_DB, site.sonic(*options, mirror=EDGE))
    script = site.run("spine", *options, "--undo", mirror=EDGE).stdout
    assert changed != CONFIG_DB == undone(changed, script)
    removed = json.loads(shlex.split(script.splitlines()[-1])[1])
    assert [list(entry) for entry in removed] == [list(entry) for entry in reversed(site.sonic("--decap"))]


@pytest.mark.parametrize("before", [CONFIG_DB, ON_EVERY_PORT], ids=["our table", "theirs"])
def test_after_several_loads_any_one_undo_leaves_sonic_as_it_was(site: Site, before: dict) -> None:
    database, scripts = before, []
    for _ in range(3):
        options = *site.running(database), "--traffic-class", "default=1"
        scripts.append(site.run("spine", *options, "--undo").stdout)
        database = loaded(database, site.sonic(*options))
        site.add_second_prober("Ethernet4")
    scripts.append(site.run("spine", *site.running(database), "--undo").stdout)
    assert [undone(database, script) for script in scripts] == 4 * [before]


def test_a_table_that_the_last_release_widened_is_narrowed_by_the_undo_before_anything_else(site: Site) -> None:
    before = loaded(CONFIG_DB, {"ACL_TABLE": {"EVERFLOW": {"ports": ["Ethernet16"]}}})
    widened = loaded(
        before, json.loads(site.run("spine", *site.running(ON_EVERY_PORT)).stdout.replace("_AS_BOUND", ""))
    )
    widened["ACL_TABLE"]["EVERFLOW"]["ports"] += ["Ethernet0", "PortChannel1"]
    with pytest.raises(BadInput, match=r"EVERFLOW .* --undo"):
        site.sonic(*site.running(widened))
    assert undone(widened, site.run("spine", *site.running(widened), "--undo").stdout) == before


def test_one_that_only_looks_so_keeps_its_ports(site: Site) -> None:
    reordered = {"ACL_TABLE": {"EVERFLOW": {"ports": ["Ethernet16", "Ethernet0", "PortChannel1"]}}}
    changed = loaded(loaded(ON_EVERY_PORT, site.sonic(*site.running(ON_EVERY_PORT))), reordered)
    assert undone(changed, site.run("spine", *site.running(changed), "--undo").stdout) == loaded(
        ON_EVERY_PORT, reordered
    )


def test_no_rule_stays_for_an_address_that_is_no_longer_a_probers(site: Site) -> None:
    database = loaded(CONFIG_DB, site.sonic(*site.running(CONFIG_DB)))
    site.probers["station"] = "10.0.0.9"
    with pytest.raises(BadInput, match="10_0_0_1 is for no present prober"):
        site.sonic(*site.running(database))
    assert "TUNNEL_DECAP_TABLE:HOPSIGHT_10_0_0_1" in site.run("spine", *site.running(database), "--undo").stdout
    earlier = "ip access-list hopsight\n   30 permit ip host 10.0.0.2 any dscp 1\n!\n"
    lines = site.eos(*site.running(earlier + RUNNING_CONFIG))
    assert "no 30" in lines[: lines.index("ip access-list hopsight-decap")]


def test_an_alias_that_is_another_ports_name_is_not_guessed(site: Site) -> None:
    aliases = {"Ethernet0": "Ethernet1", "Ethernet4": "Ethernet0", "Ethernet8": "Ethernet4", "Ethernet12": "Ethernet8"}
    database = {"PORT": {port: {"alias": alias} for port, alias in aliases.items()}}
    tables = site.sonic(*site.running(database), interfaces=["Ethernet1", "Ethernet4", "Ethernet8"])
    assert bound(tables) == {"ingress": ["Ethernet0", "Ethernet8", "Ethernet12"]}
    either = ["Ethernet0", "Ethernet4", "Ethernet8"]
    with pytest.raises(BadInput, match="also the alias"):
        site.sonic(*site.running(database), interfaces=either)
    database["DEVICE_NEIGHBOR"] = {"Ethernet4": {"name": "station"}}
    assert bound(site.sonic(*site.running(database), interfaces=either))["ingress"][0] == "Ethernet4"


def test_every_map_that_a_port_uses_is_checked(site: Site) -> None:
    maps = {"AZURE": {"0": "1", "1": "1"}, "UPLINK": {"0": "1", "1": "2"}, "UNUSED": {"0": "1", "1": "2"}}
    uses = {"Ethernet8,Ethernet12": {"dscp_to_tc_map": "UPLINK"}, "Ethernet16": {"dscp_to_tc_map": "UNUSED"}}
    said = site.run("spine", *site.running(CONFIG_DB | {"DSCP_TO_TC_MAP": maps, "PORT_QOS_MAP": uses})).stderr
    assert "give --qos-map UPLINK --traffic-class default=1." in said and "UNUSED" not in said


def test_all_switches_get_their_files_or_none_does(site: Site) -> None:
    with pytest.raises(BadInput, match="'swp1'"):
        site.run("--all", "--out", out := site.folder / "out", interfaces=["swp1", "swp2", "swp3"])
    assert not out.exists()
    site.run("--all", "--out", out)
    kinds = ("decap.json", "json", "undo.sh")
    assert sorted(os.listdir(out)) == [f"{name}.{kind}" for name in ("a%2Ftor", "spine") for kind in kinds]
    assert (out / "spine.json").read_text() == site.run("spine").stdout
    with pytest.raises(BadInput, match="would be overwritten"):
        site.run("--all", "--out", out, "--running", out)


def test_one_command_prints_a_mixed_fleet(site: Site) -> None:
    arista, out = {"os": "eos", "interfaces": ["Ethernet1", "Ethernet2", "Ethernet3"]}, site.folder / "out"
    site.run("--all", "--out", out, "--os", "sonic-tofino", **arista)
    assert [name for name in sorted(os.listdir(out)) if "spine" in name] == ["spine.cfg", "spine.undo.cfg"]
    assert (out / "spine.cfg").read_text() == site.run("spine", "--os", "eos", **arista | {"os": None}).stdout
    assert (out / "a%2Ftor.json").read_text() == site.run("a/tor", "--os", "sonic-tofino").stdout
    with pytest.raises(BadInput, match="is for SONiC"):
        site.run("spine", "--decap", **arista)


def test_a_file_that_is_written_again_keeps_its_mode_and_a_link_stays_one(site: Site) -> None:
    (out := site.folder / "out").mkdir()
    (out / "spine.undo.sh").touch(0o700)
    (out / "spine.json").symlink_to(deployed := site.folder / "deployed.json")
    deployed.write_text("old")
    site.run("--all", "--out", out)
    assert (deployed.read_text(), (out / "spine.undo.sh").stat().st_mode & 0o777) == (site.run("spine").stdout, 0o700)


def test_no_file_is_written_if_a_folder_is_in_the_place_of_one(site: Site) -> None:
    (site.folder / "out" / "spine.json").mkdir(parents=True)
    with pytest.raises(BadInput, match=r"spine\.json: is not a regular file"):
        site.run("--all", "--out", site.folder / "out")
    assert os.listdir(site.folder / "out") == ["spine.json"]


def test_no_file_is_left_when_the_disk_fills(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    def filling(path: Path, text: str, **options: str) -> int:
        return write(Path("/dev/full") if path.name.endswith(".undo.sh") else path, text, **options)

    write = Path.write_text
    monkeypatch.setattr(Path, "write_text", filling)
    with pytest.raises(BadInput, match="No space left"):
        site.run("--all", "--out", out := site.folder / "out")
    assert not os.listdir(out)


def test_eos_gets_a_filter_on_every_source_and_the_marks_queue_but_no_unguarded_decapsulation(site: Site) -> None:
    bundles = {"Port-Channel2.10": ["Ethernet2", "Ethernet3"]}
    assert site.eos("--traffic-class", "default=1", mirror=EDGE, bundles=bundles) == [
        "! hopsight probes (untested on hardware)",
        "ip access-list hopsight",
        "no 10",
        "10 permit ip host 10.0.0.1 any dscp 1",
        "no 20",
        "20 permit ip any host 10.0.0.1 dscp 1",
        "monitor session hopsight source Ethernet1 both ip access-group hopsight",
        "monitor session hopsight source Port-Channel2.10 rx ip access-group hopsight",
        "monitor session hopsight destination tunnel mode gre source 10.1.0.1 destination 192.0.2.1 ttl 64 dscp 0",
        "qos map dscp 1 to traffic-class 1",
    ]


def test_eos_keeps_out_others_ip_in_ip_without_replacing_an_acl_and_undoes_it_all(site: Site) -> None:
    options = *site.running(RUNNING_CONFIG), "--traffic-class", "default=1"
    lines = site.eos(*options)
    assert {"10 permit 4 host 10.0.0.1 host 10.1.0.1", "20 deny 4 any host 10.1.0.1", "30 permit ip any any"} < {*lines}
    assert [line for line in lines if line.startswith("interface")] == ["interface Ethernet1"]
    assert "monitor session hopsight source Port-Channel7 rx ip access-group hopsight" in lines
    assert site.eos(*options, "--undo")[1:] == [
        "no monitor session hopsight",
        "no ip access-list hopsight",
        "no ip decap-group hopsight",
        "interface Ethernet1",
        "no ip access-group hopsight-decap in",
        "no ip access-list hopsight-decap",
        "qos map dscp 1 to traffic-class 5",
    ]


@pytest.mark.parametrize(
    "block",
    [
        "interface profile P\n   command ip access-group theirs in\n!\ninterface Ethernet1\n   profile P\n!\n",
        "interface Ethernet1\n   ip access-group theirs in\n!\n",
        "interface Ethernet1\n   traffic-policy input theirs\n!\n",
        "interface Vlan10\n   ip access-group theirs in\n!\n",
    ],
    ids=["by a profile", "in an earlier block", "a traffic policy", "on its VLAN"],
)
def test_eos_puts_no_acl_of_ours_in_the_way_of_the_operators(site: Site, block: str) -> None:
    running = site.running(block + RUNNING_CONFIG.replace("no switchport", "mtu 9000"))
    result = site.run("spine", "--os", "eos", *running, interfaces=["Ethernet1", "Ethernet2", "Ethernet3"])
    assert "interface Ethernet1" not in result.stdout and "theirs" in result.stderr


@pytest.mark.parametrize(
    "block", ["interface Ethernet1\n   profile LOST\n!\n", "interface Ethernet1-4\n   mtu 9000\n!\n"]
)
def test_a_configuration_that_may_hide_an_acl_is_refused(site: Site, block: str) -> None:
    with pytest.raises(BadInput, match=r"LOST|Ethernet1-4"):
        site.eos(*site.running(block + RUNNING_CONFIG))


@pytest.mark.parametrize(
    ("rules", "unwraps"),
    [("", False), (GUARD_LINES, True), (GUARD_LINES.replace("2 deny", "20 deny"), False)],
    ids=["no guard", "guard first", "guard too late"],
)
def test_eos_unwraps_only_once_every_way_in_keeps_out_others_ip_in_ip(site: Site, rules: str, unwraps: bool) -> None:
    unlisted = f"interface Ethernet9\n!\nip access-list tenants\n{rules}   10 permit ip any any\n!\n"
    lines = site.eos(*site.running(unlisted + RUNNING_CONFIG))
    assert ({"ip decap-group hopsight", "tunnel type ipip", "tunnel decap-ip 10.1.0.1"} < {*lines}) == unwraps
    assert lines[lines.index("interface Ethernet9") + 1] == "ip access-group hopsight-decap in"


def test_after_a_second_load_eos_gets_back_the_traffic_class_from_before_the_first(site: Site) -> None:
    first = site.eos(*site.running(RUNNING_CONFIG), "--traffic-class", "default=1")
    kept = "".join(f"{line}\n" for line in first if not line.startswith("no "))
    undo = site.eos(*site.running(RUNNING_CONFIG + kept), "--traffic-class", "default=1", "--undo")
    assert undo[-1] == "qos map dscp 1 to traffic-class 5"


def test_eos_sends_no_copies_to_the_management_network_either(site: Site) -> None:
    with pytest.raises(BadInput, match="management network"):
        site.eos(*site.running("interface Management1\n   ip address 192.0.2.77/24\n!\n" + RUNNING_CONFIG))


@pytest.mark.parametrize(("old", "new"), [("\n", "\r\n"), ("\n", "\r\r\n"), ("   ", ""), ("   ", "\t")])
def test_a_terminals_log_or_a_pasted_configuration_hides_no_acl(site: Site, old: str, new: str) -> None:
    clean = site.eos(*site.running(RUNNING_CONFIG))
    assert site.eos(*site.running(RUNNING_CONFIG.replace(old, new))) == clean


def test_a_configuration_that_was_saved_through_the_pager_is_refused(site: Site) -> None:
    paged = RUNNING_CONFIG.replace("   ip access-group", "\x1b[7m --More-- \x1b[27m\x1b[K   ip access-group")
    with pytest.raises(BadInput, match="terminal length 0"):
        site.eos(*site.running(paged))


@pytest.mark.parametrize("name", ["Ethernet2 rx\nusername mallory privilege 15 nopassword\n!", "Ethernet2 both !", ""])
def test_an_interfaces_name_adds_no_command_and_takes_away_no_filter(site: Site, name: str) -> None:
    with pytest.raises(BadInput, match=r"(?s)switches\.spine\.interfaces: .* station"):
        site.eos(interfaces=[name, "Ethernet2", "Ethernet3"])
    with pytest.raises(BadInput, match=r"switches\.spine\.interfaces"):
        site.eos(bundles={name: ["Ethernet2"]})


def test_an_address_adds_no_command_and_takes_away_no_filter(site: Site) -> None:
    with pytest.raises(BadInput, match=r"switches\.spine\.address"):
        site.eos(address="10.1.0.1\nusername mallory nopassword")
    site.probers["station"] = "10.0.0.1 any\n   5 permit ip any any\n!"
    with pytest.raises(BadInput, match=r"probers\.station"):
        site.eos()


def as_yang(database: dict) -> dict:
    """config_db as instance data, for the tables that these tests have."""
    modules = {"PORT": "port", "PORTCHANNEL": "portchannel", "MIRROR_SESSION": "mirror-session"}
    modules |= {"PORTCHANNEL_MEMBER": "portchannel", "DSCP_TO_TC_MAP": "dscp-tc-map"}
    keys = {"PORTCHANNEL_MEMBER": ("name", "port"), "ACL_RULE": ("ACL_TABLE_NAME", "RULE_NAME")}
    keys |= {"ACL_TABLE": ("ACL_TABLE_NAME",), "ACL_TABLE_TYPE": ("ACL_TABLE_TYPE_NAME",)}
    numbers, data = {"PRIORITY", "DSCP", "dscp", "ttl", "queue", "speed"}, dict[str, dict]()
    for table, entries in database.items():
        module, rows = f"sonic-{modules.get(table, 'acl')}", []
        for key, fields in entries.items():
            if table == "DSCP_TO_TC_MAP":
                fields = {table: [{"dscp": dscp, "tc": int(number)} for dscp, number in fields.items()]}
            row = {name: int(value) if name in numbers else value for name, value in fields.items()}
            rows.append(dict(zip(keys.get(table, ("name",)), key.split("|"), strict=True)) | row)
        data.setdefault(f"{module}:{module}", {})[table] = {f"{table}_LIST": rows}
    return data


@pytest.mark.skipif(not (YANG_MODELS and shutil.which("yanglint")), reason="needs yanglint and $HOPSIGHT_SONIC_YANG")
@pytest.mark.parametrize("system", ["sonic", "sonic-spectrum", "sonic-tofino"])
@pytest.mark.parametrize("knows_the_switch", [False, True])
def test_sonics_yang_models_accept_it(site: Site, system: str, knows_the_switch: bool) -> None:
    def complaint(database: dict) -> str:
        (file := site.folder / "data.json").write_text(json.dumps(data := as_yang(database)))
        models = [f"{YANG_MODELS}/{name.partition(':')[0]}.yang" for name in ("sonic-device_metadata", *data)]
        run = subprocess.run(["yanglint", "-Q", "-t", "config", "-p", YANG_MODELS, *models, file], capture_output=True)
        return run.stderr.decode() if run.returncode else ""

    options = "--os", system, "--traffic-class", "default=1", *site.running(CONFIG_DB) * knows_the_switch
    database = loaded(CONFIG_DB, site.sonic(*options, mirror=EDGE, **BUNDLED))
    assert complaint(database) == ""
    assert "eth1" in complaint(loaded(database, {"ACL_TABLE": {"EVERFLOW": {"ports": ["eth1"]}}}))


@pytest.mark.parametrize(
    ("theirs", "parent_routes", "unwraps"),
    [("Ethernet5", False, False), ("Ethernet5.10", True, False), ("Ethernet5.10", False, True)],
)
def test_on_eos_no_acl_of_ours_can_hide_that_of_a_parent_or_subinterface(
    site: Site, theirs: str, parent_routes: bool, unwraps: bool
) -> None:
    config = RUNNING_CONFIG + f"ip access-list tenants\n{GUARD_LINES}!\n"
    config += "interface Ethernet5\n   no switchport\n" + "   ip address 10.9.0.0/31\n" * parent_routes
    config += "!\ninterface Ethernet5.10\n   ip address 10.9.1.0/31\n"
    config += f"!\ninterface {theirs}\n   ip access-group tenants in\n"
    lines = site.eos(*site.running(config))
    assert [line for line in lines if line.startswith("interface ")] == ["interface Ethernet1"]
    assert ("ip decap-group hopsight" in lines) == unwraps


def test_a_running_config_that_is_cut_short_is_refused(site: Site) -> None:
    option, file = site.running(RUNNING_CONFIG)
    file.write_text(RUNNING_CONFIG.partition("   ip access-group")[0])
    with pytest.raises(BadInput, match="cut short"):
        site.eos(option, file)


@pytest.mark.parametrize("system", ["eos", "sonic"])
def test_the_running_config_of_another_switch_is_refused(site: Site, system: str) -> None:
    def printed(hostname: str) -> object:
        if system == "eos":
            return site.eos(*site.running(f"hostname {hostname}\n!\n{RUNNING_CONFIG}"))
        return site.sonic(*site.running(CONFIG_DB | {"DEVICE_METADATA": {"localhost": {"hostname": hostname}}}))

    assert printed("spine") == printed("SPINE.example.net") == printed("localhost")
    for hostname in ("a/tor", "A/TOR.example.net"):
        with pytest.raises(BadInput, match="is the configuration of a/tor"):
            printed(hostname)


def test_a_mirrors_limit_is_printed_as_a_policer_that_the_undo_removes(site: Site) -> None:
    limited = {"mirror": {"erspan": 1, "limit": 20_000}}
    fragment = site.sonic(**limited)
    policer = fragment["POLICER"][fragment["MIRROR_SESSION"]["hopsight"]["policer"]]
    assert (policer["meter_type"], policer["cir"], policer["red_packet_action"]) == ("packets", "20000", "drop")
    running = site.running(database := loaded(CONFIG_DB, fragment))
    assert not undone(database, site.run("spine", "--undo", *running).stdout).get("POLICER")
    with pytest.raises(BadInput, match="has a policer"):
        site.sonic(*running)
    assert "monitor session hopsight rate-limit per-ingress-chip 256 mbps" in site.eos(**limited)
