"""While the fleet takes in a change of topology, the cells' views are of several versions. This puts them into one."""

import functools
from collections.abc import Callable

from hopsight.base.controls import Applied
from hopsight.base.records import Coverage, Publication
from hopsight.cluster.translation import view_in
from hopsight.topology.cells import Cells
from hopsight.topology.fabric import Fabric
from hopsight.topology.steps import divided

CACHED = 4  # chosen: fresh views are of two versions, or at most three


class MixedViews:
    def __init__(self, read: Callable[[int], Fabric | None], read_applied: Callable[[], Applied | None]) -> None:
        """`read` and `read_applied` may raise LedgerUnavailable."""
        self._read, self._read_applied = read, read_applied
        self._shown: Fabric | None = None
        self._fabric, self._cells = functools.lru_cache(CACHED)(self._find), functools.lru_cache(CACHED)(self._divide)

    def in_one(self, found: Publication, shown: Fabric) -> tuple[Publication, Fabric]:
        """The views in one topology, and that topology: the newest view's, if `shown` leads to it by small steps."""
        views = ({0: found.view} if found.view else {}) | dict(found.others)
        if all(view.topology in (0, shown.fingerprint) for view in views.values()):
            return found, shown
        if not (applied := self._read_applied()):
            return found, shown
        self._shown, base = shown, applied.base_of(shown.fingerprint)
        related = {cell: view for cell, view in views.items() if applied.base_of(view.topology) == base}
        related = {cell: view for cell, view in related.items() if self._has(view.topology)}
        newest = max(views, key=lambda cell: views[cell].after_revision)
        topology = views[newest].topology if newest in related else shown.fingerprint
        for cell, view in related.items():
            if view.topology != topology:
                names = [self._names(each, view, cell) for each in (view.topology, topology)]
                views[cell] = view_in(view, names[0], names[1], topology)
        return found._replace(view=views.pop(0, None), others=views), self._fabric(topology)

    def _has(self, fingerprint: int) -> bool:
        try:
            return self._fabric(fingerprint) is not None
        except KeyError:
            return False

    def _find(self, fingerprint: int) -> Fabric:
        """Raises KeyError, which is not cached."""
        shown = self._shown
        if fabric := shown if shown and shown.fingerprint == fingerprint else self._read(fingerprint):
            return fabric
        raise KeyError(fingerprint)

    def _divide(self, fingerprint: int, cell_size: int) -> Cells:
        return divided(self._fabric(fingerprint), cell_size).cells

    def _names(self, fingerprint: int, view: Coverage, cell: int) -> list[str]:
        names = self._fabric(fingerprint).names
        if not view.cell_size:
            return names
        return [names[switch] for switch in self._cells(fingerprint, view.cell_size).switches(cell).tolist()]
