"""May I drain it? The paths that each rack would keep, given all that is already out. No I/O.

As in CorrOpt, a rack must keep a share of its paths to the top of the fabric. A part that is not seen to be out may be
in use, and one that is not seen to carry traffic is no path. See journal/drains.md.
"""

from collections.abc import Callable, Collection, Iterable
from functools import cached_property

import numpy as np

from hopsight.base.repairs import Work
from hopsight.repair.drain_schema import EVIDENCE_S, Absence, DrainReport, RackPaths
from hopsight.repair.labels import Labels
from hopsight.repair.members import MOST_LEGS, UNKNOWN, Members, cables_of
from hopsight.repair.parts import LATELY_S, Parts
from hopsight.repair.reliance import relied_on
from hopsight.repair.remains import Remains
from hopsight.repair.side_drains import SideDrain
from hopsight.repair.unprobed_drains import UnprobedDrain
from hopsight.repair.wiring import Place, by_its_host
from hopsight.status.wording import counted, listed, percent
from hopsight.topology.addresses import has_family
from hopsight.topology.domains import domains_of
from hopsight.topology.dual_stack import FAMILIES
from hopsight.topology.tiers import Tiers, tiers_of, tiers_over_servers

MOST_RACKS, MOST_NAMES = 20, 200
VERDICTS = "unsafe", "unknown", "safe"  # the worst first
UNSAFE, NOT_KNOWN = "Unsafe: {}.", "hopsight cannot say that it is safe: {}."
SAFE = "Safe, by the count of paths: "
MAY_BE_BACK = NOT_KNOWN.format("a part that was out of service may be back. Ask again")
NOT_IN_USE = "it is on no path that is in use"
MEMBERS_DOWN = "would keep too few paths without the bundles' members that {} has as down"
MEMBERS_UNSEEN = (
    "would keep enough paths only if enough members of the bundles are up, which no probe shows; "
    "link states that `gnmi` has brought or `repair.prometheus` has scraped since the question would"
)
IF_OFF = ". If {} is switched off, remove it from the topology, or set up `gnmi` to show that"
BUNDLES = " Each bundle without its members' link states is counted as a single cable."
BUNDLES_SEEN = " Enough members of the bundles are up, by {}."
BONDS = " The other leg of each bond is up and receives frames, by {}."


def check_drain(
    labels: Labels,
    parts: Parts,
    absent: dict[Place, str],
    asked: Collection[Place],
    least: float,
    since: float = -np.inf,
    members: Members = UNKNOWN,
    works: Collection[Work] = (),
) -> DrainReport:
    """Judges a drain. With `since`, by the monotonic clock, it relies only on what later probes have shown."""
    reserved = {Place(work.switch, work.peer) for work in works}
    given = absent, asked, least, since, members, reserved
    reports = (_Drain(labels, parts, tiers, *given).report() for tiers in tiers_of(labels.wiring))
    report, wiring = min(reports, key=lambda each: (VERDICTS.index(each.verdict), not each.racks)), labels.wiring
    unprobed = wiring.unprobed
    if report.verdict == "unsafe" or not (unprobed.ports or unprobed.are_links_lost or unprobed.has_side_links):
        return report
    out = [*map(wiring.place_at, np.flatnonzero(parts.still_out(since)).tolist())]
    beyond = UnprobedDrain(wiring, asked, [reserved, out, [*out, *absent]])
    sideways = SideDrain(parts, asked, [*out, *absent, *reserved], least, since)
    if danger := beyond.danger() or sideways.danger():
        return report.model_copy(update={"verdict": "unsafe", "answer": UNSAFE.format(danger)})
    if report.verdict == "safe" and (doubt := beyond.doubt() or sideways.doubt()):
        return report.model_copy(update={"verdict": "unknown", "answer": NOT_KNOWN.format(doubt)})
    if report.verdict == "safe" and (kept := sideways.kept()):
        answer = report.answer.replace(NOT_IN_USE, "")
        answer = answer.replace(SAFE, f"{SAFE}{kept}; ").replace("; .", ".")
        return report.model_copy(update={"answer": answer})
    return report


def settled(check: Callable[[float], DrainReport], asked_at: float, now: float) -> DrainReport | None:
    """The answer; or None, to wait, while only probes from before the question say `safe`. `check` takes `since`."""
    report, is_final = _so_far(check, asked_at)
    return report if is_final or now > asked_at + EVIDENCE_S else None


def at_last(check: Callable[[float], DrainReport], asked_at: float) -> DrainReport:
    """The report that `settled` would give, with no more time to wait."""
    return _so_far(check, asked_at)[0]


def _so_far(check: Callable[[float], DrainReport], asked_at: float) -> tuple[DrainReport, bool]:
    if (lately := check(-np.inf)).verdict != "safe" or asked_at == -np.inf:
        return lately, True
    if (report := check(asked_at)).verdict == "unsafe":
        report = lately.model_copy(update={"verdict": "unknown", "answer": MAY_BE_BACK})
    return report, report.verdict == "safe"


class _Drain:
    def __init__(
        self,
        labels: Labels,
        parts: Parts,
        tiers: Tiers,
        absent: dict[Place, str],
        asked: Collection[Place],
        least: float,
        since: float,
        members: Members,
        reserved: set[Place],
    ) -> None:
        self._labels, self._parts, self._asked, self._least, self._since = labels, parts, asked, least, since
        wiring = self._wiring = labels.wiring
        fabric = self._fabric = wiring.fabric
        self._cables, self._reserved = cables_of(wiring, members, since), reserved.difference(asked)
        self._members, self._source = members, next((each.source for each in members.values()), "")
        self._absent = {place: why for place, why in absent.items() if place not in asked}
        # Each of these lacks more than the one before. A part in maintenance may still be in use, as may a silent
        # server, so neither hides whom this drain touches.
        self._whole = Remains(wiring, tiers, np.ones_like(parts.is_out))
        after = self._without(before := self._may_be_in_use(tiers), asked)
        left = self._without(after & ~parts.is_out, (place for place, why in self._absent.items() if why != "faulty"))
        sound = self._without(left, self._absent)
        self._before, self._after, self._left, self._sound = (
            Remains(wiring, tiers, is_there) for is_there in (before, after, left, sound)
        )
        loses_uplinks = self._after.uplinks < self._before.uplinks
        seen = relied_on(parts, tiers, sound, self._absent, loses_uplinks, since)
        self._is_unseen, self._seen = sound & ~seen, Remains(wiring, tiers, seen)
        self._tiers, self._is_seen = tiers, seen
        self._carrying = Remains(wiring, tiers, sound & parts.carrying(since))
        self._is_spare = self._is_mute & self._is_among(place for place, it in members.items() if it.down_at > since)
        self._is_rack = wiring.is_edge & after[: len(fabric)] & ~self._is_spare
        is_touched = self._is_rack & (self._after.paths < self._before.paths)
        racks = np.flatnonzero(is_touched)
        self._racks = racks[np.argsort(self._sound.paths[racks] / self._whole.paths[racks], kind="stable")]
        stranded = wiring.host_of_nic[(is_touched & (self._left.paths == 0))[fabric.nic_switch]]
        self._hosts = np.union1d(np.flatnonzero(self._after.ports < self._before.ports), stranded)
        self._nics = np.flatnonzero(np.isin(wiring.host_of_nic, self._hosts))

    @cached_property
    def _is_mute(self) -> np.ndarray:
        """For each switch: whether it has no listed host and passes no probe. It is off, or it ignores probes and
        serves what the topology leaves out. If its neighbours have its links down it is *spare*, and needs none."""
        return np.asarray(self._wiring.is_dead_end & self._is_among(self._parts.stopped))

    def _is_among(self, places: Iterable[Place]) -> np.ndarray:
        """For each switch, whether it is one of those places as a whole."""
        return ~self._without(np.ones_like(self._parts.is_out), places)[: len(self._fabric)]

    def _without(self, is_there: np.ndarray, places: Iterable[Place]) -> np.ndarray:
        is_there = is_there.copy()
        is_there[[at for place in places for at in self._wiring.positions(place)]] = False
        return is_there

    def _may_be_in_use(self, tiers: Tiers) -> np.ndarray:
        """For each part, whether it may be in use. If a rack answers though all its ways seem to be out, any of them
        may be back."""
        parts, fabric = self._parts, self._fabric
        is_so = ~parts.still_out(self._since)
        paths = Remains(self._wiring, tiers, is_so).paths
        tors = fabric.nic_switch[~parts.is_quiet[parts.ports]]
        if len(tors := tors[paths[tors] + paths[fabric.partner[tors]] == 0]):
            is_so[: parts.ports.start] |= np.concatenate(self._whole.above(tors))
        return np.asarray(is_so)

    def report(self) -> DrainReport:
        hosts, names, picture = self._hosts, self._fabric.names, self._parts.picture
        cut_off, tors = hosts[self._left.ports[hosts] == 0], np.append(self._racks, self._fabric.nic_switch[self._nics])
        near = {names[switch] for switch in np.flatnonzero(self._whole.above(tors)[0]).tolist()}
        has_switch, has_link = self._sound.above(tors)
        is_relied_on = np.concatenate([has_switch, has_link, np.zeros(len(self._fabric.nic_host), bool)])
        is_relied_on[self._parts.ports][self._nics] = True
        unseen = self._parts_at(np.flatnonzero(is_relied_on & self._is_unseen)[:MOST_NAMES])
        verdict, answer = self._verdict(cut_off, unseen)
        has_bundles, around = bool((self._wiring.cables[has_link] > 1).any()), {None, *near, *self._host_names(hosts)}
        are_known = bool(np.equal(*self._cables)[has_link].all())
        of_bundles, of_bonds = BUNDLES_SEEN.format(self._source) if are_known else BUNDLES, BONDS.format(self._source)
        untested = {
            "whether the paths that are left can carry the load": True,
            f"a link that was shut in the last {LATELY_S:.0f} s": verdict == "safe" and self._since == -np.inf,
            "members of a bundle that are down": has_bundles and not are_known,
            "members of a bundle that went down since the last scrape": has_bundles and are_known,
            "the switches that are not probed: see `hopsight check`": bool(self._fabric.left_out),
            "the links that are not probed: see `hopsight check`": self._wiring.unprobed.has_links,
        }
        return DrainReport(
            stale=picture.stale,
            verdict=verdict,  # type: ignore[arg-type]
            answer=answer + (of_bundles * has_bundles + of_bonds * bool(self._legs_left)) * (verdict == "safe"),
            parts=[*map(str, self._asked)],
            least_paths=self._least,
            racks_affected=len(self._racks),
            racks=[self._rack(tor) for tor in self._racks[:MOST_RACKS].tolist()],
            cut_off=len(cut_off),
            cut_off_servers=self._host_names(cut_off),
            losing_a_port=len(hosts) - len(cut_off),
            labels=dict([*self._labels.among(hosts).items()][:MOST_RACKS]),
            already=[
                Absence.model_validate({"part": str(p), "why": why})
                for p, why in self._absent.items()
                if around.issuperset(by_its_host(p))
            ][:MOST_NAMES],
            unseen=[name for name in unseen if name in self._fabric.number] * (not picture.blind),
            unseen_links=[name for name in unseen if name not in self._fabric.number] * (not picture.blind),
            untested=[what for what, applies in untested.items() if applies],
        )

    def _verdict(self, cut_off: np.ndarray, unseen: list[str]) -> tuple[str, str]:
        """The drain's verdict, and its sentence. What is unsafe by the topology and the ledger alone is so without any
        view."""
        if danger := self._danger(cut_off):
            return "unsafe", UNSAFE.format(danger)
        if doubt := self._doubt(unseen):
            return "unknown", NOT_KNOWN.format(doubt)
        racks, hosts, seen, whole, kept = self._racks, self._hosts, self._seen, self._whole, []
        if len(racks):
            paths = seen.paths_over(self._cables[0])
            worst = racks[np.argmin(paths[racks] / whole.paths[racks])]
            who = f"each of {len(racks):,} racks" if len(racks) > 1 else self._fabric.names[worst]
            at_least = " at least" * bool(len(racks) > 1 or paths[worst] < self._sound.paths[worst])
            kept.append(f"{who} keeps{at_least} {paths[worst]:,.0f} of its {whole.paths[worst]:,.0f} paths")
        if len(hosts):
            share = percent((seen.ports[hosts] / whole.ports[hosts]).min())
            kept.append(f"{counted(len(hosts), 'server loses', 'servers lose')} a port, and each keeps {share} or more")
        return "safe", f"{SAFE}{'; '.join(kept) or NOT_IN_USE}. Load is not measured."

    def _danger(self, cut_off: np.ndarray) -> str | None:
        racks, hosts = self._short_of(self._sound)
        if len(cut_off):
            return f"it cuts off {counted(len(cut_off), 'server')}, such as {listed(self._host_names(cut_off[:3]))}"
        for switch in self._short_of_links(self._sound):
            kept = f"{self._sound.links[switch]} sound links of {self._whole.links[switch]}"
            return f"{self._fabric.names[switch]}, which has servers, would keep {kept}, under {percent(self._least)}"
        if len(racks):
            worst, others = self._rack(int(racks[0])), f", as would {counted(len(racks) - 1, 'other rack')}"
            short = f"{worst.rack} would keep {worst.paths:,} sound paths of {worst.of:,}, under {percent(self._least)}"
            return short + others * (len(racks) > 1)
        if len(hosts):
            return f"{counted(len(hosts), 'server')} would keep under {percent(self._least)} of their ports"
        if pair := self._sound.parted(self._before, self._racks, self._racks_with_paths()):
            return "{} and {} would have no sound path to each other".format(*self._parts_at(np.array(pair)))
        return self._clash()

    @cached_property
    def _as_reserved(self) -> tuple[Remains, Remains]:
        """The topology without the other maintenance; and without the asked parts too."""
        is_there = self._without(np.ones_like(self._parts.is_out), self._reserved)
        before, after = (Remains(self._wiring, self._tiers, self._without(is_there, it)) for it in ((), self._asked))
        return before, after

    def _detour_as_reserved(self) -> str | None:
        """Why a part that is out just now may not be drained: with the other maintenance, it would force a detour."""
        is_asked = ~self._without(np.ones_like(self._parts.is_out), self._asked)
        if not (self._reserved and (is_asked & self._parts.is_out).any()):
            return None
        (before, after), is_edge = self._as_reserved, self._wiring.is_edge
        racks, others = np.flatnonzero(is_edge & (after.paths < before.paths)), np.flatnonzero(is_edge)
        if pair := after.detoured(before, racks, others):
            return "beside the other maintenance, {} and {} would keep no shortest way".format(
                *self._parts_at(np.array(pair))
            )
        return None

    def _clash(self) -> str | None:
        """Why the drain clashes with the other maintenance, by the topology alone: a part that is out may soon be
        back."""
        if not self._reserved:
            return None
        (before, after), whole = self._as_reserved, self._whole
        for what, names, matters in (
            ("paths", self._fabric.names, self._wiring.is_edge),
            ("ports", self._wiring.hosts, True),
        ):
            of, had, kept = (getattr(each, what) for each in (whole, before, after))
            for at in np.flatnonzero(matters & (kept < had) & (had < of) & (kept < self._least * of)):
                return (
                    f"beside the other maintenance, {names[at]} would keep {kept[at]:,.0f} of its {of[at]:,.0f} {what}"
                )
        return None

    def _doubt(self, unseen: list[str]) -> str | None:
        picture = self._parts.picture
        if picture.blind:
            return picture.pause or "it is blind, or this api node has no fresh analysis"
        with_hosts = {*self._fabric.with_unprobed_hosts, *self._fabric.upper_switches}
        if own := [place.switch for place in self._asked if not place.peer and place.switch in with_hosts]:
            return f"{listed(own)} has hosts on its own ports, which are not counted here"
        is_leaf = self._wiring.lists_no_servers.copy()  # a prober may hang from one
        is_leaf[self._tiers.upper] = False
        for tiers in tiers_over_servers(self._wiring):  # a prober's switch may be a leaf, and not the way out
            has_none_below = ~np.isin(np.arange(len(is_leaf)), tiers.upper) & ~tiers.is_top
            is_leaf |= has_none_below & (self._fabric.level == 0) & ~self._wiring.has_hosts
        leaves = {self._fabric.names[switch] for switch in np.flatnonzero(self._wiring.is_dead_end | is_leaf).tolist()}
        if own := [place.switch for place in self._asked if not place.peer and place.switch in leaves]:
            return f"the topology does not list the servers or routers behind {listed(own)}, so it may cut them off"
        touched = {
            *self._host_names(self._hosts),
            *(p.switch for p in self._asked if p.peer not in self._fabric.number),
        }
        for host, tor in self._parts.moved.items():
            if touched & {host, tor}:
                return f"{host} is seen under {tor}, which is not where the topology has it"
        for leg in self._legs_left:
            if (known := self._members.get(leg)) and not known.most:
                return f"{leg}, the other leg of a bond, is down by {known.source}"
            if not (known and any(at >= self._since for at in known.up[0])):
                return f"no probe shows that the other leg of each bond is up, as of {by_its_host(leg).peer}"
        if lost := self._leaving_a_fabric():
            return "{} would have no port left in the fabric of {}, for which its others may not stand in".format(*lost)
        if family := self._leaving_a_family():
            return "{} would keep no port that is seen to work and has an IPv{} address".format(*family)
        if not self._parts.carrying(self._since).any():
            return "no link is seen to carry traffic, as just after a pause, or while analyzers await their upgrade"
        for switch in self._short_of_links(self._seen):
            return f"{self._fabric.names[switch]} has servers, and its other links are not known to work"
        spares = np.flatnonzero(self._is_spare & (self._after.paths < self._before.paths))
        if len(spares := spares[self._sound.paths[spares] < self._needed(spares)]):
            return f"{listed(self._parts_at(spares[:MOST_NAMES]))} may soon be back, and would keep too few paths"
        if any(map(len, self._short_of(self._seen))):
            general = f"it relies on parts that are not seen to be healthy and to carry traffic: {listed(unseen)}"
            if len(mute := self._racks[self._is_mute[self._racks]]):
                general += IF_OFF.format(listed(self._parts_at(mute[:MOST_NAMES])))
            return general + self._but_for_racks_out_of_sight()
        least, most = self._cables
        unseen_members = MEMBERS_UNSEEN + next((f". {it.lacks}" for it in self._members.values() if it.lacks), "")
        for cables, why in ((most, MEMBERS_DOWN.format(self._source)), (least, unseen_members)):
            paths = self._seen.paths_over(cables)[self._racks]
            if len(racks := self._racks[paths < self._needed(self._racks)]):
                return f"{listed(self._parts_at(racks[:MOST_NAMES]))} {why}"
        without_paths = np.flatnonzero(self._is_rack & (self._sound.paths == 0))
        if pair := self._after.parted(self._before, self._racks, without_paths):
            return "it may take the last way between {} and {}".format(*self._parts_at(np.array(pair)))
        # A rack with no seen path may be left with any one of its ways up, so each of them must do.
        is_end = (self._seen.paths > 0) | (self._sound.uplinks == 0)
        others = np.flatnonzero(self._sound.above(self._racks_with_paths(), is_end)[0] & is_end)
        if pair := self._seen.parted(self._before, self._racks, others):
            dark = np.flatnonzero(self._is_rack & ~is_end) if not self._is_rack[pair[1]] else np.array(pair[1:])
            return f"{self._fabric.names[pair[0]]} is not seen to keep a path to {listed(self._parts_at(dark))}"
        for remains in (self._sound, self._carrying):
            if pair := remains.detoured(self._before, self._racks, self._racks_with_paths()):
                both = " and ".join(self._parts_at(np.array(pair)))
                return f"{both} may be joined only by a longer way, which their traffic may not be routed over"
        return self._detour_as_reserved()

    @cached_property
    def _legs_left(self) -> list[Place]:
        """The legs that the drain leaves of the bonds that it touches; or both, if it leaves neither."""
        mates, is_left = self._fabric.bond_mate, self._after.nics
        nics = self._nics[mates[self._nics] != self._nics]
        return [*map(self._wiring.place_of_nic, nics[is_left[nics] | ~is_left[mates[nics]]][: MOST_LEGS + 1].tolist())]

    def _leaving_a_fabric(self) -> tuple[str, str] | None:
        """A host that the drain touches, and the first prober of a domain in which it keeps no port that is seen."""
        fabric, hosts, domains = self._fabric, self._wiring.host_of_nic[self._nics], domains_of(self._fabric)
        for domain in domains if len(domains) > 1 else ():
            is_own = domain.has_switch[fabric.nic_switch[self._nics]]
            for host in np.setdiff1d(hosts[is_own & self._is_taken], hosts[is_own & self._seen.nics[self._nics]]):
                return self._wiring.hosts[host], min(domain.probers)
        return None

    def _leaving_a_family(self) -> tuple[str, int] | None:
        """A host that the drain touches, and a family that it has only on the ports that the drain takes or that are
        not seen."""
        hosts, is_seen = self._wiring.host_of_nic[self._nics], self._seen.nics[self._nics]
        for family in FAMILIES:
            is_own = has_family(self._fabric, self._fabric.nic_address[self._nics], family)
            others = np.intersect1d(hosts[is_own & self._is_taken], hosts[is_seen])
            for host in np.setdiff1d(others, hosts[is_own & is_seen]).tolist():
                return self._wiring.hosts[host], family
        return None

    @cached_property
    def _is_taken(self) -> np.ndarray:
        """For each NIC of the hosts that the drain touches, whether it loses its way to the top."""
        is_left = self._after.nics & (self._left.paths > 0)[self._fabric.nic_switch]
        return np.asarray(self._before.nics & ~is_left)[self._nics]

    def _but_for_racks_out_of_sight(self) -> str:
        """What a person has to check, if only the links of such racks keep any rack from its share."""
        parts, is_there = self._parts, self._is_seen.copy()
        is_dark = self._is_rack & ~parts.is_in_sight
        is_there[parts.links] |= self._is_unseen[parts.links] & is_dark[self._wiring.lower]
        racks, hosts = self._short_of(self._seen)
        if len(hosts) or any(map(len, self._short_of(Remains(self._wiring, self._tiers, is_there)))):
            return ""
        who = listed(self._parts_at(racks[:MOST_NAMES]))
        return f". If the uplinks of {who} are up and sound, every rack keeps {percent(self._least)} of its paths"

    def _needed(self, racks: np.ndarray) -> np.ndarray:
        return np.asarray(np.maximum(self._least * self._whole.paths[racks], 1))

    def _racks_with_paths(self) -> np.ndarray:
        return np.flatnonzero(self._is_rack & (self._sound.paths > 0))

    def _short_of_links(self, remains: Remains) -> list[int]:
        """The switches above the racks that have hosts, as a prober's ToR may, and that the drain leaves too few."""
        uppers = np.flatnonzero(self._is_rack[: self._fabric.first_tor])
        return [
            switch
            for switch in uppers.tolist()
            if self._after.links[switch] < self._before.links[switch]
            and remains.links[switch] < self._least * self._whole.links[switch]
        ]

    def _short_of(self, remains: Remains) -> tuple[np.ndarray, np.ndarray]:
        """The racks and the hosts that the drain touches and that keep too little."""
        racks, hosts, whole = self._racks, self._hosts, self._whole
        return (
            racks[remains.paths[racks] < self._needed(racks)],
            hosts[remains.ports[hosts] < np.maximum(self._least * whole.ports[hosts], 1)],
        )

    def _rack(self, tor: int) -> RackPaths:
        paths, of, uplinks, of_uplinks = (
            int(getattr(each, name)[tor]) for name in ("paths", "uplinks") for each in (self._sound, self._whole)
        )
        return RackPaths(rack=self._fabric.names[tor], paths=paths, of=of, uplinks=uplinks, of_uplinks=of_uplinks)

    def _parts_at(self, positions: np.ndarray) -> list[str]:
        return [str(self._wiring.place_at(position)) for position in positions.tolist()]

    def _host_names(self, hosts: np.ndarray) -> list[str]:
        return [self._wiring.hosts[host] for host in hosts[:MOST_NAMES].tolist()]
