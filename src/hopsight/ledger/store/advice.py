"""Why the stores have no quorum, and which command a person should run. For the guards' logs and for the page."""

from collections.abc import Collection
from functools import partial

from hopsight.base.config import Config
from hopsight.ledger.store import rules, sickness
from hopsight.ledger.store.reports import ask
from hopsight.ledger.store.rules import Reports
from hopsight.ledger.store.wal import LOG_BYTES
from hopsight.security import tls
from hopsight.security.expiry import RENEW

RESTORE = "restore a backup with `hopsight restore-ledger STORE FILE`"

Refusals = dict[str, str]  # by store: why TLS with it fails


def ask_for_advice(config: Config) -> str | None:
    """Asks the guards what to do about a lost quorum. None if the trouble may as well be this client's own."""
    reports, refusals, hung = _ask_all(config)
    are_up = [report.is_up for report in rules.heard(reports).values()]
    has_no_quorum = are_up and sum(are_up) < rules.majority(reports)
    return what_to_do(reports, config, refusals, hung) if has_no_quorum else _about_tls(refusals)


def ask_about_tls(config: Config) -> str | None:
    """Whether new connections to the stores would work."""
    return _about_tls(_ask_all(config)[1])


def ask_about_disks(config: Config) -> list[str]:
    reports, _, hung = _ask_all(config)
    return sickness.disk_troubles(reports, config.archive.min_free_mb, hung)


def ask_about_certificates(config: Config) -> dict[str, float]:
    """When those of each running store end."""
    reports = rules.heard(_ask_all(config)[0])
    return {name: report.certificate_ends_at for name, report in reports.items() if report.certificate_ends_at}


def _ask_all(config: Config) -> tuple[Reports, Refusals, list[str]]:
    """The last are the stores whose disks hang."""
    context, refusals, hung = tls.calling(config.security.tls), Refusals(), list[str]()
    reports = {
        name: ask(store.guard.reach, context, partial(refusals.__setitem__, name), partial(hung.append, name))
        for name, store in config.stores.items()
    }
    return reports, refusals, hung


def _about_tls(refusals: Refusals) -> str | None:
    stores = "; ".join(f"{name} is running, but {why}" for name, why in refusals.items())
    return f"{stores}; check the machines' clocks, or {RENEW} the nodes" if refusals else None


def what_to_do(reports: Reports, config: Config, refusals: Refusals | None = None, hung: Collection[str] = ()) -> str:
    """Advice for the operator while there is no quorum. A store with which TLS fails passes for a lost one, and a disk
    on which etcd fails for lack of room for a damaged one. The cures for those would lose writes."""
    if refusals:
        return f"no quorum: {_about_tls(refusals)}"
    needed_mb = max(config.archive.min_free_mb, LOG_BYTES >> 20)
    short = [name for name, report in rules.heard(reports).items() if report.free_mb < needed_mb]
    if not short:
        return why_waiting(reports, hung)
    room = f"less than {needed_mb} MB of disk is free on {', '.join(short)}"
    return (
        f"{why_waiting(reports, hung)}; also, {room}"
        if rules.unheard(reports)
        else f"no quorum: {room}; first make room"
    )


def why_waiting(reports: Reports, hung: Collection[str] = ()) -> str:
    stores, disks = rules.heard(reports), rules.copies(reports)
    if silent := rules.unheard(reports):
        cure = "get its disk to answer" if {*silent} <= {*hung} else "start it"
        return (
            f"no quorum: waiting for {', '.join(silent)}, which may hold the newest writes; "
            f"{cure}, or if its disk is lost for good, run {_give_up(silent)} on another store's machine"
        )
    if len(stores) < rules.majority(reports):
        absent = ", ".join(name for name in reports if name not in stores)
        return f"no quorum: a write needs a majority of the disks; run `hopsight store NAME` for one of {absent}"
    if any(report.state != "waiting" for report in stores.values()) or rules.next_round(reports):
        return "no quorum: waiting for the stores to elect a leader"
    if damaged := rules.being_rescued(reports):
        return f"no quorum: the other stores are copying the newest writes from {', '.join(damaged)}, whose disk is bad"
    if not any(disk.log_end or disk.damage for disk in disks.values()):
        return f"no quorum: every disk is empty; on the very first start, run `hopsight found-ledger`, or {RESTORE}"
    if made_for := next((disk.made_for for disk in disks.values() if disk.made_for), None):
        return f"no quorum: the ledger is of stores at {', '.join(made_for)}; configure those again, or {RESTORE}"
    troubles = [f"{name} has no copy of the ledger" for name in stores if name not in disks and not stores[name].damage]
    troubles += [f"{name}: {disk.damage}" for name, disk in stores.items() if disk.damage]
    troubles += [f"{name} has the newest writes" for name in rules.newer_but_damaged(reports)]
    troubles += [f"{name} differs from {other}" for name, disk in disks.items() for other in disk.differs_from]
    sound, gone = [name for name, disk in disks.items() if not disk.damage and disk.log_end], rules.given_up(reports)
    if not sound:
        return f"no quorum: {'; '.join(troubles)}; {RESTORE}"
    sound.sort(key=lambda name: disks[name].has_bad_record)  # the store that is kept is copied to the others
    keep = sound[:1] if any(disk.differs_from for disk in disks.values()) else sound
    lost = [name for name in reports if name not in keep and name not in gone]
    return (
        f"no quorum: {'; '.join(troubles)}; to go on from {', '.join(keep)}, perhaps without the last writes, "
        f"run {_give_up(lost)} on its machine, or {RESTORE}"
    )


def _give_up(names: list[str]) -> str:
    return " and ".join(f"`hopsight give-up-store {name}`" for name in names)
