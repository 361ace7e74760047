"""A node that has seen its topology file change applies it, if the other machines have that file too."""

import math
import time
from collections.abc import Callable
from contextlib import suppress

import structlog

from hopsight.base.config import Config
from hopsight.base.controls import Applied, Signed
from hopsight.cluster import topology_cache
from hopsight.cluster.file_history import FileHistory
from hopsight.cluster.messages import ANALYZER, PROBER
from hopsight.cluster.transport import configured_transports
from hopsight.ledger import applied, topologies
from hopsight.ledger.client import Ledger
from hopsight.topology.reload import Contents
from hopsight.topology.steps import is_small_step

AGREED_S = 3.0  # chosen: after its start or a pause, ample time for a node to hear one that has another file
PROBERS_LEAD_S = 2.0  # chosen: so that a large fleet's other nodes need not all do the same work
LONGEST_STEP_S = 1.0  # chosen: any more between two looks was a pause, in which it heard nobody

log = structlog.get_logger()


class ChangedFile:
    def __init__(self, config: Config, ledger: Ledger, role: str, name: str) -> None:
        self._config, self._ledger, self._name, self._settings = config, ledger, name, _read_settings(config)
        self._label, self._needed_s = f"{role}/{name}", AGREED_S + PROBERS_LEAD_S * (role != PROBER)
        self._place = config.state_dir / name / f"{role}-topology-file.json"
        self._history: FileHistory | None = None
        with suppress(OSError, ValueError):  # then it has seen no change
            self._history = FileHistory.model_validate_json(self._place.read_bytes())
        self._agreed_s = 0.0
        self._all_nodes = [label for label in configured_transports(config) if label.startswith((PROBER, ANALYZER))]
        self._looked_at = math.inf
        self.filed = 0  # as `FileHistory.agrees_to`

    def look(self, record: Applied, file: Contents, files: Callable[[], dict[str, int]], now: float) -> None:
        """Applies a changed topology file once the other machines have it too. Call it often. It may take seconds.
        `files` is as in `Transport`. Raises LedgerUnavailable or BadInput."""
        history = (
            self._history.after(record, file) if self._history else FileHistory.first(record, file, self._all_nodes)
        )
        if self._looked_at == math.inf and history.is_asking:  # at a start, those that would object may not be up yet
            history = history.awaiting(self._all_nodes)
        step_s, self._looked_at = min(max(now - self._looked_at, 0), LONGEST_STEP_S), now
        if history != self._history:
            has_changed = self._history and not file.is_same(self._history.file)
            if has_changed and not history.is_asking and file.fingerprint != record.fingerprint:
                log.warning("the changed topology file may be stale, and is not applied: use `hopsight topology apply`")
            self._keep(history)
            self._agreed_s = step_s = 0.0
        self.filed = history.agrees_to(record)
        awaited = self._lacking(files(), history, record) if history.is_asking else None
        self._agreed_s = self._agreed_s + step_s if awaited == [] else 0.0
        if awaited and tuple(awaited) != history.awaited:
            log.info("keeping the old topology until more nodes have the new file", waiting_for=awaited)
            self._keep(history.awaiting(awaited))
        elif self._agreed_s >= self._needed_s:
            self._apply(record, file.fingerprint)

    def _lacking(self, heard: dict[str, int], history: FileHistory, record: Applied) -> list[str] | None:
        filed = history.file.fingerprint
        files = dict.fromkeys(history.awaited, record.fingerprint) | heard | {self._label: filed}
        return lacking(files, filed, len(self._config.analyzers))

    def _keep(self, history: FileHistory) -> None:
        self._history = history
        try:
            self._place.unlink(missing_ok=True)  # on a full disk, no history is better than an outdated one
            self._place.parent.mkdir(parents=True, exist_ok=True)
            self._place.write_text(history.model_dump_json())
        except OSError as error:
            log.warning("a change of the topology file will go unseen if this node is down", reason=str(error))

    def _apply(self, record: Applied, fingerprint: int) -> None:
        """Applies the file, unless somebody has applied another since. Together with a changed configuration, it
        restarts the nodes."""
        config, ledger = self._config, self._ledger
        new, old = topology_cache.load(config), topologies.from_ledger(ledger.etcd, record.fingerprint)
        is_small = bool(old and is_small_step(old, new, config.probing.cell_size))
        after = record.fingerprint * (is_small and _read_settings(config) == self._settings)
        signed = Signed(by=self._name, note="the machines' files were changed since the one before", at=time.time())
        since = ledger.revision_at(ledger.revision())
        if new.fingerprint == fingerprint and ledger.read_applied() == record:
            log.info("applying the changed topology file", fingerprint=fingerprint)
            applied.apply(ledger.etcd, new, signed, [], since, after, from_files=True)


def lacking(files: dict[str, int], filed: int, all_analyzers: int) -> list[str] | None:
    """The running nodes that keep a file from being applied: any prober that lacks it, and the analyzers that do if
    they are over half. None while under half of all analyzers run, or a node has yet to say what it has."""
    analyzers = [label for label in files if label.startswith(ANALYZER)]
    if 2 * len(analyzers) < all_analyzers or not all(files.values()):
        return None
    behind = [label for label in analyzers if files[label] != filed]
    probers = [label for label in files if label.startswith(PROBER) and files[label] != filed]
    return sorted(probers + behind * (2 * len(behind) > len(analyzers)))


def _read_settings(config: Config) -> bytes | None:
    with suppress(OSError):
        return config.path.read_bytes()
    return None
