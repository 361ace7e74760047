"""The operator's commands for the ledger's stores."""

import signal
import threading
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopsight.base.config import Config, load_config
from hopsight.base.controls import Applied, Controls
from hopsight.base.inputs import BadInput

if TYPE_CHECKING:
    from hopsight.ledger.store.backup_contents import BackupContents

app = typer.Typer()

PANEL = "The ledger"
SLOW_ARCHIVE_S = 3.0
WAITING = (
    "waiting for the archive, which shows the last probe IDs. If it never answers, this goes on in about 2 minutes"
)
ConfigFile = Annotated[Path, typer.Option("--config", envvar="HOPSIGHT_CONFIG", help="The configuration.")]
OwnStore = Annotated[str, typer.Argument(help="The store on this machine.")]
AfterProbe = Annotated[
    int | None,
    typer.Option(min=0, help="The highest probe ID that you know to have been used. Needed without the archive."),
]


@app.command(rich_help_panel=PANEL)
def found_ledger(name: OwnStore, config_file: ConfigFile) -> None:
    """Let the stores start a new, empty ledger. Run it once, on one store's machine, when a cluster is first set up.

    If the stores have lost their disks, use `restore-ledger` instead: a new ledger has no alerts, and lists no archive.
    """
    from hopsight.ledger.store.founding import allow_first_start, require_chosen_port

    require_chosen_port(config := load_config(config_file))
    allow_first_start(config, [name])
    typer.echo("the stores will found a ledger as soon as all of them are running, if all their disks are empty")


@app.command(rich_help_panel=PANEL)
def backup_ledger(file: Annotated[Path, typer.Argument(help="Where to write it.")], config_file: ConfigFile) -> None:
    """Save every alert and acknowledgement, the archive's index, and the outcomes that are not archived yet."""
    from hopsight.ledger.etcd.calls import LedgerUnavailable
    from hopsight.ledger.store.backup import back_up
    from hopsight.ledger.store.backup_contents import contents_of

    try:
        back_up(load_config(config_file), file)
    except (LedgerUnavailable, OSError) as error:
        typer.echo(f"no backup was made: {error}", err=True)
        raise typer.Exit(1) from error
    typer.echo(f"{file}: {file.stat().st_size:,} bytes")
    _tell_what_it_lacks(contents_of(file))


@app.command(rich_help_panel=PANEL)
def restore_ledger(
    name: OwnStore,
    file: Annotated[Path, typer.Argument(help="From `backup-ledger`.", exists=True, dir_okay=False)],
    config_file: ConfigFile,
    after_probe: AfterProbe = None,
) -> None:
    """Start the ledger again from a backup. Run it on one store's machine; the other stores copy from that one.

    What the stores' disks still hold is kept, in folders named `former-*`.
    """
    from hopsight.ledger.etcd.calls import LedgerUnavailable
    from hopsight.ledger.store.backup import restore
    from hopsight.ledger.store.backup_contents import contents_of
    from hopsight.ledger.store.database import Unreadable

    config = load_config(config_file)
    known = _last_known_probe(config, after_probe)
    try:
        contents = contents_of(file)
    except (Unreadable, LedgerUnavailable) as error:
        raise BadInput(f"{file}: is not a sound backup: {error}") from error
    epoch = restore(config, name, file, _required(known))
    typer.echo(f"{name} will serve the backup once all the stores are running; probe IDs go on from epoch {epoch}")
    _tell_what_comes_back(contents.controls, contents.applied)
    _tell_what_it_lacks(contents)


@app.command(rich_help_panel=PANEL)
def note_restore(config_file: ConfigFile, after_probe: AfterProbe = None) -> None:
    """Tell hopsight that you have restored an etcd cluster of your own. Run it before you start the other nodes.

    Readers and receivers are then told that the ledger went back.
    """
    from contextlib import closing

    from hopsight.base.records import LostWrites, epoch_of
    from hopsight.ledger.client import Ledger, LedgerUnavailable
    from hopsight.ledger.cluster_mark import take_over
    from hopsight.ledger.rollback import note_loss
    from hopsight.ledger.store.backup import RESTORED

    config = load_config(config_file)
    known = epoch_of(_required(_last_known_probe(config, after_probe)))
    with closing(Ledger(config)) as ledger:
        try:
            take_over(config)
            controls, applied = ledger.read_controls(), ledger.read_applied()
            last = note_loss(ledger.etcd, LostWrites(text=RESTORED, by_operator=True), known, may_have_grown=True)
        except LedgerUnavailable as error:
            typer.echo(str(error), err=True)
            raise typer.Exit(1) from error
    typer.echo(f"readers and receivers will be told that the ledger went back; probe IDs go on from epoch {last + 1}")
    _tell_what_comes_back(controls, applied)


@app.command(rich_help_panel=PANEL)
def give_up_store(
    name: Annotated[str, typer.Argument(help="The store whose disk is lost for good.")], config_file: ConfigFile
) -> None:
    """Let the other stores form a quorum without waiting for this one. Run it on one of their machines.

    A new machine under the same name joins by itself. If only one disk is left, the last writes may be
    lost, and a second store must be running to take a copy.
    """
    from hopsight.ledger.store.gone import give_up

    told = give_up(load_config(config_file), name)
    typer.echo(f"{', '.join(told)} will not wait for {name} until it is back")


@app.command(rich_help_panel="Roles")
def give_up_archive(
    config_file: Annotated[Path, typer.Option("--config", envvar="HOPSIGHT_CONFIG", help="The configuration.")],
) -> None:
    """Start archiving to the place that the api nodes now share, when the old archive is lost for good.

    The files that the new place lacks are reported as holes, until they are put there or pass their retention.
    """
    from contextlib import closing

    from hopsight.ledger.archive.index import ArchiveIndex
    from hopsight.ledger.client import Ledger, LedgerUnavailable

    config = load_config(config_file)
    with closing(Ledger(config)) as ledger:
        try:
            ArchiveIndex(config, ledger.etcd).give_up()
        except LedgerUnavailable as error:
            typer.echo(str(error), err=True)
            raise typer.Exit(1) from error
    typer.echo("the api nodes will adopt the place that they share")


@app.command(rich_help_panel=PANEL)
def adopt_archive(config_file: ConfigFile) -> None:
    """Take every file in the archive for this ledger's own, after the stores and the api nodes all lost their disks.

    `hopsight query` then reads the former ledger's files, and they are deleted when their retention is over.
    Never run it on an archive that another cluster uses.
    """
    from contextlib import closing

    from hopsight.ledger.archive import alert_files, owners
    from hopsight.ledger.archive.files import Archive
    from hopsight.ledger.client import Ledger, LedgerUnavailable

    config = load_config(config_file)
    archive = Archive(config.archive)
    with closing(Ledger(config)) as ledger:
        try:
            present = {segment.owner for segment in archive.segments()} | {
                *alert_files.owners_by_name(archive).values()
            }
            others = owners.adopt(ledger.etcd, present)
        except LedgerUnavailable as error:
            typer.echo(str(error), err=True)
            raise typer.Exit(1) from error
    typer.echo(f"former ledgers whose files are now this one's: {len(others)}")


def _tell_what_comes_back(controls: Controls, applied: Applied | None) -> None:
    from hopsight.cli.display import day_and_time, say
    from hopsight.status.wording import describe_rule

    if applied and applied.number:
        say(f"it brings back the topology that was applied on {day_and_time(applied.at)}, {applied.signature}")
    else:
        say("it brings back no applied topology")
    say("  any topology that was applied after the backup must be applied again")
    say("it brings back " + ("these" if controls.paused or controls.rules else "no pause and no") + " rules on probing")
    if paused := controls.paused:
        say(f"  Probing is paused since {day_and_time(paused.at)}, {paused.signature}")
    for rule in controls.rules:
        say(f"  {describe_rule(rule)}")
    say("  later changes that a prober or an api node remembers are made again: see `hopsight probing show`")


def _tell_what_it_lacks(contents: "BackupContents") -> None:
    if contents.missing_events:
        typer.echo(
            f"the backup lacks {contents.missing_events:,} old alert events, which release 0.2.0 moved to the archive "
            "and no api node has read back from there yet: keep the archive's alerts/ with it",
            err=True,
        )


def _last_known_probe(config: Config, after_probe: int | None) -> int | None:
    from hopsight.ledger.store.backup import refuse_unless_probe_id

    refuse_unless_probe_id(after_probe or 0)
    return max((probe for probe in (after_probe, _last_archived_probe(config)) if probe is not None), default=None)


def _required(last_probe: int | None) -> int:
    if last_probe is None:
        raise BadInput(
            "--after-probe: this machine can read no file of the archive, which would show the last probe IDs. "
            "Give the highest that you know of; or 0, if the probers still have their folders, "
            "or no machine's clock has been a minute ahead"
        )
    return last_probe


def _last_archived_probe(config: Config) -> int | None:
    """The highest probe ID in the archive, if it can be read. A slow archive is waited for, since it may hold the
    highest."""
    from hopsight.ledger.store.backup import last_archived_probe

    (notice := threading.Timer(SLOW_ARCHIVE_S, typer.echo, [WAITING], {"err": True})).start()
    # Python would hear of Ctrl-C only once S3's client has given up. Nothing has been changed yet.
    if (handler := signal.getsignal(signal.SIGINT)) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    try:
        return last_archived_probe(config)
    finally:
        signal.signal(signal.SIGINT, handler)
        notice.cancel()
