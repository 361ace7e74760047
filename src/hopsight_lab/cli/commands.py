"""Adds the lab's commands to `hopsight`."""

import typer

from hopsight_lab.cli import drill, fleet, lab, local, simulate, sweep


def add_to(app: typer.Typer) -> None:
    app.add_typer(local.app)
    app.add_typer(drill.app)
    app.add_typer(simulate.app)
    app.add_typer(sweep.app, name="sweep", rich_help_panel=drill.PANEL)
    app.add_typer(lab.app, name="lab")
    app.add_typer(fleet.app, name="fleet")
