import json
import subprocess
import sys
import time

import httpx
import numpy as np
import pytest

from hopsight.base.config import load_config
from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.ledger.archive.archiver import Archiver
from hopsight.plan.rounds import NICS, Plan, segment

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
