"""The ledger's figures in journal/. Not part of the tests: `pytest -s tests/ledger/measure.py -k NAME`."""

import itertools
import multiprocessing
import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress

import numpy as np

from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight.cluster.supervisor import group_members
from hopsight.ledger import archiver
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.codec import encode_seal
from hopsight.ledger.outcomes import Selection

BIG_BATCH = 1_700_000


def spread(seconds: list[float]) -> str:
    return "p50 {:.1f}, p99 {:.1f}, worst {:.1f} ms".format(*np.percentile(seconds, [50, 99, 100]) * 1000)


def timed(call, *arguments) -> float:
    started = time.perf_counter()
    call(*arguments)
    return time.perf_counter() - started


def scattered(probes: int) -> tuple[np.ndarray, np.ndarray]:
    """1% of exceptions at random, which compress worst."""
    exceptions = np.flatnonzero(np.random.default_rng(0).random(probes) < 0.01).astype(np.uint32)
    return exceptions, np.full(len(exceptions), Outcome.host_timeout, np.uint8)


class Writer:
    """A prober and its analyzer: commits and seals a batch every `period_s`."""

    def __init__(self, stores, name: str, period_s: float, probes: int) -> None:
        self.confirmed: dict[int, float] = {}  # when each batch's seal was
        self.refused = 0
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run, args=(stores, name, period_s, probes), daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._stopped.set()
        self._thread.join()

    def _run(self, stores, name: str, period_s: float, probes: int) -> None:
        ledger, exceptions = stores.connect(), scattered(probes)
        epoch, due_at = ledger.new_epoch(name), time.monotonic()
        for number in itertools.count():
            due_at = max(due_at + period_s, time.monotonic())
            if self._stopped.wait(due_at - time.monotonic()):
                return
            seal = Seal(Intent(batch_id(epoch, number), probes, b"plan"), Outcome.answered, *exceptions)
            with suppress(LedgerUnavailable):
                if not ledger.commit_intent(seal.intent):
                    self.refused += 1
                elif ledger.seal(seal):
                    self.confirmed[seal.intent.batch] = time.monotonic()


def store_cores(stores, seconds: float) -> float:
    before = stores.supervisor.cpu_seconds()["store"]
    time.sleep(seconds)
    return (stores.supervisor.cpu_seconds()["store"] - before) / seconds


def test_cores(stores):
    print(f"\nidle: {store_cores(stores, 15):.3f} cores for three stores")
    for batches_per_s in (40, 180):
        writers = [Writer(stores, str(index), 4 / batches_per_s, 140_000) for index in range(4)]
        before = time.process_time()
        cores = store_cores(stores, 15)
        calls = 2 * sum(len(writer.confirmed) for writer in writers)
        call_us = (time.process_time() - before) / calls * 1e6
        print(f"{calls / 30:.0f} batches/s: {cores:.3f} cores; {call_us:.0f} us of the client's CPU a call")
        for writer in writers:
            writer.stop()


def call_at_larkfields_rate(config, name: str, start_at: float, seconds: float) -> float:
    """Calls as one of 16 processes that make 58 writes and 40 reads a second in all. Returns the cores that it took."""
    ledger, paced = Ledger(config), random.Random(name)
    epoch, number = ledger.new_epoch(name), 0
    time.sleep(start_at - time.time() + paced.random())
    before = time.process_time()
    for _ in range(round(seconds * 98 / 16)):
        if paced.random() < 58 / 98:
            ledger.commit_intent(Intent(batch_id(epoch, number := number + 1), 50, b"plan"))
        else:
            ledger.read_intent(batch_id(epoch, number))
        time.sleep(16 / 98)
    return (time.process_time() - before) / seconds


def test_larkfields_calls(stores):
    """A call costs more in a process that makes few, so this has as many processes as Larkfield."""
    start_at, seconds = time.time() + 25, 40
    with ProcessPoolExecutor(16, multiprocessing.get_context("spawn")) as pool:
        clients = [pool.submit(call_at_larkfields_rate, stores.config, str(n), start_at, seconds) for n in range(16)]
        time.sleep(start_at - time.time())
        cores = store_cores(stores, seconds)
        print(f"\nclients {sum(client.result() for client in clients):.3f} cores, stores and guards {cores:.3f}")


def test_latency(stores):
    history, commits, sightings = stores.history(), [], []

    def follow(cursor: int) -> float:
        history.alerts(cursor, wait_s=5)
        return time.perf_counter()

    with ThreadPoolExecutor(1) as pool:
        for seq in range(1, 301):
            seen = pool.submit(follow, seq - 1)
            time.sleep(0.02)
            started = time.perf_counter()
            commits.append(timed(stores.ledger.append_alert, stores.alert("tor", seq)))
            sightings.append(seen.result() - started)
    print(f"\nalert confirmed: {spread(commits)}\nseen by a follower, from the same start: {spread(sightings)}")
    print(f"latest_alerts: {spread([timed(stores.ledger.latest_alerts) for _ in range(300)])}")
    seal = Seal(Intent(batch_id(1, 0), BIG_BATCH, b""), Outcome.answered, *scattered(BIG_BATCH))
    print(f"a big seal: {len(encode_seal(seal))} bytes, {spread([timed(encode_seal, seal) for _ in range(100)])}")
    for selection in (Selection(), Selection(sample=1009), Selection(ranges=True)):
        print(f"{selection}: {spread([timed(selection.table, [seal]) for _ in range(100)])}")


def test_failures(start_stores):
    """Random failures of the leader and of everything, under load. Prints the longest wait between two seals."""
    stores, draw = start_stores(cuttable=True, file_seconds=2), random.Random(1)
    nodes, waits, returns = stores.supervisor, defaultdict(list), defaultdict(list)
    archivers = [archiver.start(stores.config, stores.connect()) for _ in range(2)]
    writer = Writer(stores, "prober-0", 0.02, 1000)
    kinds = ["kept", "empty", "old", "pause", "cut", "all", "all, one old", "all, during a return"] * 8
    draw.shuffle(kinds)
    for kind in kinds:
        victim = stores.leader()
        disk = stores.copy_disk(victim) if "old" in kind else None
        time.sleep(1)
        victim, failed_at = victim if disk else stores.leader(), time.monotonic()
        if kind in ("pause", "cut"):
            (nodes.pause if kind == "pause" else stores.relay.cut)(victim)
        else:
            nodes.kill(*([] if kind in ("all", "all, one old") else [victim]))
        if disk or kind == "empty":
            stores.replace_disk(victim, disk)
        time.sleep(0 if kind in ("all", "all, one old") else 2.5)
        if kind == "all, during a return":
            nodes.start(victim)
            stores.eventually(lambda: stores.state(victim))  # noqa: B023
            time.sleep(draw.uniform(0, 1))
            nodes.kill()
        back_at = time.monotonic()
        nodes.resume()
        stores.relay.heal(victim)
        nodes.start(*stores.names)
        stores.await_serving()
        returns[kind].append(time.monotonic() - back_at)
        time.sleep(1)
        times = [at for at in list(writer.confirmed.values()) if at > failed_at - 0.5]
        waits[kind].append(np.diff([*times, time.monotonic()]).max())
    writer.stop()
    batches, _ = stores.feed()
    assert len(batches) == len(set(batches)) and set(writer.confirmed) <= set(batches)
    for each in archivers:
        each.stop()
    print(f"\n{len(kinds)} failures; all of {len(writer.confirmed)} confirmed seals are in the feed, once")
    for kind in sorted(waits):
        print(f"{kind}: no seal for {spread(waits[kind])}; all serving after {spread(returns[kind])}")


def test_soak(start_stores):
    """180 batches and 25 million probes a second. The archive is away from second 90 to 210."""
    stores = start_stores(backlog_seals=20_000)
    archivers = [archiver.start(stores.config, stores.connect()) for _ in range(2)]
    writers = [Writer(stores, str(index), 4 / 180, 140_000) for index in range(4)]
    folder, history = stores.config.archive.path, stores.history()
    for second in range(15, 361, 15):
        time.sleep(15)
        if second == 90:
            folder.rename(folder.with_name("away"))
            folder.touch()
        elif second == 210:
            folder.unlink()
            folder.with_name("away").rename(folder)
        groups = group_members(stores.supervisor.process_groups()).values()
        rss_mb = max(sum(process.memory_info().rss for process in group) for group in groups) >> 20
        room, file_mb = stores.ledger.room(), stores.status("store-0").dbSize >> 20
        poll_ms = min(timed(history.outcomes, history.outcomes_end(), Selection(sample=1009)) for _ in range(2)) * 1000
        print(
            f"{second} s: {room.unarchived_seals} seals, {room.used_bytes >> 20} of {file_mb} MB in use, a store has "
            f"{rss_mb} MB, {sum(writer.refused for writer in writers)} refused, a poll takes {poll_ms:.0f} ms"
        )
    for each in (*writers, *archivers):
        each.stop()
    started = time.perf_counter()
    batches, _ = stores.feed()
    assert sorted(batches) == sorted(batch for writer in writers for batch in writer.confirmed)
    archive_mb = sum(file.stat().st_size for file in folder.rglob("*.parquet")) >> 20
    print(f"{len(batches)} seals read back in {time.perf_counter() - started:.1f} s; the archive has {archive_mb} MB")
    print(f"finding an archived probe: {spread([timed(history.find_seal, batch) for batch in batches[:40_000:1000]])}")
