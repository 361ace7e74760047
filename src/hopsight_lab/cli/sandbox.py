"""A throwaway cluster with its lab, and the story that the demo tells on it."""

import fcntl
import os
import shlex
import shutil
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory

from hopsight.api.client import ApiUnavailable, Client, Refused, WentBack
from hopsight.base.lab_socket import LabError
from hopsight.cli import display
from hopsight.cli.kernels import compile_all
from hopsight.cli.queries import LOCAL_CONFIG
from hopsight.cluster.supervisor import Supervisor
from hopsight.ledger.store.node import find_program
from hopsight_lab.cluster.local import Cluster, NotReady
from hopsight_lab.scenario.fabric_file import FabricFile
from hopsight_lab.scenario.schema import HostTrouble, Noise, Scenario, Shape, SwitchFault

SMALL_FABRIC = Scenario(
    duration=1,  # only a drill reads it
    fabric=Shape(
        pods=2, tors_per_pod=4, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=(20, 20), spine_chips=4
    ),
    noise=Noise(loss=2e-6, mirror_loss=0.01, mirror_delay_ms=(5, 800), clock_skew_ms=200, busy_hosts=0.01),
)
SURGE = HostTrouble.model_validate(
    {"at": 0, "for": 30, "kind": "host_stall", "rack": "tor-1-2", "delay_ms": [200, 6000], "drop": 0.2}
)
FAULT = SwitchFault.model_validate(
    {"at": 0, "for": 30, "kind": "loss", "switch": "tor-0-1", "rate": 0.001, "direction": "down", "stage": "egress"}
)
HEAD_START_S = 2.0
ROUND_S = 1.0


def on_topology(file: Path) -> Scenario:
    """The demo's noise, on the network of a topology file."""
    return Scenario(duration=1, fabric=FabricFile(file=file.absolute()), noise=SMALL_FABRIC.noise)


@contextmanager
def running(scenario: Scenario) -> Iterator[Cluster]:
    """Starts a cluster and its lab, and yields it once it is ready. Exits 2 if it does not come up."""
    find_program("etcd")  # before the minutes that compiling may take
    try:
        with display.waiting("compiling the hot loops; only the first time is slow"):
            compile_all()
        with _claim_folder() as folder, Cluster(scenario, folder, controls=True) as cluster:
            with display.waiting("starting the lab and the cluster") as progress:
                cluster.wait_until_ready(lambda missing: progress.update(f"waiting: {missing}"))
            hopsight = os.path.relpath(Path(sys.executable).with_name("hopsight"))
            is_usual = folder == LOCAL_CONFIG.parent
            options, lab_options = ("", "") if is_usual else (f" --config {cluster.config_path}", f" --folder {folder}")
            display.say(f"{len(cluster.nodes.roles)} nodes are watching {cluster.client.coverage().switches} switches.")
            display.say(f"  console: http://{cluster.addresses[0]}/")
            display.say(f"  logs:    {folder / 'logs'}")
            display.say(f"  status:  {hopsight} status{options}")
            shape = scenario.fabric
            switch = "leaf-0-0" if shape.has("leaf-0-0") else shlex.quote(shape.switches()[-1])
            display.say(f"  faults:  {hopsight} lab inject loss switch={switch} rate=0.01 --for 20{lab_options}")
            yield cluster
    except (NotReady, LabError) as error:
        print(error, file=sys.stderr)
        sys.exit(2)


def play_demo(cluster: Cluster) -> bool:
    """Whether the broken switch was the first to be named."""
    cluster.lab.inject(SURGE)
    display.show_step(f"the CPUs of every server under {SURGE.rack} surge. That is no network fault.")
    time.sleep(HEAD_START_S)
    cluster.lab.inject(FAULT)
    broken_at, out_of_patience = time.monotonic(), threading.Event()
    display.show_step(f"{FAULT.switch} starts to drop {FAULT.rate:.1%} of packets one way, for {FAULT.lasts:g} s.")
    timer = threading.Timer(FAULT.lasts or 0, out_of_patience.set)
    timer.daemon = True
    timer.start()
    alert = next(cluster.client.follow_alerts(stop=out_of_patience), None)
    if alert is None:
        display.say("No alert came.")
        return False
    display.show_event(alert)
    display.show_evidence(alert)
    display.say(f"  The alert came {time.monotonic() - broken_at:.1f} s after the fault began.")
    return alert.switch == FAULT.switch


def narrate(nodes: Supervisor, client: Client) -> None:
    """Prints each new alert event and notice for ever, and starts crashed processes again."""
    display.say("Ctrl-C stops everything.")
    cursor, went_back, notices = "", False, display.NoticeChanges()
    while True:
        for log in nodes.revive():
            display.say(f"A process crashed and was started again: see {log}")
        try:
            if not cursor:
                listing = client.alerts()
                if went_back:
                    display.show_open_alerts(listing.events)
                cursor, went_back = listing.cursor, False
            page = client.alert_page(cursor, ROUND_S)
        except ApiUnavailable:
            time.sleep(ROUND_S)
            continue
        except WentBack:
            display.show_going_back()
            cursor, went_back = "", True
            continue
        except Refused as refusal:  # as once its token is revoked. The nodes must go on
            display.say(f"The alerts cannot be followed: {refusal}")
            cursor = ""
            time.sleep(ROUND_S)
            continue
        cursor = page.cursor
        for event in page.events:
            display.show_event(event)
        with suppress(ApiUnavailable, Refused):
            notices.show(client.coverage())


@contextmanager
def _claim_folder() -> Iterator[Path]:
    """The folder in which the other commands look, emptied; or a temporary one while another cluster has that."""
    folder = LOCAL_CONFIG.parent
    folder.mkdir(exist_ok=True)
    with (folder / "lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            with TemporaryDirectory(prefix="cluster-", dir=folder) as spare:
                yield Path(spare)
            return
        for leftover in ("state", "archive", "logs"):
            shutil.rmtree(folder / leftover, ignore_errors=True)
        try:
            yield folder
        finally:
            LOCAL_CONFIG.unlink(missing_ok=True)
