"""One command for each role. Each runs one node of the configuration until SIGTERM."""

import gc
import importlib
from pathlib import Path
from typing import Annotated

import typer

from hopsight.base.config import Config, load_config, localizer_name
from hopsight.base.inputs import BadInput
from hopsight.base.logs import prepare_process

app = typer.Typer()

ConfigFile = Annotated[Path, typer.Option("--config", envvar="HOPSIGHT_CONFIG", help="The configuration.")]

# role: (its section of the configuration, the module whose `run` it is, its help)
ROLES = {
    "prober": ("probers", "hopsight.prober.process", "Send probes and hear their replies."),
    "analyzer": ("analyzers", "hopsight.analyzer.process", "Capture mirror copies and seal outcomes."),
    "store": ("stores", "hopsight.ledger.store.guard", "Run and guard one etcd node."),
    "api": ("apis", "hopsight.api.process", "Serve the HTTP API and archive the ledger."),
}


def _configuration(config_file: Path, section: str, name: str) -> Config:
    config = load_config(config_file)
    nodes = getattr(config, section)
    if name not in nodes:
        raise BadInput(f"{config_file}: {section}: has no {name}, only {', '.join(nodes) or 'nothing'}")
    return config


def _run(role: str, module: str, config: Config, name: str) -> None:
    gc.disable()  # loading leaves little garbage, and looking for it would slow every restart
    if role in ("prober", "analyzer", "localizer"):
        getattr(importlib.import_module("hopsight.cli.warm_up"), f"warm_up_{role}")()
    run = importlib.import_module(module).run
    gc.freeze()
    gc.enable()
    run(config, name)


def _add_command(role: str, section: str, module: str, summary: str) -> None:
    @app.command(role, help=summary, rich_help_panel="Roles")
    def run_role(
        name: Annotated[str, typer.Argument(help=f"One of the configuration's {section}.")], config_file: ConfigFile
    ) -> None:
        prepare_process(name)
        _run(role, module, _configuration(config_file, section, name), name)


for _role, _details in ROLES.items():
    _add_command(_role, *_details)


@app.command(rich_help_panel="Roles")
def localizer(
    name: Annotated[str, typer.Argument(help="One of the configuration's analyzers.")],
    config_file: ConfigFile,
    process: Annotated[
        int | None, typer.Option(min=0, help="Run only this one of its localizers. The first is 0.")
    ] = None,
) -> None:
    """Raise alerts and report coverage, beside an analyzer."""
    prepare_process(own := localizer_name(name, process or 0))
    config = _configuration(config_file, "analyzers", name)
    machine = importlib.import_module("hopsight.localizer.machine")
    if process is None and (processes := machine.processes(config, name)) > 1:
        machine.run(config, name, processes)
    else:
        _run("localizer", "hopsight.localizer.process", config, own)
