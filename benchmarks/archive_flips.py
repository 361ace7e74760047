"""Flips one bit of the archive at a time, and reads it all back through the feed, probe lookups and SQL.

Each answer must be right, or right but for the outcomes that it reports as a hole. Exits 1 if one is not.
"""

import argparse
import json
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import numpy as np

from hopsight.api.sql import Query
from hopsight.base.config import Config, load_config
from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.cluster.supervisor import ProcessGroup
from hopsight.ledger.archive.files import Hole
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.codec import encode_seal
from hopsight.ledger.history import History
from hopsight.ledger.outcomes import Selection
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.stores.cluster import OTHER_SETTINGS

FILES, SEALS_PER_FILE, PROBES, MOST_EXCEPTIONS = 3, 100, 1000, 8
RUNS = Selection(ranges=True)
SQL = "SELECT position, batch, count, usual, exceptions, outcomes, plan, paths FROM _seals ORDER BY position"


def start_ledger(folder: Path, stack: ExitStack) -> tuple[Config, Ledger]:
    port = stack.enter_context(closing(Ports())).take
    (folder / "hopsight.json").write_text(json.dumps(OTHER_SETTINGS | {"etcd": [port()]}))
    config = load_config(folder / "hopsight.json")
    url = f"http://{config.etcd[0]}"
    flags = [f"--data-dir={folder / 'etcd'}", f"--listen-peer-urls=http://127.0.0.1:{port()}"]
    flags += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
    stack.callback(ProcessGroup([str(Path(sys.executable).with_name("etcd")), *flags], folder / "etcd.log").kill)
    ledger, give_up_at = stack.enter_context(closing(Ledger(config))), time.monotonic() + 30
    while time.monotonic() < give_up_at:
        with suppress(LedgerUnavailable):
            ledger.members()
            return config, ledger
    raise TimeoutError("etcd did not start")


def fill_archive(config: Config, ledger: Ledger, chance: np.random.Generator) -> dict[int, Seal]:
    """The seals by position. They are small, so that many flips fall on headers and footers."""
    epoch, seals = ledger.new_epoch("prober"), {}
    for position in range(1, FILES * SEALS_PER_FILE + 1):
        exceptions = np.unique(chance.integers(PROBES, size=chance.integers(MOST_EXCEPTIONS))).astype(np.uint32)
        outcomes = chance.integers(1, len(Outcome), len(exceptions), np.uint8)
        intent = Intent(batch_id(epoch, position), PROBES, chance.bytes(8))
        seals[position] = Seal(intent, Outcome.answered, exceptions, outcomes, chance.bytes(8))
        assert ledger.commit_intent(intent) and ledger.seal(seals[position])
        if position % SEALS_PER_FILE == 0:
            assert Archiver(config, ledger).archive_next()
    return seals


def judge(rows: list, expected: list, reported_hole: bool) -> str:
    if rows == expected:
        return "hole reported" if reported_hole else "right"
    return "SILENT LOSS" if all(row in expected for row in rows) and len(rows) < len(expected) else "WRONG"


def outside(holes: list[Hole], seals: dict[int, Seal]) -> dict[int, Seal]:
    return {at: seal for at, seal in seals.items() if not any(hole.first <= at <= hole.last for hole in holes)}


def read_feed(history: History, seals: dict[int, Seal]) -> str:
    cursor, rows, holes = 0, list[dict](), list[Hole]()
    while cursor < len(seals):
        try:
            page = history.outcomes(cursor, RUNS)
            cursor, rows = page.cursor, rows + page.table.to_pylist()
        except Hole as hole:
            cursor, holes = hole.last, [*holes, hole]
    return judge(rows, RUNS.table(list(outside(holes, seals).values())).to_pylist(), bool(holes))


def look_up(history: History, seal: Seal) -> str:
    try:
        found = history.find_seal(seal.intent.batch)
    except Hole:
        return "hole reported"
    return judge([encode_seal(found)] if found else [], [encode_seal(seal)], False)


def run_sql(config: Config, seals: dict[int, Seal]) -> str:
    query = Query(config, SQL, ())
    rows = [tuple(row.values()) for row in query.rows()]
    expected = [
        (
            at,
            s.intent.batch,
            s.intent.count,
            s.usual,
            s.exceptions.tolist(),
            s.outcomes.tolist(),
            s.intent.plan,
            s.paths,
        )
        for at, s in outside(query.holes, seals).items()
    ]
    return judge(rows, expected, bool(query.holes))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--flips", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    arguments, tally = parser.parse_args(), Counter[tuple[str, str]]()
    chance = np.random.default_rng(arguments.seed)
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        config, ledger = start_ledger(Path(folder), stack)
        seals = fill_archive(config, ledger, chance)
        files = sorted(config.archive.path.rglob("*.parquet"))

        def read_back(file: Path) -> dict[str, str]:
            position = int(file.stem.split("-")[1]) + int(chance.integers(SEALS_PER_FILE))
            with closing(History(config, ledger)) as history:  # a new one has no sound file in its cache
                verdicts = {"feed": read_feed(history, seals), "lookup": look_up(history, seals[position])}
            return verdicts | {"query": run_sql(config, seals)}

        for _ in range(arguments.flips):
            file = files[chance.integers(len(files))]
            sound = file.read_bytes()
            spoilt = bytearray(sound)
            spoilt[chance.integers(len(sound))] ^= 1 << int(chance.integers(8))
            file.write_bytes(spoilt)
            tally.update(read_back(file).items())
            file.write_bytes(sound)
        is_whole_again = set(read_back(files[0]).values()) == {"right"}
    for (reader, verdict), times in sorted(tally.items()):
        print(f"{reader:6} {verdict}: {times}")
    print(f"with every bit put back, all is {'right' if is_whole_again else 'NOT right'}")
    return int(not is_whole_again or any(verdict.isupper() for _, verdict in tally))


if __name__ == "__main__":
    sys.exit(main())
