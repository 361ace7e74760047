"""A real etcd and two real api nodes. The tests stand in for the probers and localizers, by writing to the ledger."""

import json
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from playwright.sync_api import Browser, Page, sync_playwright

from hopsight.api.client import ApiUnavailable, Client
from hopsight.base.config import load_config
from hopsight.base.records import AlertEvent, Coverage, Evidence, Loss
from hopsight.cluster.supervisor import ProcessGroup, Supervisor
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.lineage import Feed
from hopsight.ledger.store.backup import back_up
from hopsight.ledger.store.node import find_program
from hopsight.repair.wiring import Wiring
from hopsight.topology.load import load_fabric
from hopsight_lab.answers.traffic import with_traffic
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario

SHAPE = {"pods": 2, "tors_per_pod": 8, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 2}


class Desk:
    def __init__(self, folder: Path, stack: ExitStack, shape: dict[str, int] = SHAPE) -> None:
        port = stack.enter_context(closing(Ports())).take
        etcd_port, self.config_file = port(), folder / "hopsight.json"
        scenario = Scenario.model_validate({"duration": 1, "fabric": shape})
        (folder / "topology.json").write_text(topology_of(scenario).model_dump_json())
        (folder / "secret").write_text("sixteen bytes, or a few more")
        settings = {
            "topology": "topology.json",
            "secret_file": "secret",
            "probers": {"prober-0": {role: port() for role in ("mailbox", "replies", "gateway")}},
            "analyzers": {"analyzer-0": {role: port() for role in ("mailbox", "localizer", "capture", "health")}},
            "etcd": [etcd_port],
            "apis": {"api-0": {"http": port()}, "api-1": {"http": port()}},
        }
        self.config_file.write_text(json.dumps(settings))
        config = load_config(self.config_file)
        url = f"http://127.0.0.1:{etcd_port}"
        flags = [f"--data-dir={folder / 'etcd'}", f"--listen-peer-urls=http://127.0.0.1:{port()}"]
        flags += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
        self._start_etcd = partial(ProcessGroup, ["etcd", *flags], folder / "etcd.log")
        self.etcd, self._folder = self._start_etcd(), folder
        stack.callback(lambda: self.etcd.kill())
        self.supervisor = stack.enter_context(Supervisor(self.config_file, folder))
        self.supervisor.start(*config.apis)
        self.ledger = stack.enter_context(closing(Ledger(config)))
        self.addresses = [api.http.reach for api in config.apis.values()]
        self.fabric = load_fabric(config.topology)
        self.view: Coverage | None = self.healthy_view()  # what the stand-in localizer publishes
        self._shut_at: dict[str, float] = {}
        stopped = threading.Event()
        publisher = threading.Thread(target=self._publish, args=(stopped,), daemon=True)
        publisher.start()
        stack.callback(publisher.join)  # before its ledger is closed
        stack.callback(stopped.set)

    def healthy_view(self) -> Coverage:
        nodes = {"prober-0": {"started_at": 1.0, "probes_sent": 1234.0}, "analyzer-0": {"started_at": 1.0}}
        floors = np.full(len(self.fabric), 5e-4, np.float32)
        view = Coverage(np.zeros(len(self.fabric), np.uint8), floors, [], nodes, port_floors=8 * floors)
        return with_traffic(view, Wiring(self.fabric))

    def append(self, switch: str, state: str = "firing", loss: float = 0.001, **fields: object) -> AlertEvent:
        last = self.ledger.latest_alerts().get(switch)
        event = AlertEvent.model_validate(
            {
                "switch": switch,
                "seq": last.seq + 1 if last else 1,
                "state": state,
                "kind": "loss",
                "direction": "down",
                "at": time.time(),
                "loss": Loss(estimate=loss, low=loss / 2, high=loss * 2, lost=9, of=round(9 / loss)),
                "evidence": [Evidence(probe_id=str(2**60 + 1), leg="probe", last_seen=switch, next=switch)],
            }
            | fields
        )
        assert self.ledger.append_alert(event)
        return event

    def as_of(self, **query: object) -> dict[str, object]:
        """The query of a change whose client has seen every earlier one."""
        return {"as_of": self.ledger.revision(), **query}

    def cursor(self, feed: Feed, position: int) -> str:
        return self.ledger.rollbacks.check().cursor(feed, position)

    def back_up(self) -> None:
        back_up(load_config(self.config_file), self._folder / "backup")

    def restore(self) -> None:
        """Restores with etcd's own tool, which leaves no trace in the ledger. The api nodes are left stopped."""
        self.supervisor.kill("api-0", "api-1")
        self.etcd.kill()
        shutil.rmtree(data := self._folder / "etcd")
        command = [find_program("etcdutl", "etcdctl"), "snapshot", "restore", self._folder / "backup"]
        subprocess.run([*command, f"--data-dir={data}"], capture_output=True, check=True)
        self.etcd = self._start_etcd()
        self.until(self._has_ledger, 30)

    def _has_ledger(self) -> bool:
        with suppress(LedgerUnavailable):
            return bool(self.ledger.revision())
        return False

    def await_ready(self) -> None:
        self.supervisor.start("api-0", "api-1")
        for address in self.addresses:
            with Client([address]) as client:
                self.until(lambda client=client: client.status().ready, 60)

    def shut(self, link: str, ago_s: float) -> None:
        """The last traffic on it is older in each view, and no notice tells of that."""
        self._shut_at = self._shut_at | {link: time.monotonic() - ago_s}

    def reset(self) -> None:
        self.view, self._shut_at = self.healthy_view(), {}
        self.await_ready()
        for switch, event in self.ledger.latest_alerts().items():
            if event.state != "resolved":
                self.append(switch, "resolved")

    @staticmethod
    def until(holds: Callable[..., object], limit_s: float = 10) -> None:
        deadline = time.monotonic() + limit_s
        while True:
            with suppress(ApiUnavailable):
                if holds():
                    return
            assert time.monotonic() < deadline, "it never came true"
            time.sleep(0.05)

    def _publish(self, stopped: threading.Event) -> None:
        while not stopped.wait(0.5):
            with suppress(LedgerUnavailable):
                if view := self.view:
                    if ages_s := {link: time.monotonic() - at for link, at in self._shut_at.items()}:
                        view = with_traffic(view, Wiring(self.fabric), ages_s)
                    seen = self.ledger.read_coverage()[0].revision
                    self.ledger.publish_coverage(replace(view, after_revision=seen))


@pytest.fixture(scope="module")
def running_desk(tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest) -> Iterator[Desk]:
    """A module may have a DESK_SHAPE of its own."""
    with ExitStack() as stack:
        yield Desk(tmp_path_factory.mktemp("desk"), stack, getattr(request.module, "DESK_SHAPE", SHAPE))


@pytest.fixture
def desk(running_desk: Desk) -> Desk:
    """Ready, with no alert open."""
    running_desk.reset()
    return running_desk


@pytest.fixture
def client(desk: Desk) -> Iterator[Client]:
    with Client(desk.addresses) as client:
        yield client


@pytest.fixture
def until() -> Callable[..., None]:
    """`Desk.until`, for a test that brings its own cluster."""
    return Desk.until


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    chromium = shutil.which("chromium") or pytest.skip("needs `chromium` on PATH (apt-get install chromium)")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """A test fails if a script of the page throws."""
    with browser.new_context() as context:
        page, thrown = context.new_page(), []
        page.on("pageerror", lambda error: thrown.append(error))
        yield page
    assert thrown == []
