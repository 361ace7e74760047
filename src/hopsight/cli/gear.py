"""Commands for fitting hopsight to a real network. None of them needs a running cluster."""

import sys
from itertools import compress
from pathlib import Path
from typing import Annotated

import typer
import yaml

from hopsight.base.config import Probing, Promise, load_config
from hopsight.cli.queries import AsJson

app = typer.Typer()

PANEL = "Real gear"
ConfigFile = Annotated[Path | None, typer.Option("--config", envvar="HOPSIGHT_CONFIG", help="The configuration.")]
TopologyPath = Annotated[Path | None, typer.Option("--topology", help="Instead of the configuration's.")]


def probing_and_topology(config_file: Path | None, topology: Path | None) -> tuple[Probing, Path | None]:
    config = load_config(config_file) if config_file else None
    return (config.probing, topology or config.topology) if config else (Probing(), topology)


@app.command(rich_help_panel=PANEL)
def check(
    topology: Annotated[Path | None, typer.Argument(help="Instead of the configuration's.")] = None,
    config_file: ConfigFile = None,
    as_json: AsJson = False,
    # Gains a topology that lacks a configured prober or uplink; there is no figure to measure. Off because a person
    # should be told of that. Only running nodes turn it on, to check a new file. journal/bugs/N310.md
    running: Annotated[bool, typer.Option("--running", hidden=True)] = False,
) -> None:
    """Validate a topology, and with --config that the two suit each other. Lists every mistake, and then exits 2."""
    from hopsight.plan.classes import unprobed_families
    from hopsight.prober.small_racks import caveat, small_racks
    from hopsight.repair.wiring import Wiring
    from hopsight.topology.check import check_files
    from hopsight.topology.load import fabric_of
    from hopsight.topology.outline import Outline
    from hopsight.topology.watchable import some

    keep = None
    if running and config_file and not topology:  # the node that asked is about to start over with it
        from hopsight.cluster import topology_cache

        keep = topology_cache.keeper(load_config(config_file))
    path, described = check_files(topology, config_file, running)
    fabric = fabric_of(described)
    if keep:
        keep(fabric)
    outline = Outline.of(fabric)
    if as_json:
        print(outline.model_dump_json())
        return
    print(f"{path} is valid; its fingerprint is {outline.fingerprint}.")
    print(f"  switches, from the probers down: {' + '.join(map(str, outline.switches_by_level))}")
    print(f"  hosts: {outline.hosts}; NICs: {outline.nics}; probers: {len(outline.probers)}")
    for each in outline.fabrics if len(outline.fabrics) > 1 else ():
        levels = " + ".join(map(str, each.switches_by_level))
        print(f"  the fabric of {', '.join(each.probers)}: switches: {levels}; NICs: {each.nics}")
    if outline.unmirrored:
        print(f"  without a mirror session, and so unobserved: {', '.join(outline.unmirrored)}")
    if tors := outline.tors_without_egress_mirror:
        print(f"  ToRs without egress copies, whose loss towards hosts cannot be told from the hosts' own: {tors}")
    if dead_ends := [*compress(fabric.names, Wiring(fabric).is_dead_end)]:
        print(f"  with no host below, so not paged if they die, and never `safe` to drain: {some(dead_ends)}")
    if not outline.is_top_known:
        print("  not known: whether the probers' switches are racks or borders, so some alerts count no servers.")
        print("    Give every switch a `tier` and a `pod`.")
    where = ", in every fabric" * (len(outline.fabrics) > 1)
    families = [f"IPv{it}{where}, since some prober has no such address" for it in unprobed_families(fabric)]
    for sentence in (*outline.untested, *families):
        print(f"  not tested: {sentence}")
    config = load_config(config_file) if config_file else None
    promise, probing = (config.promise, config.probing) if config else (Promise(), Probing())
    if small := [fabric.names[tor] for tor in small_racks(fabric, promise, probing)]:
        print(f"  not sure: {caveat(promise, probing)}: {some(small)}")


@app.command("import-containerlab", rich_help_panel=PANEL)
def import_containerlab(
    file: Path,
    probers: Annotated[list[str] | None, typer.Option("--prober", help="A node that probes; may be repeated.")] = None,
    switches: Annotated[list[str] | None, typer.Option("--switch", help="A switch, whatever its kind.")] = None,
    hosts: Annotated[list[str] | None, typer.Option("--host", help="A host, whatever its kind.")] = None,
) -> None:
    """Print a containerlab file's wiring as a topology. What it leaves out or has to guess is told on stderr."""
    from hopsight.topology import containerlab

    described, notes = containerlab.import_containerlab(file, probers or [], switches or [], hosts or [])
    for note in notes:
        print(note, file=sys.stderr)
    print(f"# The wiring is from {file.name}. Addresses, MACs and mirrors are proposals: make them match the nodes.")
    print(yaml.safe_dump(described.model_dump(exclude_unset=True), sort_keys=False, default_flow_style=None), end="")


@app.command(rich_help_panel=PANEL)
def decode(
    file: Annotated[Path, typer.Argument(help="A pcap or pcapng, as `tcpdump -w FILE proto gre` writes.")],
    port: Annotated[
        int | None, typer.Option(min=1, max=65535, help="The closed port, instead of the configuration's.")
    ] = None,
    config_file: ConfigFile = None,
    topology: TopologyPath = None,
    as_json: AsJson = False,
) -> None:
    """Show the mirror copies in a capture, and the hop paths of the probes among them."""
    from hopsight.analyzer.decode import Decoder, hop_paths
    from hopsight.cli import display
    from hopsight.topology.load import load_fabric
    from hopsight.wire.pcap import read_pcap

    probing, path = probing_and_topology(config_file, topology)
    decoder = Decoder(port or probing.port, load_fabric(path) if path else None)
    decoded = [decoder.decode(number, packet) for number, packet in enumerate(read_pcap(file), 1)]
    copies = [copy for copy in decoded if copy]
    paths = hop_paths(copies)
    if as_json:
        for found in (*copies, *paths):
            display.show_json(found)
    else:
        display.show_capture(copies, paths, len(decoded) - len(copies))
