"""One command for each role. Each runs one node of the configuration until SIGTERM."""

import gc
import importlib
from pathlib import Path
from typing import Annotated

import typer

from hopsight.config import load_config
from hopsight.inputs import BadInput
from hopsight.logs import prepare_process

app = typer.Typer()

# role: (its section of the configuration, the module whose `run` it is, its help)
ROLES = {
    "prober": ("probers", "hopsight.prober.process", "Send probes and hear their replies."),
    "analyzer": ("analyzers", "hopsight.analyzer.process", "Capture mirror copies and seal outcomes."),
    "localizer": ("analyzers", "hopsight.localizer.process", "Raise alerts and report coverage, beside an analyzer."),
    "store": ("stores", "hopsight.ledger.store.guard", "Run and guard one etcd node."),
    "api": ("apis", "hopsight.console.process", "Serve the HTTP API and archive the ledger."),
}


def _add_command(role: str, section: str, module: str, summary: str) -> None:
    @app.command(role, help=summary, rich_help_panel="Roles")
    def run_role(
        name: Annotated[str, typer.Argument(help=f"One of the configuration's {section}.")],
        config_file: Annotated[Path, typer.Option("--config", envvar="HOPSIGHT_CONFIG", help="The configuration.")],
    ) -> None:
        prepare_process(name)
        config = load_config(config_file)
        nodes = getattr(config, section)
        if name not in nodes:
            raise BadInput(f"{config_file}: {section}: has no {name}, only {', '.join(nodes) or 'nothing'}")
        gc.disable()  # loading leaves little garbage, and looking for it would slow every restart
        if role in ("prober", "analyzer", "localizer"):
            getattr(importlib.import_module("hopsight.rehearsal"), f"rehearse_{role}")()
        run = importlib.import_module(module).run
        gc.freeze()
        gc.enable()
        run(config, name)


for _role, _details in ROLES.items():
    _add_command(_role, *_details)
