"""Commands that make a cluster's keys and its API tokens."""

from pathlib import Path
from typing import Annotated

import typer

from hopsight.base.config import load_config
from hopsight.base.inputs import BadInput

app = typer.Typer(help="Make the secret, the certificates and the API's tokens.", no_args_is_help=True)

ConfigFile = Annotated[Path, typer.Option("--config", envvar="HOPSIGHT_CONFIG", help="The configuration.")]
HolderName = Annotated[str, typer.Argument(help="A person or a program. Acknowledgements are recorded under it.")]


@app.command()
def make(
    config_file: ConfigFile,
    out: Annotated[Path, typer.Option(help="Keep this folder off the cluster: it holds the authority's key.")],
) -> None:
    """Make the secret, a private certificate authority, and a folder of keys for each machine.

    Run again, it keeps the secret and the authority, and issues new certificates.
    """
    from hopsight.security.keys import make_keys

    try:
        folders = make_keys(load_config(config_file), out)
    except OSError as error:
        raise BadInput(f"{error.filename}: {error.strerror}") from error
    for folder in folders:
        typer.echo(folder)


@app.command()
def grant(
    name: HolderName,
    config_file: ConfigFile,
    # Gains a token that may change things, such as acknowledging an alert; there is no figure to measure. Off so that a
    # dashboard's token cannot. Turn it on for those who are on call. journal/security.md
    operator: Annotated[bool, typer.Option("--operator/--viewer", help="An operator may acknowledge.")] = False,
) -> None:
    """Print a new token, in place of any that the holder had. Only its hash is kept."""
    from hopsight.security import tokens

    role = tokens.Role.operator if operator else tokens.Role.viewer
    typer.echo(tokens.grant(_tokens_file(config_file), tokens.Holder(name, role)))


@app.command()
def revoke(name: HolderName, config_file: ConfigFile) -> None:
    """Take a token back. Each API node refuses it as soon as it has the changed file."""
    from hopsight.security import tokens

    tokens.revoke(_tokens_file(config_file), name)


def _tokens_file(config_file: Path) -> Path:
    if (path := load_config(config_file).security.tokens_file) is None:
        raise BadInput(f"{config_file}: security.tokens_file: is not set")
    return path
