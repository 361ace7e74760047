"""What past alerts cost: an api node's start, its memory, the time to tell a follower, and the stores' size.

    python benchmarks/old_alerts.py FOLDER [EVENTS]

It fills a ledger with resolved alerts all over a fleet of 12,000 switches, and lets the api nodes archive them.
"""

import json
import random
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import psutil

from hopsight.api.client import ApiUnavailable, Client
from hopsight.base.config import Config, load_config
from hopsight.base.records import AlertEvent, Evidence, Loss
from hopsight.cluster.supervisor import ProcessGroup, Supervisor
from hopsight.ledger import codec, keys
from hopsight.ledger.alerts.mover import KEPT_PAGES
from hopsight.ledger.alerts.summaries import PAGE
from hopsight.ledger.client import Ledger
from hopsight.ledger.etcd.calls import MAX_TXN_OPS, get, put, rpc, times_written
from hopsight.ledger.store.node import find_program
from hopsight.topology.load import load_fabric
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import load_scenario

STATES, PROBES_LISTED, STARTS, PAGES_TIMED = ("firing", "updated", "acknowledged", "resolved"), 10, 3, 20


def configure(folder: Path, stack: ExitStack) -> Config:
    port = stack.enter_context(closing(Ports())).take
    scenario = load_scenario(Path(__file__).parents[1] / "drills" / "larkfield.yaml")
    (folder / "topology.json").write_text(topology_of(scenario).model_dump_json())
    (folder / "secret").write_text("the benchmark's own secret")
    settings = {
        "topology": "topology.json",
        "secret_file": "secret",
        "probers": {"prober-0": {use: port() for use in ("mailbox", "replies", "gateway")}},
        "analyzers": {"analyzer-0": {use: port() for use in ("mailbox", "localizer", "capture", "health")}},
        "etcd": [own_port := port()],
        "apis": {"api-0": {"http": port()}},
        "archive": {"file_seconds": 1},
    }
    (folder / "hopsight.json").write_text(json.dumps(settings))
    url = f"http://127.0.0.1:{own_port}"
    flags = [f"--data-dir={folder / 'etcd'}", f"--listen-peer-urls=http://127.0.0.1:{port()}"]
    flags += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--quota-backend-bytes={8 << 30}"]
    stack.callback(ProcessGroup([find_program("etcd"), *flags], folder / "etcd.log").kill)
    return load_config(folder / "hopsight.json")


def fill(ledger: Ledger, switches: list[str], events: int, after: int) -> None:
    draw, seqs, writes, last = random.Random(1), dict.fromkeys(switches, 0), [], {}
    for position in range(after + 1, after + events + 1):
        state = STATES[(position - after - 1) % len(STATES)]
        if state == "firing":
            switch, path = draw.choice(switches), draw.choices(switches, k=8)
            ids = (str(2**60 + (position << 22) + draw.getrandbits(22)) for _ in range(PROBES_LISTED))
            listed = [Evidence(probe_id=own, leg="probe", last_seen=switch, next=None, path=[*path]) for own in ids]
        seqs[switch] += 1
        fields = {"switch": switch, "seq": seqs[switch], "state": state, "kind": "loss", "at": position}
        claim = {"loss": Loss.measured(12, 9000), "evidence": listed * (state in STATES[:2])}
        last[switch] = codec.encode_alert(AlertEvent.model_validate(fields | claim))
        writes.append(put(keys.numbered(keys.ALERT, position), last[switch]))
        if len(writes) == MAX_TXN_OPS or position == after + events:
            ledger.etcd.write(*writes)
            writes.clear()
    for switch, event in last.items():
        ledger.etcd.write(put(keys.named(keys.LATEST_ALERT, switch), event))
    count = rpc.PutRequest(key=keys.ALERT_COUNTER)  # the counter is the number of its puts, so each takes a call

    def put_count(times: int) -> None:
        for _ in range(times):
            ledger.etcd.members[0].call("KV/Put", count, 60)

    with ThreadPoolExecutor(50) as pool:
        list(pool.map(put_count, [100] * (events // 100)))


def start_s(nodes: Supervisor, client: Client) -> float:
    """The time from an api node's start until it lists the open alerts."""
    nodes.kill()
    began = time.monotonic()
    nodes.start("api-0")
    while True:
        with suppress(ApiUnavailable):
            client.alerts()
            return time.monotonic() - began
        time.sleep(0.02)


def report(when: str, nodes: Supervisor, client: Client, ledger: Ledger, switch: str) -> None:
    starts = [round(start_s(nodes, client), 1) for _ in range(STARTS)]
    began = time.monotonic()
    while True:
        with suppress(ApiUnavailable):
            past = client.switch(switch).alerts
            break
    past_s, delays_ms = time.monotonic() - began, []
    with ThreadPoolExecutor(1) as pool:
        for turn in range(PAGES_TIMED):
            poll, last = pool.submit(client.alert_page, client.alerts().cursor, 5), ledger.latest_alerts().get("new")
            time.sleep(0.1)
            fields = {"switch": "new", "seq": last.seq + 1 if last else 1, "kind": "loss", "at": time.time()}
            began = time.monotonic()
            ledger.append_alert(AlertEvent.model_validate(fields | {"state": STATES[-(turn % 2)]}))
            assert poll.result().events
            delays_ms.append(1000 * (time.monotonic() - began))
    (process,) = nodes.process_groups()
    print(
        f"{when}: starts in {starts} s; {psutil.Process(process).memory_info().rss >> 20} MB; a switch's past "
        f"({len(past)} events) in {past_s:.2f} s; a follower is told in {statistics.median(delays_ms):.0f} ms, at "
        f"worst {max(delays_ms):.0f}; the store holds {ledger.room().used_bytes >> 20} MB",
        flush=True,
    )


def main(folder: Path, events: int) -> None:
    folder.mkdir()
    with ExitStack() as stack:
        config = configure(folder, stack)
        nodes = stack.enter_context(Supervisor(config.path, folder))
        client, ledger = stack.enter_context(Client.of(config)), stack.enter_context(closing(Ledger(config)))
        switches = load_fabric(config.topology).names
        report("empty", nodes, client, ledger, switches[0])
        nodes.kill()
        first = times_written(*ledger.etcd.read(get(keys.ALERT_COUNTER)))
        fill(ledger, switches, events, first)
        print(f"filled: the store holds {ledger.room().used_bytes >> 20} MB", flush=True)
        print(f"the first start, without summaries: {start_s(nodes, client):.0f} s", flush=True)
        began = time.monotonic()
        while keys.number_held(*ledger.etcd.read(get(keys.ALERTS_MOVED))) < events - KEPT_PAGES * PAGE:
            time.sleep(1)
        size = sum(file.stat().st_size for file in config.archive.path.glob("alerts/*"))
        print(f"moved in {time.monotonic() - began:.0f} s, to files of {size >> 20} MB", flush=True)
        ledger.etcd.members[0].call("KV/Compact", rpc.CompactionRequest(revision=ledger.revision(), physical=True), 600)
        report(f"{events:,} past events", nodes, client, ledger, switches[0])


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 1_000_000)
