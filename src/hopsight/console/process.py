"""An api node: the HTTP API and an archiver, over one connection to the ledger."""

import gc
from contextlib import ExitStack, closing

import uvicorn

from hopsight.config import Config, split_address
from hopsight.console.api import ApiNode, create_app
from hopsight.console.lookout import Lookout
from hopsight.ledger import archiver
from hopsight.ledger.client import Ledger
from hopsight.ledger.history import History
from hopsight.topology.load import load_fabric


def run(config: Config, name: str) -> None:
    """Blocks until SIGTERM."""
    fabric = load_fabric(config.topology)
    host, port = split_address(str(config.apis[name].http.listen))
    with ExitStack() as stack:
        ledger = stack.enter_context(closing(Ledger(config)))
        history = stack.enter_context(closing(History(config, ledger)))
        node = ApiNode(name, config, fabric, history, Lookout(fabric, ledger, history), archiver.start(config, ledger))
        stack.callback(node.archiver.stop)
        stack.callback(node.lookout.stop)
        node.lookout.start()
        gc.freeze()  # or every full collection would walk the topology, and hold up an alert meanwhile
        uvicorn.run(
            create_app(node),
            host=host,
            port=port,
            log_level="warning",
            access_log=False,
            timeout_keep_alive=60,
            timeout_graceful_shutdown=1,
        )
