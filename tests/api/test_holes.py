"""A hole in the archive, as the API, its client, the metrics and `hopsight query` show it."""

import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import httpx
import numpy as np
import pytest

from hopsight.api.client import Refused
from hopsight.base.config import load_config
from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.client import LedgerUnavailable

pytestmark = pytest.mark.cluster

PROBES, BATCHES_PER_FILE = 10, 2


@pytest.fixture(scope="module")
def archived(running_desk) -> tuple[list[int], list[Path]]:
    """The batches of four files, of which the second is cut short and the last is missing."""
    running_desk.await_ready()
    config, ledger = load_config(running_desk.config_file), running_desk.ledger
    epoch = ledger.new_epoch("prober-0")
    batches = [batch_id(epoch, number) for number in range(4 * BATCHES_PER_FILE)]
    for count, batch in enumerate(batches, 1):
        intent = Intent(batch, PROBES, b"")
        assert ledger.commit_intent(intent)
        assert ledger.seal(Seal(intent, Outcome.answered, np.empty(0, np.uint32), np.empty(0, np.uint8)))
        if count % BATCHES_PER_FILE == 0:
            running_desk.until(lambda: archive_next(Archiver(config, ledger)))
    files = sorted(config.archive.path.rglob("*.parquet"), key=lambda file: int(file.stem.split("-")[1]))
    files[1].write_bytes(files[1].read_bytes()[:-20])
    files[3].unlink()
    return batches, files


def archive_next(archiver: Archiver) -> bool:
    with suppress(LedgerUnavailable):  # until the api nodes have found that they share the folder
        return archiver.archive_next()
    return False


def query(desk, sql: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "hopsight", "query", sql, "--json", "--config", desk.config_file]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def test_a_reader_stops_at_a_hole_unless_it_asks_to_be_told_and_go_on(archived, desk, client):
    (batches, _), holes = archived, []
    with pytest.raises(Refused, match="positions 3 to 4 are lost"):
        client.outcome_page(desk.cursor("seals", 2))
    with pytest.raises(Refused, match="lost from the archive"):
        client.probe(batches[2])
    pages = list(client.read_outcomes(on_hole=holes.append))
    kept = [batch + index for batch in (*batches[:2], *batches[4:6]) for index in range(PROBES)]
    assert [probe for page in pages for probe in page.table["probe_id"].to_pylist()] == kept
    assert [(hole.batches, hole.cursor) for hole in holes] == [(2, desk.cursor("seals", end)) for end in (4, 8)]


def test_a_query_answers_from_what_is_left_and_says_what_is_not(archived, desk):
    result = query(desk, "SELECT count(*) AS n FROM outcomes")
    assert (result.returncode, result.stdout) == (3, '{"n": 40}\n')
    assert [line.split(" are lost")[0][-6:] for line in result.stderr.splitlines()] == ["3 to 4", "7 to 8"]
    elsewhere = query(desk, "SELECT count(*) AS n FROM batches WHERE archived_at > now() + INTERVAL 5 SECOND")
    assert (elsewhere.returncode, elsewhere.stderr) == (0, ""), "files outside the bounds are not read"


def test_status_and_metrics_show_the_holes(archived, desk, client):
    query(desk, "FROM batches")
    desk.until(lambda: "hopsight_archive_holes 2.0" in httpx.get(f"http://{desk.addresses[0]}/metrics").text, 20)
    assert any("positions 3 to 4 are lost" in trouble for trouble in client.status().troubles)


def test_a_query_refuses_an_unmounted_archive(archived, desk):
    folder = archived[1][0].parents[2]
    away = folder.rename(folder.with_name("away"))
    result = query(desk, "FROM batches")
    away.rename(folder)
    assert (result.returncode, result.stdout) == (2, "") and "unmounted" in result.stderr


def test_without_the_ledger_a_query_says_what_it_cannot_check(archived, desk):
    archived[1][1].unlink()
    desk.etcd.kill()  # so this test comes last
    result = query(desk, "SELECT count(*) AS n FROM batches")
    assert (result.returncode, result.stdout) == (3, '{"n": 4}\n')
    assert "oldest or newest files" in result.stderr and "positions 3 to 4 are lost" in result.stderr
