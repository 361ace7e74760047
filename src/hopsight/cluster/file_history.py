"""Whether an operator has asked for a topology by changing a machine's file. It has no I/O and no clock.

A file that merely differs from the cluster's topology asks for nothing. It must have been seen to change, and since the
last topology was applied. journal/held-topology.md has the reasons.
"""

from collections.abc import Iterable

from pydantic import BaseModel

from hopsight.base.controls import Applied
from hopsight.topology.reload import Contents


class FileHistory(BaseModel, frozen=True):
    """What one node has seen of its file. It keeps this on its own disk, so an old disk brings the matching one."""

    number: int  # these four are of the ledger's record
    fingerprint: int
    at: float
    repeats: int = 0
    settled: Contents  # the file as it was when this node learnt of that record
    since: tuple[Contents, ...] = ()  # what it has held since then, the present last
    is_asking: bool = False  # for the present one to be applied
    awaited: tuple[str, ...] = ()  # nodes that must be heard to have it. Their failure is no consent

    @classmethod
    def begun(cls, record: Applied, file: Contents) -> "FileHistory":
        return cls(
            number=record.number, fingerprint=record.fingerprint, at=record.at, repeats=record.repeats, settled=file
        )

    @classmethod
    def first(cls, record: Applied, file: Contents, all_nodes: Iterable[str]) -> "FileHistory":
        """The history of a node that remembers nothing. If the files once held the cluster's topology, and now all hold
        one that it has never had, then they were changed."""
        if not record.from_files or file.fingerprint in (record.fingerprint, *record.supersedes):
            return cls.begun(record, file)
        return cls.begun(record, Contents(record.fingerprint, ""))._with_file(record, file).awaiting(all_nodes)

    @property
    def file(self) -> Contents:
        return self.since[-1] if self.since else self.settled

    def is_of(self, record: Applied) -> bool:
        is_same = (self.number, self.fingerprint, self.at) == (record.number, record.fingerprint, record.at)
        return is_same and self.repeats >= record.repeats

    def after(self, record: Applied, file: Contents) -> "FileHistory":
        """The history after one more look at the ledger's record and at the file. The file must have been looked at
        after the record was read. If both have changed, their order is unknown, and the record stands: unless it is
        just what this file held before."""
        if self.is_of(record):
            return self._with_file(record, file)
        if record.is_before(self.number, self.at) and file.fingerprint == self.fingerprint:
            # A restore took back what this file asked for, and nobody has withdrawn that.
            return self.begun(record, Contents(record.fingerprint, ""))._with_file(record, file)
        granted = (each for each in self.since if each.fingerprint == record.fingerprint)
        is_next = record.from_files and record.number == self.number + 1
        return self.begun(record, next(granted, file) if is_next else file)._with_file(record, file)

    def _with_file(self, record: Applied, file: Contents) -> "FileHistory":
        if file.is_same(self.file):
            return self
        is_replaced = not record.from_files and file.fingerprint in record.supersedes  # a copy that came late
        is_asking = file.fingerprint != record.fingerprint and not is_replaced and not file.is_same(self.settled)
        return self.model_copy(update={"since": (*self.since[-1:], file), "is_asking": is_asking, "awaited": ()})

    def awaiting(self, nodes: Iterable[str]) -> "FileHistory":
        return self.model_copy(update={"awaited": tuple(nodes)})

    def agrees_to(self, record: Applied) -> int:
        """The topology to which this machine would let the files take the cluster. After `topology apply` nobody need
        keep the files up to date, so then one that has not changed says nothing."""
        counts = self.is_of(record) and (record.from_files or self.since)
        return self.file.fingerprint if counts else record.fingerprint
