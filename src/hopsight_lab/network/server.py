"""The lab's main process. It takes its orders from its standard input, and lives as long as that stays open."""

import json
import os
import select
import socketserver
import sys
import threading
from pathlib import Path

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.base.lab_socket import CONTROL_SOCKET, LabError, address_in
from hopsight_lab.network.anycast import CHECK_EVERY_S
from hopsight_lab.network.director import Director
from hopsight_lab.scenario.schema import Scenario

VERBS = ("begin", "inject", "end", "active", "set_cut", "counters", "start_recording", "stop_recording", "write_wire")


def _listen(director: Director, folder: Path) -> None:
    """Each connection brings one line of JSON, and gets one back."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            request = json.loads(self.rfile.readline())
            try:
                reply = {"result": verbs[request["verb"]](**request["arguments"])}
            except BadInput as error:
                reply = {"bad_input": str(error)}
            except (LabError, OSError) as error:
                reply = {"error": str(error)}
            self.wfile.write(json.dumps(reply).encode() + b"\n")

    verbs = {verb: getattr(director, verb) for verb in VERBS}
    with address_in(folder, CONTROL_SOCKET) as address:
        Path(address).unlink(missing_ok=True)
        server = socketserver.ThreadingUnixStreamServer(address, Handler, bind_and_activate=False)
        server.daemon_threads, server.request_queue_size = True, 128
        server.server_bind()
        server.server_activate()
    threading.Thread(target=server.serve_forever, args=(3600,), daemon=True).start()


def main() -> None:
    orders = json.loads(sys.stdin.readline())
    scenario, config = Scenario.model_validate(orders["scenario"]), Config.model_validate(orders["config"])
    folder = Path(orders["folder"])
    try:
        director = Director(scenario, config, folder, orders["workers_per_prober"])
    except (BadInput, OSError, ValueError) as error:
        print(json.dumps({"error": str(error)}), flush=True)
        return
    try:
        _listen(director, folder)
        print(json.dumps({"pids": [os.getpid(), *director.workers]}), flush=True)
        while not select.select([sys.stdin], [], [], CHECK_EVERY_S)[0]:
            director.tick()
    finally:
        director.close()


if __name__ == "__main__":
    main()
