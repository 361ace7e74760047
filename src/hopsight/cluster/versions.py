"""The versions of the topology that a running node holds. Each has numbers of its own, and messages say which they use.

All of them descend from one *base* by small steps (`topology/steps.py`). rollout.py says which to hold, and when the
probers change. journal/live-topology.md has the reasons.
"""

from collections.abc import Callable
from typing import Any

from hopsight.cluster.translation import translated
from hopsight.plan.site import Site
from hopsight.topology.folding import Folding, differs_only_in_hosts
from hopsight.topology.renumbering import Renumbering
from hopsight.topology.steps import keeping_order


class Version:
    def __init__(self, site: Site, base: int) -> None:
        self.site, self.fingerprint = site, site.fabric.fingerprint
        self.tag = 0 if self.fingerprint == base else self.fingerprint  # as messages name it
        self.prepared: Any = None  # what the role has worked out ahead of need
        self._foldings: dict[int, Folding] = {}

    def folding(self, cell: int) -> Folding:
        if cell not in self._foldings:
            self._foldings[cell] = Folding.of(self.site.fabric, self.site.graph, self.site.cells, cell)
        return self._foldings[cell]

    def foldings(self) -> list[Folding]:
        """Each cell's folding, as from `foldings_of`."""
        return [self.folding(cell) for cell in range(len(self.site.cells)) if len(self.site.cells) > 1]

    def reuse(self, old: "Version") -> None:
        """Takes over as much of that version's foldings as the change has left alone."""
        foldings, fabric = old._foldings.copy(), self.site.fabric  # the node's own thread may be adding one
        if foldings and differs_only_in_hosts(old.site.fabric, fabric):
            self._foldings = {cell: it.with_hosts_of(fabric, self.site.graph) for cell, it in foldings.items()}


class Versions:
    def __init__(self, site: Site, base: int = 0) -> None:
        self.base = base or site.fabric.fingerprint
        self.current = Version(site, self.base)  # a prober plans by it. For any other node it is the first prober's
        self.agreed = self.current  # for a prober: the one that it is to change to
        self.held = {self.current.fingerprint: self.current}
        self.is_settled = True  # whether a switch that every held version lacks has surely been removed
        self.is_ahead = False  # for a prober that has just started: other nodes are still fetching its version
        self.prepare: Callable[[Version], object] = lambda version: None  # a role's slow work. Any thread may call it
        self._renumberings: dict[tuple[int, int, int | None], Renumbering] = {}

    def build(self, site: Site) -> Version:
        """Builds and prepares a version. That takes long, so call it from another thread than the node's."""
        version = Version(site, self.base)
        version.reuse(self.current)
        version.prepared = self.prepare(version)
        return version

    def tagged(self, tag: int) -> Version | None:
        return self.held.get(tag or self.base)

    def drop(self, fingerprint: int) -> None:
        self.held.pop(fingerprint).prepared = None  # which refers back to it, and would wait for the collector
        for key in [key for key in list(self._renumberings) if fingerprint in key[:2]]:
            del self._renumberings[key]

    def between(self, source: Version, target: Version, cell: int | None = None) -> Renumbering:
        """The renumbering between two versions, of the fleet or of one cell's small fabric."""
        cell = cell if len(source.site.cells) > 1 else None
        if found := self._renumberings.get(key := (source.fingerprint, target.fingerprint, cell)):
            return found
        if cell is None and (back := self._renumberings.get((target.fingerprint, source.fingerprint, None))):
            found = back.reversed()
        elif cell is None:
            old, new = ((site.fabric, site.graph, site.cells) for site in (source.site, target.site))
            found = keeping_order(Renumbering.of_fleets(old, new))
        else:
            found = self.between(source, target).in_cell(source.folding(cell), target.folding(cell))
        self._renumberings[key] = found
        return found

    def prepare_between(self, one: Version, other: Version, cell: int | None = None) -> None:
        """Works out the tables for both ways ahead of need."""
        for source, target, part in ((*ends, part) for ends in ((one, other), (other, one)) for part in (None, cell)):
            change = self.between(source, target, part)
            _ = change.keeps_all, change.keeps_links, change.lacking_links

    def translate(self, message: Any, source: Version, target: Version, cell: int | None = None) -> Any:
        """A message of one version of the topology, in another's numbers. `cell` is needed for a message that has any
        of a cell's own numbers."""
        if source.fingerprint == target.fingerprint:
            return message
        changes = self.between(source, target), self.between(source, target, cell)
        return translated(message, *changes, source.site.classes)
