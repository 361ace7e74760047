"""Repairs on two real api nodes, with a real Alertmanager and Prometheus, which all these tests share."""

import json
import shlex
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from types import SimpleNamespace

import httpx
import numpy as np
import pytest
from prometheus_client import CollectorRegistry, start_http_server
from typer.testing import CliRunner, Result

from hopsight.api.client import ApiUnavailable, Client, Conflict
from hopsight.api.repair.client import RepairClient
from hopsight.base.inputs import BadInput
from hopsight.base.records import AlertEvent, Notice
from hopsight.base.repairs import DelayReport, StandingQueue, Work
from hopsight.cli.main import app
from hopsight.ledger import keys
from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.ledger.etcd.calls import get_under
from hopsight.ledger.repairs import verifications
from hopsight.ledger.repairs.timeline import TimelineStore
from hopsight.ledger.repairs.works import change_works, read_works
from hopsight.repair.drain_schema import WorksRequest
from hopsight.repair.held_back import Holds, is_held_back
from hopsight.repair.verify_schema import VerifyRequest
from hopsight.repair.wiring import Wiring
from hopsight_lab.answers.traffic import with_traffic
from hopsight_lab.network.exporter import Exporter

pytestmark = pytest.mark.cluster
LONG_S = 90


@pytest.fixture(scope="module")
def receivers(running_desk, module_tools) -> Iterator[SimpleNamespace]:
    peer = module_tools.alertmanager(pager := module_tools.receiver())
    module_tools.configure(running_desk.config_file, alertmanagers={"a": {"url": peer.url}})
    events, registry, file = [], CollectorRegistry(), running_desk.config_file
    registry.register(Exporter(running_desk.fabric, lambda: events))
    exporter = start_http_server(0, "127.0.0.1", registry)[0]
    prometheus = module_tools.plain_prometheus(running_desk.addresses, f"127.0.0.1:{exporter.server_port}")
    file.write_text(json.dumps(json.loads(file.read_text()) | {"repair": {"prometheus": {"url": prometheus.url}}}))
    running_desk.supervisor.kill("api-0", "api-1")
    yield SimpleNamespace(peer=peer, pager=pager, prometheus=prometheus, events=events, shipped=module_tools.shipped)
    exporter.shutdown()


@pytest.fixture
def run(receivers, desk):
    """A command's exit code and output."""

    def run(command: str) -> tuple[int, str]:
        result = CliRunner().invoke(app, [*shlex.split(command), "--config", str(desk.config_file)])
        if isinstance(result.exception, BadInput):
            return 2, str(result.exception)
        assert result.exception is None or isinstance(result.exception, SystemExit), result.exc_info
        return result.exit_code, result.output

    return run


@pytest.fixture
def nodes(receivers, desk) -> Iterator[list[RepairClient]]:
    with ExitStack() as stack:
        yield [RepairClient(stack.enter_context(Client([address], patient=True))) for address in desk.addresses]


def test_a_label_is_seen_at_once_at_the_other_node_and_a_late_write_does_not_undo_it(desk, run, nodes):
    as_of = httpx.get(f"http://{desk.addresses[0]}/labels").headers["Hopsight-As-Of"]
    assert "4 hosts" in run("labels set job=4711 'host-[0-1]-3-[0-1]'")[1]
    desk.append("leaf-1-0", peer="tor-1-3")
    impact = nodes[1].impact("leaf-1-0")
    assert (sorted(impact.servers), impact.labels) == (["host-1-3-0", "host-1-3-1"], {"job=4711": 2})
    assert "job=4711 (2)" in run("switch leaf-1-0")[1]
    desk.until(lambda: run("between job=4711")[1].startswith("Very likely"), LONG_S)
    run("labels remove job=4711")
    late = httpx.put(
        f"http://{desk.addresses[1]}/labels/job=4711?as_of={as_of}", json={"hosts": ["tor-0-0"], "by": "x"}
    )
    assert (late.status_code, run("between job=4711")) == (409, (2, "there is no probed host or label job=4711"))


def test_a_past_job_means_its_own_hosts_and_span_at_any_node(run, nodes):
    moments = [time.time()]
    for words in ("set job=7 host-0-1-0 host-0-1-1", "set job=7 host-0-1-1 host-0-2-0", "remove job=7"):
        assert run(f"labels {words}")[0] == 0
        moments += [time.time(), time.sleep(0.01) or time.time()]
    spans = [(moments[0] - 9, moments[0]), moments[1:3], moments[3:5], (moments[1], moments[6])]
    assert [nodes[1].between(["job=7"], *map(str, span)).hosts for span in spans] == [2, 2, 2, 3]
    assert nodes[1].between(["job=7,host-0-2-0"], *map(str, moments[1:3])).hosts == 3
    whole = json.loads(run("between --during job=7 --json")[1])
    assert (whole["hosts"], whole["labels"]["job=7"]) == (3, 3)
    assert moments[0] < whole["since"] < moments[1] and moments[4] < whole["until"] < moments[5]

    assert run("labels set job=7 host-1-1-0")[0] == 0  # the number is used again
    assert (again := nodes[1].between(["job=7"], during="job=7")).hosts == 1
    assert "also set and removed before" in again.answer and "also set" not in whole["answer"]
    assert nodes[1].between(["job=7"], str(moments[1]), str(moments[6])).hosts == 3
    assert run(f"between job=7 --since {moments[5]} --until {moments[6]}")[0] == 2
    assert run("between --during job=8") == (2, "no host has or had the label job=8")
    run("labels remove job=7")


def test_a_past_job_in_a_list_means_its_own_hosts_beside_one_whose_name_looks_like_a_bad_range(run, nodes):
    since = time.time()
    for words in ("set job=9 host-0-1-0", "set job=9 host-0-1-1", "set job=a[9-1] host-0-2-0", "remove job=a[9-1]"):
        assert run(f"labels {words}")[0] == 0
    assert nodes[1].between(["job=9,host-0-2-1", "job=a[9-1]"], str(since)).hosts == 4
    run("labels remove job=9")


def test_an_inventory_as_a_spreadsheet_saves_it_replaces_the_labels_of_its_keys(run, tmp_path):
    run("labels set owner=old tor-0-0")
    (table := tmp_path / "hosts.csv").write_bytes(
        b'\xef\xbb\xbfHost,Owner\r\nhost-0-1-0,"ML/ops <b>"\r\nhost-0-1-1,\r\n\r\n'
    )
    assert run(f"labels import {table}")[0] == 0
    assert [json.loads(line)["name"] for line in run("labels list --json")[1].splitlines() if "owner" in line] == [
        "owner=ML/ops <b>"
    ]
    table.write_text("host,owner\nstranger,x\n")
    assert run(f"labels import {table}")[0] == 2 and "ML/ops" in run("labels list")[1]


@pytest.mark.parametrize(
    "command",
    [
        "between",
        "between 'h[9-1]'",
        "between tor-0-0 --since soon",
        "between tor-0-0 --since 1h --until 2h",
        "labels set job tor-0-0",
        "timeline --where nowhere",
        "impact tor-0-7",
        "drain-check tor-0-0:tor-0-1",
        "verify 'leaf-*'",
        "verify tor-0-0 --seconds 1",
    ],
)
def test_a_bad_question_gets_one_line(run, command):
    code, said = run(command)
    assert (code, said.count("\n")) == (2, 0)


def test_a_page_has_labels_to_route_on_and_keeps_them_when_it_narrows_or_changes_hands(desk, run, receivers, nodes):
    run("labels set team=search tor-0-5")
    nodes[0].labels(), nodes[1].labels()  # so both have it
    desk.append("tor-0-5")
    desk.until(lambda: receivers.pager.pages("tor-0-5") == ["firing"], LONG_S)
    first = receivers.peer.alerts()["tor-0-5"]
    assert first["labels"].items() >= {"pod": "pod-0", "tier": "tor", "scope": "switch", "team": "search"}.items()
    run("labels remove team=search")
    desk.append("tor-0-5", "updated", peer="host-0-5-1")
    desk.until(lambda: "peer" in receivers.peer.alerts()["tor-0-5"]["annotations"], LONG_S)
    assert receivers.peer.alerts()["tor-0-5"]["labels"] == first["labels"]
    desk.append("tor-0-5", "resolved")
    desk.until(lambda: receivers.pager.pages("tor-0-5") == ["firing", "resolved"], LONG_S)


def test_a_notice_is_a_warning_for_tickets_until_it_ends_and_is_then_in_the_timeline(desk, run, receivers):
    began = time.time()
    cable = Notice(kind="last_hop_loss", switch="tor-1-6", text="its cable loses 1%", ports={"10.0.0.9": "host-1-6-0"})
    desk.view = replace(desk.view, notices=[cable])
    desk.until(lambda: receivers.peer.alerts("HopsightNotice"), LONG_S)
    warning = receivers.peer.alerts("HopsightNotice")["tor-1-6"]
    assert warning["labels"].items() >= {"severity": "warning", "host": "host-1-6-0", "scope": "host_port"}.items()
    assert warning["receivers"] == [{"name": "network-tickets"}]
    desk.until(lambda: "its cable" in run("timeline")[1], LONG_S)
    desk.view = desk.healthy_view()
    desk.until(lambda: not receivers.peer.alerts("HopsightNotice"), LONG_S)

    def is_saved() -> bool:
        stretches = TimelineStore(desk.ledger.etcd).stretches(began, time.time(), time.time())
        return any(b"its cable" in row for stretch in stretches for row in stretch.packed.rows)

    desk.until(is_saved, LONG_S)
    desk.supervisor.kill("api-0", "api-1")
    desk.await_ready()
    found = json.loads(run("between host-1-6-0 --since 1d --json")[1])
    assert (found["verdict"], found["worst_nics"][0]["floor"]) == ("port", 1) and found["unrecorded_s"] > 80_000


def test_maintenance_takes_patterns_and_links_and_warns_of_a_last_uplink(desk, client, run):
    desk.until(lambda: run("drain-check leaf-0-0 --reserve --hours 1")[0] == 0, LONG_S)
    assert run("drain-check leaf-0-1:tor-0-2 --reserve")[0] == 3
    assert "it cuts off 2 servers" in run("maintenance start tor-0-2:leaf-0-1")[1]
    as_released = httpx.put(
        f"http://{desk.addresses[1]}/maintenance/leaf-0-1",
        params=desk.as_of(wait=True),
        json={"by": "ada"},
        timeout=LONG_S,
    ).json()
    assert as_released["switch"] == "leaf-0-1" and "it cuts off 16 servers" in as_released["warning"]
    assert [work.switch for work in client.maintenance()] == ["leaf-0-0", "leaf-0-1"], "a link is not its switch"
    run("maintenance start '*' '*:*'")
    assert len(run("maintenance list")[1].splitlines()) == 26 + 48 + 32
    run("maintenance end '*' '*:*'")
    assert run("maintenance list") == (0, "")


@pytest.mark.parametrize("method", ["POST", "PUT"])
def test_a_forced_maintenance_does_not_call_a_drain_safe_beside_a_link_just_shut(desk, run, method):
    url, asked = f"http://{desk.addresses[0]}/maintenance", {"by": "ada"}
    desk.until(lambda: run("drain-check leaf-0-0")[0] == 0, LONG_S)
    desk.shut("leaf-0-1:tor-0-2", 0)
    try:
        with ThreadPoolExecutor(1) as pool:
            if method == "POST":
                asked |= {"parts": ["leaf-0-0"], "force": True}
            reply = pool.submit(
                httpx.request,
                method,
                url + "/leaf-0-0" * (method == "PUT"),
                params=desk.as_of(wait=True),
                json=asked,
                timeout=LONG_S,
            )
            desk.until(desk.ledger.maintenance, LONG_S)
            said = reply.result(LONG_S).json()
        assert said.get("warning") or said.get("drain", {}).get("verdict") == "unknown", "it was called safe"
    finally:
        run("maintenance end leaf-0-0")


def test_a_check_that_another_drain_has_overtaken_starts_nothing(desk, run):
    etcd = desk.ledger.etcd
    read = read_works(etcd, time.time())
    run("maintenance start leaf-1-0:tor-1-0")
    assert not change_works(etcd, read, etcd.deadline(), [Work(switch="leaf-1-1", by="", at=time.time())], ())
    run("maintenance end leaf-1-0:tor-1-0")
    assert run("maintenance list") == (0, "")


def test_two_drains_that_race_at_two_nodes_one_of_which_is_killed_do_not_both_pass(desk, run, nodes):
    def reserve(side: int) -> bool:
        with Client(desk.addresses[:: 1 - 2 * side], patient=True) as client:
            together.wait()
            while True:
                try:
                    return bool(RepairClient(client).start_works(WorksRequest(parts=[f"leaf-1-{side}"], by="ada")))
                except Conflict:
                    return False
                except ApiUnavailable:
                    time.sleep(0.1)

    for killed_after_s in (*[None] * 8, 0.01, 0.03):
        desk.await_ready()
        desk.until(
            lambda: all(node.drain_check([f"leaf-1-{n}"]).verdict == "safe" for n, node in enumerate(nodes)), LONG_S
        )
        together = threading.Barrier(3)
        with ThreadPoolExecutor() as pool:
            answers = pool.map(reserve, (0, 1))
            together.wait()
            if killed_after_s:
                time.sleep(killed_after_s)  # any moment must do
                desk.supervisor.kill("api-0")
        passed = {f"leaf-1-{side}" for side, has_passed in enumerate(answers) if has_passed}
        started = {work.switch for work in desk.ledger.maintenance()}
        assert len(started) == 1 and passed <= started
        run("maintenance end 'leaf-1-*'")


def test_a_links_page_waits_for_the_end_of_its_maintenance_and_says_when_it_is_mitigated(desk, run, receivers):
    run("maintenance start leaf-0-1:tor-0-4 --note NET-1234")
    for address in desk.addresses:
        asked = f"http://{address}/between?hosts=host-0-4-0"
        desk.until(lambda asked=asked: "NET-1234" in httpx.get(asked, timeout=LONG_S).text, LONG_S)
    desk.append("tor-0-4", peer="leaf-0-1")
    desk.append("tor-0-6")
    desk.until(lambda: "tor-0-6" in receivers.peer.alerts(), LONG_S)
    assert "tor-0-4" not in receivers.peer.alerts()
    run("maintenance end leaf-0-1:tor-0-4")
    desk.until(lambda: receivers.pager.pages("tor-0-4") == ["firing"], LONG_S)
    shut = Notice(kind="link_shut", switch="leaf-0-1", peer="tor-0-4", text="shut")
    desk.view = with_traffic(replace(desk.view, notices=[shut]), Wiring(desk.fabric))
    desk.until(lambda: "mitigated" in receivers.peer.alerts()["tor-0-4"]["annotations"], LONG_S)
    desk.until(lambda: "the link leaf-0-1:tor-0-4 is shut" in run("alerts")[1], LONG_S)


def test_a_verification_that_has_counted_probes_answers_no_later_question(desk, run, nodes):
    begun = nodes[0].verify(asked := VerifyRequest(part="leaf-1-1:tor-1-2", by="ada"))
    desk.ledger.exchange_verifications("prober-0/a", {begun.id: np.array([[[96_000, 0, 0]]] * 2)})
    later = nodes[1].verify(asked)
    for each in (begun, later):
        verifications.conclude(desk.ledger.etcd, each.id, b"")
    assert (later.id != begun.id, later.of) == (True, 0)


def test_a_verification_adds_up_the_probers_counts_and_outlasts_the_node_that_began_it(desk, run, nodes):
    asked = VerifyRequest(part="leaf-1-1:tor-1-1", by="ada")
    begun = nodes[0].verify(asked)
    assert nodes[1].verify(asked).id == begun.id
    for sender, sent in (("prober-0/a", 10_000), ("prober-0/a", 30_000), ("prober-0/b", 20_000)):
        desk.ledger.exchange_verifications(sender, {begun.id: np.array([[[sent, 0, 0]], [[sent, sent // 500, 0]]])})
    desk.supervisor.kill("api-0")
    result = nodes[1].await_result(begun)
    assert (result.verdict, result.lost, result.of) == ("failed", 100, 50_000)
    assert desk.ledger.exchange_verifications("prober-0/b", {begun.id: np.zeros((2, 1, 3))}) == []
    assert not desk.ledger.etcd.read(get_under(keys.VERIFY_COUNTS))[0]


def test_the_operators_prometheus_tells_a_bad_cable_a_full_queue_and_a_switch_that_is_off(desk, run, receivers):
    receivers.events += [
        {"kind": "loss", "switch": "leaf-0-0", "peer": "tor-0-3", "rate": 0.01, "stage": "egress"},
        {"kind": "congestion", "switch": "spine-1-1", "rate": 0.01, "direction": "up"},
        {"kind": "switch_off", "switch": "tor-1-4"},
    ]
    desk.append("leaf-0-0", peer="tor-0-3")
    desk.append("spine-1-1")
    for switch in ("tor-1-4", "tor-1-5"):
        desk.append(switch, kind="down")
    for switch, words in (
        ("leaf-0-0", "frames with a bad FCS arrive at tor-0-3 port"),
        ("leaf-0-0", "no full queue"),
        ("spine-1-1", "a full queue is likely: spine-1-1 port"),
        ("tor-1-4", "so it is switched off"),
        ("tor-1-5", "tor-1-5 was not switched off"),
    ):
        desk.until(lambda switch=switch, words=words: words in run(f"switch {switch}")[1], LONG_S)


def test_the_console_shows_the_counters_of_an_alerts_ports(desk, receivers, page):
    receivers.events += [{"kind": "loss", "switch": "leaf-0-1", "peer": "tor-0-6", "rate": 0.01, "stage": "egress"}]
    desk.append("leaf-0-1", peer="tor-0-6")
    page.goto(f"http://{desk.addresses[0]}")
    page.set_default_timeout(1000 * LONG_S)
    page.locator(".alerts .sentence").click()
    page.get_by_text("Frames with a bad FCS arrive at tor-0-6").wait_for()
    for switch, peer, has_errors in (("tor-0-6", "leaf-0-1", True), ("leaf-0-1", "tor-0-6", False)):
        [interface] = Wiring(desk.fabric).interfaces(switch, peer)
        *_, discards, errors = page.get_by_role("row", name=f"{switch} {interface} up").inner_text().split()
        assert (discards, errors != "0") == ("0", has_errors)


def test_every_query_of_the_dashboard_has_an_answer_from_a_real_prometheus(desk, receivers):
    desk.append("tor-1-2", peer="leaf-1-0", servers_affected=2)
    dashboard = json.loads((receivers.shipped / "grafana.json").read_text())
    queries = {
        panel["title"]: target["expr"].replace("$pod", ".*")
        for panel in dashboard["panels"]
        for target in panel["targets"]
    }
    times_s, queue = (
        np.full((16, 1), 0.002),
        StandingQueue(switch="leaf-0-0", peer="tor-0-0", traffic_class="default", added_ms=2),
    )

    def is_answered() -> bool:
        desk.ledger.publish_delays("prober-0", DelayReport(desk.fabric.fingerprint, 0, times_s, 2 * times_s, [queue]))
        return all(map(receivers.prometheus.values, queries.values())) and "leaf-0-0" in receivers.peer.alerts(
            "HopsightNotice"
        )

    desk.until(is_answered, LONG_S)


def test_a_query_needs_only_the_api_and_can_read_nothing_but_the_views(desk, tmp_path):
    def query(sql: str) -> Result:
        return CliRunner().invoke(app, ["query", sql, "--json", "--api", desk.addresses[1]])

    desk.append("spine-0-1", loss=0.25)
    assert json.loads(
        query("SELECT loss, (SELECT count(*) FROM outcomes) AS n FROM alerts WHERE switch = 'spine-0-1'").stdout
    ) == {"loss": 0.25, "n": 0}
    (file := tmp_path / "private").write_text("not for viewers")
    for sql in (f"SELECT * FROM read_text('{file}')", f"COPY (SELECT 1) TO '{file}'", "SET threads = 9; SELECT 1"):
        assert isinstance(query(sql).exception, BadInput) and file.read_text() == "not for viewers"


def test_an_import_that_cannot_match_a_name_takes_no_label_away(run, tmp_path):
    def imported(*rows: str, options: str = "") -> tuple[int, dict[str, int]]:
        (table := tmp_path / "squads.csv").write_text("\n".join(["host,squad", *rows]))
        code, listed = run(f"labels import {table} {options}")[0], run("labels list --json")[1].splitlines()
        return code, {it["name"]: it["hosts"] for it in map(json.loads, listed) if it["name"].startswith("squad=")}

    both = {"squad=a": 1, "squad=b": 1}
    assert imported("host-0-3-0,a", "host-0-3-1,b") == (0, both)
    assert imported("host-0-3-0.hall1.example.net,a", "host-0-3-1,b") == (0, both)
    assert imported("hots-0-3-0,a", "host-0-3-1,c") == (2, both)
    assert imported("host-0-3-0.east,a", "host-0-3-0.west,b", "host-0-3-1,b") == (2, both)
    assert imported("panel,c", "host-0-3-0,", "host-0-3-1,b") == (0, {"squad=b": 1})
    assert imported("panel,b", "host-0-3-0,a", options="--allow-removals") == (0, {"squad=a": 1, "squad=b": 0})


def test_an_import_that_is_cut_short_says_so_and_can_be_run_again(desk, tmp_path, monkeypatch):
    def only_the_first(self, name, asked):
        if name != "crew=a":
            raise ApiUnavailable("no api node answers")
        return set_label(self, name, asked)

    (table := tmp_path / "crews.csv").write_text("host,crew\nhost-0-3-0,a\nhost-0-3-1,b\n")
    words, set_label = ["labels", "import", str(table), "--config", str(desk.config_file)], RepairClient.set_label
    with monkeypatch.context() as patched:
        patched.setattr(RepairClient, "set_label", only_the_first)
        cut_short = CliRunner().invoke(app, words)
    assert cut_short.exit_code and "The import is unfinished" in cut_short.output
    assert "crew=" not in CliRunner().invoke(app, ["labels", "list", *words[-2:]]).output
    assert (again := CliRunner().invoke(app, words)).exit_code == 0 and "crew=b: 1 host" in again.output


def test_an_inventorys_other_devices_give_their_owner_to_no_server(run, tmp_path):
    rows = ["name,tenant", "host-0-2-0,search", "tor-0-2,network", "host-0-2-1 bmc,plant", "panel [A],plant"]
    (table := tmp_path / "devices.csv").write_text("\n".join(rows))
    assert run(f"labels import {table}")[0] == 0
    listed = [json.loads(line) for line in run("labels list --json")[1].splitlines() if "tenant=" in line]
    assert [(label["name"], label["hosts"]) for label in listed] == [("tenant=search", 1)]


def test_a_page_that_is_held_back_stays_so_when_the_maintenance_is_extended(desk, run):
    run("maintenance start leaf-1-1:tor-1-7")
    before, event = AlertState(desk.ledger.alert_news(0)[1]), desk.append("tor-1-7", peer="leaf-1-1")
    run("maintenance start leaf-1-1:tor-1-7 --hours 8")
    extended = read_works(desk.ledger.etcd, time.time()).in_force.values()
    run("maintenance end leaf-1-1:tor-1-7")
    assert is_held_back(before.followed_by([event]).last["tor-1-7"], Wiring(desk.fabric), extended)


@pytest.mark.parametrize(("clean_s", "is_held"), [(8, False), (12, True)])
def test_a_hold_outlasts_its_maintenance_once_the_link_is_clean_for_less_than_a_verification_takes(clean_s, is_held):
    alert, holds = Alert((AlertEvent(switch="tor", seq=1, state="firing", kind="loss", at=0),), 1), Holds()
    assert holds.lasts(alert, True, clean_s, 0) and not holds.outlast_maintenance(0)
    assert holds.lasts(alert, False, clean_s, 1) == holds.outlast_maintenance(1) == is_held
