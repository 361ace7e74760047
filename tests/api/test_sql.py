import json
import signal
import subprocess
import sys
import time

import httpx
import numpy as np
import pytest

from hopsight.base.config import load_config
from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.ledger.archiver import Archiver
from hopsight.plan.rounds import NICS, RACKS, SWITCHES, Plan, routing_of, segment

pytestmark = pytest.mark.cluster


def query(desk, sql: str, *options: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "hopsight", "query", sql, "--config", desk.config_file, *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def rows(desk, sql: str) -> list[tuple]:
    result = query(desk, sql, "--json")
    assert result.returncode == 0, result.stderr
    return [tuple(json.loads(line).values()) for line in result.stdout.splitlines()]


def test_archived_outcomes_are_spelt_out_with_their_targets_even_while_the_api_is_down(desk):
    assert query(desk, "FROM batches").stdout == "No rows.\n"
    epoch = desk.ledger.new_epoch("prober-0")
    first, second = batch_id(epoch, 0), batch_id(epoch, 1)
    plan = Plan.of(0, [segment(NICS, 0, 3), segment(NICS, 5, 3, marked=False)]).encode()
    for batch, usual, exceptions, outcomes in (
        (first, Outcome.answered, [0, 5], [Outcome.network_timeout, Outcome.host_timeout]),
        (second, Outcome.insufficient_evidence, [1, 2, 3, 4], [Outcome.answered] * 4),
    ):
        intent = Intent(batch, 6, plan)
        assert desk.ledger.commit_intent(intent)
        assert desk.ledger.seal(Seal(intent, usual, np.array(exceptions, np.uint32), np.array(outcomes, np.uint8)))
    desk.supervisor.kill("api-0", "api-1")
    Archiver(load_config(desk.config_file), desk.ledger).archive_next()

    near, far = desk.fabric.nic_host[0], desk.fabric.nic_host[5]
    assert rows(desk, "SELECT probe_id, outcome, host, marked FROM unanswered ORDER BY 1") == [
        (str(first), "network_timeout", near, True),
        (str(first + 5), "host_timeout", far, False),
        (str(second), "insufficient_evidence", near, True),
        (str(second + 5), "insufficient_evidence", far, False),
    ]
    assert rows(desk, "SELECT count(*), count(DISTINCT probe_id), countif(outcome = 'answered') FROM outcomes") == [
        (12, 12, 8)
    ]
    assert rows(desk, "SELECT sum(COLUMNS(* EXCLUDE (archived_at, first_probe_id))) FROM batches") == [(12, 8, 1, 1, 2)]


def test_a_condition_keeps_the_same_probes_in_the_archive_as_in_a_copy_of_them(desk):
    """DuckDB leaves simple conditions to the archive's reader."""
    epoch, draws = desk.ledger.new_epoch("prober-0"), np.random.default_rng(84700004)
    racks = Plan.of(0, [segment(RACKS, 0, 9, span=3, run=4, key=5), segment(SWITCHES, 0, 4, marked=False)])
    plan = Plan.joined([racks, Plan.of(0, [segment(NICS, 0, 20, span=7, marked=False)]), racks])
    for number, usual in enumerate(Outcome):
        listed = np.sort(draws.choice(plan.count + 5, 40, replace=False)).astype(np.uint32)
        assert desk.ledger.commit_intent(intent := Intent(batch_id(epoch, number), plan.count + 5, plan.encode()))
        assert desk.ledger.seal(Seal(intent, usual, listed, ((usual + draws.integers(1, 4, 40)) % 4).astype(np.uint8)))
    desk.supervisor.kill("api-0", "api-1")
    Archiver(load_config(desk.config_file), desk.ledger).archive_next()

    first, names = batch_id(epoch, 0), desk.fabric.nic_host
    sent = plan.probes(routing_of(desk.fabric), np.arange(plan.count))
    targets = [(names[probe["nic"]] if probe["nic"] >= 0 else None, probe["marked"]) for probe in sent]
    own = f"SELECT host, marked FROM outcomes WHERE probe_id BETWEEN {first} AND {first + 999} ORDER BY probe_id"
    assert rows(desk, own) == [*targets, *[(None, None)] * 5]
    conditions = [
        f"host IN ('{names[0]}', '{names[3]}')",
        f"host > '{names[2]}' AND outcome <> 'host_timeout'",
        f"probe_id = {first + 7} OR probe_id > {batch_id(epoch, 3)}",
        "tor LIKE 'tor-0-1%' AND NOT marked",
        "prober IS NULL",
        "host IS NULL AND prober IS NOT NULL AND archived_at < now()",
        "host IN (SELECT max(host) FROM copied)",
        "probe_id IN (SELECT probe_id FROM copied WHERE probe_id % 7 = 0)",
    ]
    for view, more in (("outcomes", "true"), ("unanswered", "outcome <> 'answered'")):
        sources = f"{view} WHERE", f"copied WHERE {more} AND"
        both = ", ".join(f"(SELECT count(*) FROM {source} ({it}))" for it in conditions for source in sources)
        (counts,) = rows(desk, f"CREATE TABLE copied AS FROM outcomes; SELECT {both}")
        assert counts[::2] == counts[1::2] and all(counts)


def test_alerts_have_a_row_each_with_their_events_and_evidence(desk, client):
    desk.append("tor-0-1", loss=0.002)
    client.ack("tor-0-1", "ada", "[/optic]")
    desk.append("tor-0-1", "resolved")
    desk.append("tor-0-1", loss=0.003)
    assert rows(desk, "SELECT seq, state, loss, acknowledged_by, resolved_at >= fired_at FROM alerts ORDER BY 1") == [
        (1, "resolved", 0.002, "ada", True),
        (4, "firing", 0.003, None, None),
    ]
    assert rows(desk, "SELECT count(*) FROM alert_events") == [(4,)]
    table = query(desk, "FROM alerts JOIN evidence USING (switch, seq)").stdout
    assert str(2**60 + 1) in table
    assert "[/optic]" in table


def test_an_alerts_row_follows_its_updates(desk, client):
    desk.append("leaf-0-0", loss=0.0002, severity="warning")
    client.ack("leaf-0-0", "ada")
    desk.append("leaf-0-0", "updated", 0.3, peer="tor-0-0", interface="Ethernet4")
    desk.append("leaf-0-1")
    client.ack("leaf-0-1", "grace")
    desk.append("leaf-0-1", "updated", 0.0002, severity="warning")
    columns = "state, severity, loss, worst_loss, interface, acknowledged_by, event_seq"
    assert rows(
        desk, f"SELECT {columns} FROM alerts JOIN evidence USING (switch, seq) WHERE switch < 'm' ORDER BY switch"
    ) == [
        ("firing", "critical", 0.3, 0.3, "Ethernet4", None, 1),
        ("acknowledged", "warning", 0.0002, 0.001, None, "grace", 1),
    ]


def test_a_bad_query_gets_one_line(desk):
    for sql in ("SELEC 1", "FROM outcome", "SELECT 'x'::INT"):
        result = query(desk, sql)
        assert (result.returncode, result.stderr.count("\n")) == (2, 1)


def test_a_query_through_the_api_is_answered_or_refused_within_5_s(desk):
    began, slow = time.monotonic(), {"sql": "SELECT sleep_ms(8000)"}
    httpx.get(f"http://{desk.addresses[0]}/query", params=slow, timeout=90)
    assert (took_s := time.monotonic() - began) < 5, f"it took {took_s:.0f} s"


def test_without_a_quorum_a_query_of_alerts_through_the_api_says_so(desk):
    desk.await_ready()
    desk.etcd.send(signal.SIGSTOP)
    try:
        reply = httpx.get(f"http://{desk.addresses[0]}/query", params={"sql": "FROM alerts"}, timeout=60)
    finally:
        desk.etcd.send(signal.SIGCONT)
    assert reply.status_code == 503 and "no quorum" in reply.json()["detail"]
