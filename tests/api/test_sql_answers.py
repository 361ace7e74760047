"""`hopsight query` says no more than is known, and all that was asked."""

import json
import subprocess
import sys

import numpy as np
import pytest

from hopsight.base.config import load_config
from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.ledger.archiver import Archiver
from hopsight.plan.rounds import NICS, Plan, segment

pytestmark = pytest.mark.cluster


def query(desk, sql: str, *options: str) -> list[str]:
    command = [sys.executable, "-m", "hopsight", "query", sql, "--config", desk.config_file, *options]
    return subprocess.check_output(command, text=True, timeout=60).splitlines()


def rows(desk, sql: str) -> list[tuple]:
    return [tuple(json.loads(line).values()) for line in query(desk, sql, "--json")]


def test_probes_that_a_dead_prober_never_reported_are_put_on_no_host(desk):
    """A follow-up batch is committed empty, so its seal may have more probes than its plan."""
    plan = Plan.of(0, [segment(NICS, 5, 3)]).encode()
    intent = Intent(batch_id(desk.ledger.new_epoch("prober-0"), 0), 1000, plan)
    assert desk.ledger.commit_intent(intent)
    assert desk.ledger.seal(Seal(intent, Outcome.insufficient_evidence, np.zeros(0, np.uint32), np.zeros(0, np.uint8)))
    desk.supervisor.kill("api-0", "api-1")
    Archiver(load_config(desk.config_file), desk.ledger).archive_next()
    assert rows(desk, "SELECT prober, host, marked, count(*) FROM unanswered GROUP BY ALL ORDER BY 4") == [
        ("prober-0", desk.fabric.nic_host[5], True, 3),
        (None, None, None, 997),
    ]


def test_two_columns_of_one_name_are_both_shown(desk):
    desk.append("tor-0-1", loss=0.002)
    desk.append("tor-0-1", "updated", 0.3)
    sql = "SELECT alerts.loss, alert_events.loss FROM alerts JOIN alert_events USING (switch, seq)"
    assert rows(desk, sql) == [(0.3, 0.002)]
    assert query(desk, sql)[1].split() == ["0.3", "0.002"]


def test_a_probe_id_in_json_is_exact_under_any_name_and_a_missing_one_is_null(desk):
    desk.append("tor-0-2")
    assert rows(desk, "SELECT min(probe_id) FROM evidence") == [(str(2**60 + 1),)]
    desk.append("tor-0-3", evidence=[])
    assert rows(
        desk, "SELECT probe_id FROM alerts LEFT JOIN evidence USING (switch, seq) WHERE switch = 'tor-0-3'"
    ) == [(None,)]


def test_odd_values_are_json_and_no_digit_is_lost(desk):
    odd = "SELECT 0 / 0 a, 1 / 0 b, {'probe_id': 7} c, INTERVAL 90500 MILLISECOND d"
    assert rows(desk, odd) == [(None, None, {"probe_id": "7"}, 90.5)]
    nested = "SELECT [INTERVAL 1 MINUTE] a, MAP {'x': 0 / 0} b, sum(1152921504606846977) c"
    assert rows(desk, nested) == [([60.0], [["x", None]], "1152921504606846977")]
    assert query(desk, "SELECT 1799123456::DOUBLE")[1].split() == ["1799123456"]


def test_a_date_beyond_the_calendar_is_bad_input(desk):
    with pytest.raises(subprocess.CalledProcessError) as ended:
        query(desk, "SELECT 'infinity'::TIMESTAMPTZ")
    assert ended.value.returncode == 2
