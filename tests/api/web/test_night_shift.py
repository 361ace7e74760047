"""The console in Chromium, over a whole cluster and its lab."""

import re
import shutil
import subprocess
import time
from collections.abc import Iterator

import httpx
import pytest
from playwright.sync_api import expect

from hopsight.api.repair.client import RepairClient
from hopsight.base.records import AlertEvent
from hopsight.cli.kernels import compile_all
from hopsight.repair.schema import LabelRequest
from hopsight.repair.wiring import Wiring
from hopsight.topology.load import load_fabric
from hopsight_lab.cli.sandbox import FAULT, SMALL_FABRIC
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.conditions import LinkDown
from hopsight_lab.scenario.schema import SwitchFault

pytestmark = pytest.mark.cluster
PROMISE_S = 10  # for an alert, and for an outcome


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    compile_all()
    with Cluster(SMALL_FABRIC, tmp_path_factory.mktemp("night"), controls=True) as cluster:
        cluster.wait_until_ready()
        yield cluster


def test_inject_see_the_alert_open_its_evidence_acknowledge_and_lose_the_api(page, cluster):
    page.goto(cluster.config.api_urls[1])
    expect(page.locator("h1")).to_have_text("No open alerts")

    page.get_by_role("link", name="Lab").click()
    form = page.get_by_role("form", name="Inject fault")
    form.get_by_label("Switch").fill("tor-1-3")
    form.get_by_role("button").click()
    expect(page.get_by_text("Drops packets: 0.1%, for 30 s")).to_be_visible()
    page.get_by_role("link", name="Watch the overview").click()
    alert = page.get_by_role("link", name=re.compile(r"tor-1-3 drops .* for \d+\ss; 20 servers affected"))
    alert.click(timeout=PROMISE_S * 1000)

    expect(page.locator(".ladder .boundary").first).to_contain_text("tor-1-3")
    expect(page.get_by_text("Busy or silent hosts")).to_be_visible()
    expect(page.locator(".chart g.own:not(.claim)").first).to_be_attached()
    page.locator("a[href^='#/probe/']").first.click()
    expect(page.get_by_text("network_timeout")).to_be_visible(timeout=PROMISE_S * 1000)
    page.go_back()
    with page.expect_download() as download:
        page.get_by_role("button", name="Download pcapng").click()
    assert download.value.path().read_bytes().startswith(b"\n\r\r\n")

    page.get_by_label("Your name").fill("ada")
    page.get_by_label("Note on tor-1-3").fill("draining it")
    page.get_by_role("button", name="Acknowledge").click()
    expect(page.get_by_text("Acknowledged by ada: draining it")).to_be_visible()
    assert cluster.client.switch("tor-1-3").alerts[-1].by == "ada"

    page.get_by_role("link", name="Overview").click()
    expect(page.locator(".legend")).to_contain_text(re.compile(r"[1-9]\d* healthy"))
    cluster.nodes.kill("api-1")
    expect(page.get_by_role("alert")).to_contain_text("This page is stale", timeout=3500)
    expect(page.locator(".legend")).to_contain_text(re.compile(r"(?<!\d)0 healthy"))
    expect(alert).to_be_visible()
    page.get_by_role("link", name="Try http").click()
    expect(page.locator("#pulse")).to_have_text("Live")


@pytest.mark.skipif(not shutil.which("tshark"), reason="needs `tshark` on PATH (apt-get install tshark)")
def test_tshark_reads_every_probe_of_the_evidence_with_good_checksums(cluster, tmp_path):
    cluster.lab.inject(FAULT.model_copy(update={"switch": "leaf-0-1", "rate": 0.01, "direction": "up"}))
    time.sleep(PROMISE_S)

    def newest_evidence() -> AlertEvent:
        return [event for event in cluster.client.switch("leaf-0-1").alerts if event.evidence][-1]

    firing, claim = cluster.client.switch("leaf-0-1").alerts[0], None
    while claim != (claim := newest_evidence()):  # an update lists new probes, whose outcomes take time too
        time.sleep(PROMISE_S)
    query = {"switch": firing.switch, "seq": firing.seq}
    reply = httpx.get(f"{cluster.config.api_urls[0]}/console/alert.pcapng", params=query, timeout=30, trust_env=False)
    (tmp_path / "evidence.pcapng").write_bytes(reply.raise_for_status().content)

    command = ["tshark", "-r", tmp_path / "evidence.pcapng", "-oip.check_checksum:TRUE", "-otcp.check_checksum:TRUE"]
    fields = ("frame.interface_name", "frame.comment", "ip.checksum.status", "tcp.checksum.status", "tcp.payload")
    table = subprocess.check_output([*command, "-Tfields", *(f"-e{field}" for field in fields)], text=True)
    rows = [line.split("\t") for line in table.splitlines()]
    assert {status for row in rows for status in ",".join(row[2:4]).split(",")} == {"1"}
    sent = {str(int(payload[:16], 16)) for interface, *_, payload in rows if interface == "prober"}
    assert sent == {probe.probe_id for probe in claim.evidence}
    last_seen = [interface.split()[0] for interface, comment, *_ in rows if "LAST SEEN" in comment]
    assert last_seen == [probe.last_seen for probe in claim.evidence]


def test_a_bad_cable_is_drained_shut_fails_its_verification_and_passes_once_it_is_mended(page, cluster):
    cable, long = {"at": 0, "switch": "leaf-1-0", "peer": "tor-1-0"}, {"timeout": 120_000}
    wiring, repairs = Wiring(load_fabric(cluster.config.topology)), RepairClient(cluster.new_client(patient=True))
    repairs.set_label("job=llama", LabelRequest(hosts=["host-[0-1]-0-[0-7]"], by="ada"))
    fault = cluster.lab.inject(SwitchFault(kind="loss", rate=0.005, **cable))
    page.goto(f"{cluster.config.api_urls[0]}/#/?scope=link&pod=pod-1")
    page.get_by_role("link", name=re.compile("its link with (tor|leaf)-1-0")).click(**long)
    for ends in (("leaf-1-0", "tor-1-0"), ("tor-1-0", "leaf-1-0")):
        expect(page.locator("h1")).to_contain_text(wiring.interfaces(*ends)[0], **long)
    expect(page.get_by_role("link", name="job=llama")).to_have_text("job=llama8", **long)

    expect(page.locator("[data-verdict=safe]")).to_contain_text("tor-1-0 keeps 4 of its 8 paths", **long)
    page.get_by_label("Your name").fill("ada")
    shut = cluster.lab.inject(LinkDown(kind="link_down", **cable))
    expect(page.locator(".tags")).to_contain_text("Mitigated", **long)
    cluster.lab.end(shut)
    expect(page.locator(".tags")).not_to_contain_text("Mitigated", **long)

    def verify() -> str:
        """On a machine that is short of CPU it may not be able to say, and is then asked again."""
        page.get_by_role("button", name="Verify").click()
        expect(page.locator("[data-verdict=running]")).to_be_visible(**long)
        result = page.locator("[data-verdict]:not([data-verdict=running])").nth(1)
        return result.get_attribute("data-verdict", **long)

    assert next(verdict for _ in range(5) if (verdict := verify()) != "unknown") == "failed"
    cluster.lab.end(fault)
    assert next(verdict for _ in range(5) if (verdict := verify()) != "unknown") == "passed"
    page.get_by_role("link", name="Delay").click()
    expect(page.locator(".heat div a:not(.none)")).to_have_count(8, **long)


def test_a_cable_that_fails_again_after_its_pass_pages_again_and_the_pass_is_withdrawn(page, cluster):
    fault, long = SwitchFault(kind="loss", rate=0.01, at=0, switch="leaf-1-1", peer="tor-1-1"), {"timeout": 120_000}
    first = cluster.lab.inject(fault)
    page.goto(f"{cluster.config.api_urls[0]}/#/?scope=link&text=tor-1-1")
    page.get_by_role("link", name=re.compile("its link with (tor|leaf)-1-1")).click(**long)
    page.get_by_label("Your name").fill("ada")
    page.get_by_role("button", name="Acknowledge").click()
    expect(page.locator(".tags")).to_contain_text("Acknowledged", **long)
    cluster.lab.end(first)
    for _ in range(5):  # on a machine that is short of CPU it may not be able to say
        page.get_by_role("button", name="Verify").click()
        expect(page.locator("[data-verdict=running]")).to_be_visible(**long)
        expect(page.locator("[data-verdict=running]")).to_have_count(0, **long)
        if page.locator("[data-verdict=passed]").count():
            break
    expect(page.locator("[data-verdict=passed]")).to_be_visible()

    again = cluster.lab.inject(fault)
    expect(page.locator("[data-verdict=passed]")).to_have_count(0, timeout=30_000)
    page.reload()
    expect(page.get_by_text(re.compile("Withdrawn|Verify it again"))).to_be_visible(**long)
    page.goto(f"{cluster.config.api_urls[0]}/#/?state=firing&text=tor-1-1")
    expect(page.locator(".alerts > li")).to_have_count(1, **long)
    cluster.lab.end(again)


def test_an_open_page_goes_stale_and_comes_back_whole_when_every_node_restarts(page, cluster):
    long = {"timeout": 120_000}
    cluster.lab.inject(SwitchFault(kind="loss", rate=0.01, at=0, switch="tor-0-2"))
    page.goto(cluster.config.api_urls[0])
    page.get_by_role("link", name=re.compile("tor-0-2 drops")).click(**long)
    page.get_by_label("Your name").fill("ada")
    page.get_by_label("Note on tor-0-2").fill("typed before")
    cluster.nodes.kill(*cluster.nodes.roles)
    expect(page.get_by_role("alert")).to_contain_text("This page is stale", **long)

    cluster.nodes.start(*cluster.nodes.roles)
    expect(page.locator("#pulse")).to_have_text("Live", **long)
    expect(page.get_by_label("Note on tor-0-2")).to_have_value("typed before", **long)
    page.get_by_role("link", name="Overview").click()
    cluster.lab.inject(SwitchFault(kind="loss", rate=0.01, at=0, switch="tor-1-2"))
    for switch in ("tor-0-2", "tor-1-2"):
        expect(page.get_by_role("link", name=re.compile(f"{switch} drops"))).to_be_visible(**long)
