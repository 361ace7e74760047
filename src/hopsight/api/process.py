"""An api node: the HTTP API and an archiver, over one connection to the ledger."""

import gc
import resource
import socket
import sys
from collections.abc import Callable
from contextlib import ExitStack, closing

import uvicorn

from hopsight.api.certificates import CertificateWatch
from hopsight.api.cluster_routes import ClusterRoutes
from hopsight.api.probing import with_probing
from hopsight.api.readers.feeds import AlertFeed, OutcomeFeed
from hopsight.api.readers.protocol import BoundedProtocol
from hopsight.api.repair.app import with_repair
from hopsight.api.retention import Retention
from hopsight.api.routes import ApiNode, create_app, served
from hopsight.api.topology import with_topology
from hopsight.api.web.routes import with_console
from hopsight.base.config import Config, split_address
from hopsight.cluster.stand_in import FOLDER
from hopsight.cluster.topology_cache import CachedTopology
from hopsight.ledger import archiver
from hopsight.ledger.client import Ledger
from hopsight.ledger.history import History
from hopsight.notify import relay
from hopsight.notify.notifiers import notifiers_for
from hopsight.notify.relay import Relay
from hopsight.repair.gnmi.watch import SwitchWatch
from hopsight.repair.keeper import RepairKeeper
from hopsight.security import tls
from hopsight.security.expiry import expiry_times
from hopsight.stand_in.handed_on import HandedOn
from hopsight.stand_in.stand_in import StandIn
from hopsight.status.fabrics import Fabrics
from hopsight.status.tracker import Tracker
from hopsight.topology.reload import start_over

THREAD_SWITCH_S = 0.001  # a notification takes the interpreter back from busy readers some dozens of times
UNREAD_MS = 30_000  # the kernel drops a connection whose reader takes nothing for this long
UNSENT_IN_KERNEL_BYTES = 128 << 10  # with megabytes there, a slow reader would seem to stall for seconds
LISTEN_BACKLOG = 4096
YOUNG_OBJECTS = 100_000  # chosen: more than a large fleet's views have, so most are freed before any collection


class _Server(uvicorn.Server):
    """Lets go of the ledger first, so that waiting polls return at once instead of holding up the exit."""

    def __init__(
        self, settings: uvicorn.Config, leave_ledger: Callable[[], None], outdated: Callable[[], bool]
    ) -> None:
        super().__init__(settings)
        self._leave_ledger, self._outdated = leave_ledger, outdated

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        await super().startup(sockets)
        for server in self.servers:
            for listener in server.sockets:
                listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNREAD_MS)
                listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, UNSENT_IN_KERNEL_BYTES)

    async def on_tick(self, counter: int) -> bool:
        return await super().on_tick(counter) or self._outdated()

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        self._leave_ledger()
        await super().shutdown(sockets)


def run(config: Config, name: str) -> None:
    """Blocks until SIGTERM."""
    topology = CachedTopology(config)
    config_as_loaded = config.path.read_bytes()
    host, port = split_address(str(config.apis[name].http.listen))
    https, expiries = config.security.https, expiry_times(config.security)
    sys.setswitchinterval(THREAD_SWITCH_S)
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]  # each reader takes one, and the soft limit is 1,024
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ExitStack() as stack:
        ledger = stack.enter_context(closing(Ledger(config, node=name)))
        ledger.refuse_if_foreign()
        history = stack.enter_context(closing(History(config, ledger)))
        tracker = Tracker(config, topology.fabric, ledger, history, Fabrics(config, ledger.etcd, topology), expiries)
        gnmi = SwitchWatch(config.gnmi, tracker.fabric) if config.gnmi else None
        stand_in = StandIn(config, name, ledger, tracker, HandedOn.of(config, name))
        repairs = RepairKeeper(config, ledger, tracker, name, gnmi, stand_in.alerts)
        repairs.relapses.hand_over = repairs.restored.hand_over = stand_in.hand_over
        if gnmi:
            gnmi.clean_s = stand_in.clean_s
        notifiers, warners = notifiers_for(config, name, ledger, history, tracker, repairs, stand_in)
        in_loop = AlertFeed(history), OutcomeFeed(history, len(config.probers))
        archiving = archiver.start(config, ledger, name)
        node = ApiNode(
            name, config, history, tracker, archiving, ledger, notifiers, repairs, *in_loop, stand_in, warners
        )
        stack.callback(node.alert_feed.close)
        stack.callback(node.archiver.stop)
        stack.callback(node.tracker.stop)
        node.tracker.start()
        stack.callback(stand_in.stop)
        stand_in.start()
        stack.callback(repairs.stop)
        repairs.start()
        for notifier in (*notifiers, *warners):
            stack.callback(notifier.stop)
            notifier.start()
        retention = Retention(config, ledger.etcd, tracker, repairs.label_store)
        stack.callback(retention.stop)
        retention.start()
        certificates = CertificateWatch(config, tracker)
        stack.callback(certificates.stop)
        certificates.start()
        app = served(with_console(with_topology(with_probing(with_repair(create_app(node))))), node)
        app = ClusterRoutes(app, config, {relay.FOLDER: Relay(config).pass_on, FOLDER: stand_in.serve})
        gc.freeze()  # or every full collection would walk the topology, and hold up an alert meanwhile
        gc.set_threshold(YOUNG_OBJECTS)
        settings = uvicorn.Config(
            app,
            host=host,
            port=port,
            loop="uvloop",
            http=BoundedProtocol,
            backlog=LISTEN_BACKLOG,
            proxy_headers=False,
            log_level="warning",
            access_log=False,
            timeout_keep_alive=60,
            timeout_graceful_shutdown=2,
            ssl_context_factory=(lambda *_: tls.serving(https)) if https else None,
        )

        def must_start_over() -> bool:
            """Whether the configuration and the topology have both changed. A configuration that changed together with
            the topology is taken up with it, as by the other roles."""
            if not (topology.outdated and topology.filed == tracker.fabric.fingerprint):
                return False
            topology.fabric = tracker.fabric
            return config.path.read_bytes() != config_as_loaded

        server = _Server(settings, stack.close, must_start_over)
        server.run()
    if not server.should_exit:
        start_over(config)
