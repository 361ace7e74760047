import os
import re
import ssl
import subprocess
import sys
import time
from pathlib import Path

import httpx
import pytest
import yaml
from prometheus_client.parser import text_string_to_metric_families

import hopsight
from hopsight.api.counters import COUNTERS
from hopsight.base.records import Notice, Outcome, Reason
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 20}
FAULT = {"at": 0, "for": 30, "kind": "loss", "switch": "tor-0-1", "rate": 0.001, "direction": "down"}
EVIDENCE_OUTCOMES = "SELECT switch FROM evidence JOIN unanswered USING (probe_id) WHERE outcome = 'network_timeout'"


def rules_of(tools) -> list[dict]:
    return yaml.safe_load((tools.shipped / "rules.yml").read_text())["groups"][0]["rules"]


def test_promtool_accepts_the_rules_and_they_fire_when_they_should(tools):
    promtool = tools.program("promtool")
    subprocess.run([promtool, "check", "rules", "--lint-fatal", tools.shipped / "rules.yml"], check=True)
    subprocess.run([promtool, "test", "rules", Path(__file__).with_name("rules_timelines.yml")], check=True)


def test_the_counters_that_the_rules_watch_are_still_counted(tools):
    """A known counter is served as 0 until it is counted, so a renamed one would silence its rule for ever."""
    for rule in rules_of(tools):
        for role, counter in re.findall(r"hopsight_(prober|analyzer|localizer)_(\w+)_total", rule["expr"]):
            sources = Path(hopsight.__file__).with_name(role).rglob("*.py")
            assert any(f'"{counter}"' in source.read_text() for source in sources), rule["alert"]


def test_the_runbook_explains_every_word_that_an_engineer_may_be_shown(tools):
    notices = Notice.model_json_schema()["properties"]["kind"]["enum"]
    words_by_page = {
        "runbook.md": [*Reason.__members__, *notices, *(rule["alert"] for rule in rules_of(tools))],
        "outcomes.md": [*Outcome.__members__],
        "counters.md": [name for role in COUNTERS.values() for name in role],
    }
    for page, words in words_by_page.items():
        text = (tools.shipped.parents[1] / "docs" / page).read_text()
        assert [word for word in words if f"`{word}`" not in text] == [], page


@pytest.mark.cluster
def test_a_fault_pages_within_10_s_and_shows_in_prometheus_and_in_sql(tools, until, tmp_path):
    """The cluster has all that production has: tokens, TLS and an S3 archive."""
    pager = tools.receiver()
    alertmanager = tools.alertmanager(pager)
    scenario = Scenario.model_validate({"duration": 30, "fabric": FABRIC, "events": [FAULT]})
    cluster = Cluster(scenario, tmp_path / "cluster", secure=True)
    (cluster.folder / "hook.secret").write_text("whsec_" + "A" * 32)
    hook = {"url": tools.receiver().url, "secret_file": "hook.secret"}
    tools.configure(cluster.config_path, alertmanagers={"a": {"url": alertmanager.url}}, webhooks={"b": hook})
    authority, token = cluster.config.security.https.authority, cluster.lockdown.token
    prometheus = tools.prometheus(cluster.addresses, authority, token)
    with cluster:
        cluster.wait_until_ready()
        onset = time.monotonic()
        cluster.lab.begin(0)
        until(lambda: pager.pages("tor-0-1") == ["firing"], 10)
        print(f"paged {next(r.seen_at for r in pager.requests if r.path == '/network') - onset:.2f} s after the onset")

        until(lambda: prometheus.values('sum(hopsight_open_alerts{state="firing"})') == [len(cluster.addresses)], 20)
        # A cluster is ready with two stores. The third joins later, and each times its disk once it has served for 5 s.
        until(lambda: len(prometheus.values("hopsight_store_fsync_seconds")) == len(cluster.addresses) * 3, 20)
        for metric in ("hopsight_node_up", "hopsight_store_up", "up"):
            assert prometheus.values(f"min({metric})") == [1], metric
        for counter in ("prober_probes_sent", "analyzer_copies_received", "localizer_losses"):
            until(lambda counter=counter: prometheus.values(f"hopsight_{counter}_total > 0"))
        trust, headers = ssl.create_default_context(cafile=authority), {"authorization": f"Bearer {token}"}
        text = httpx.get(f"{cluster.config.api_urls[0]}/metrics", verify=trust, headers=headers).text
        subprocess.run([tools.program("promtool"), "check", "metrics"], input=text, text=True, check=True)
        assert set(re.findall(r"tor-[0-9-]+", text)) <= {"tor-0-1"}, "only an alerted switch has series of its own"
        served = {sample.name for family in text_string_to_metric_families(text) for sample in family.samples}
        assert {name for rule in rules_of(tools) for name in re.findall(r"hopsight_\w+", rule["expr"])} <= served

        query = [sys.executable, "-m", "hopsight", "query", EVIDENCE_OUTCOMES, "--config", cluster.config_path]
        environment = os.environ | cluster.lockdown.objects.environment | {"HOPSIGHT_TOKEN": token}
        until(lambda: "tor-0-1" in subprocess.check_output(query, env=environment, text=True), 30)

        cluster.nodes.kill("analyzer-1", "store-1")
        until(lambda: len(prometheus.values('ALERTS{alertname="HopsightNodeDown", node="analyzer-1"}')) == 2, 20)
        until(lambda: prometheus.values('ALERTS{alertname="HopsightStoreDown", node="store-1"}'))
