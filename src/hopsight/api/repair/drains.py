"""May I drain it? The paths that each rack would keep, given all that is already out. No I/O.

As in CorrOpt, a rack must keep a share of its paths to the top of the fabric. See journal/drains.md.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import cached_property
from itertools import chain

import numpy as np

from hopsight.api.coverage import Picture
from hopsight.api.repair.drain_schema import Absence, DrainReport, RackPaths
from hopsight.api.repair.happenings import HEALTHY_ON_LINKS, OUT_OF_SIGHT
from hopsight.api.repair.labels import Labels
from hopsight.api.repair.wiring import Place, Wiring
from hopsight.api.wording import counted, listed, percent
from hopsight.base.records import Reason

MOST_RACKS, MOST_NAMES = 20, 200
NOT_IN_USE = "it is on no path that is in use"
UNTESTED = [
    "whether the paths that are left can carry the load",
    "a link that was shut so lately that it has no notice yet",
    "members of a bundle that are down",
]


class Remains:
    """What is left of the fabric without some of its parts. A ToR's own absence costs it no path, only its hosts."""

    def __init__(self, wiring: Wiring, without: Iterable[Place], *also: list[int]) -> None:
        """`also` has the `Wiring.positions` of more parts."""
        self._wiring, fabric = wiring, wiring.fabric
        is_there = np.ones(len(fabric) + len(wiring.lower) + len(fabric.nic_host), bool)
        is_there[np.fromiter(chain(*map(wiring.positions, without), *also), int)] = False
        has_switch, self._has_link, self._has_nic = np.split(is_there, [len(fabric), len(fabric) + len(wiring.lower)])
        self.paths = (has_switch & (fabric.level == 0)).astype(float)  # from each switch to the top
        self._has_link &= has_switch[wiring.upper]
        for links in wiring.layers:
            over = self.paths[wiring.upper[links]] * wiring.cables[links] * self._has_link[links]
            self.paths += np.bincount(wiring.lower[links], over, len(fabric))
        self._has_switch, self._is_reached = has_switch, has_switch & (self.paths > 0)

    @cached_property
    def links(self) -> np.ndarray:
        """How many each switch has to other switches, above or below it."""
        ends = np.array([self._wiring.lower, self._wiring.upper])
        return np.bincount(ends[:, self._has_link & self._has_switch[ends[0]]].ravel(), minlength=len(self.paths))

    @cached_property
    def uplinks(self) -> np.ndarray:
        """How many each switch has that lead to the top."""
        wiring = self._wiring
        return np.bincount(wiring.lower, self._has_link & (self.paths[wiring.upper] > 0), len(self.paths))

    @cached_property
    def ports(self) -> np.ndarray:
        """How many each host has that lead to the top."""
        wiring = self._wiring
        return np.bincount(wiring.host_of_nic, self._has_nic & self._is_reached[wiring.fabric.nic_switch])

    @cached_property
    def tops(self) -> np.ndarray:
        """For each switch, a bit for each switch at the top that it reaches."""
        wiring, count = self._wiring, int(np.sum(self._wiring.fabric.level == 0))
        tops = np.packbits(np.eye(len(self.paths), -(-count // 64) * 64, dtype=bool), axis=1).view(np.uint64)
        tops[count:] = 0
        for links in (links[self._has_link[links]] for links in wiring.layers):
            np.bitwise_or.at(tops, wiring.lower[links], tops[wiring.upper[links]])
        return tops

    def parted(self, before: "Remains", racks: np.ndarray) -> tuple[int, int] | None:
        """One of those ToRs and another, which had a switch above them both, and which now have none."""
        first = self._wiring.fabric.first_tor
        others = first + np.flatnonzero(self.paths[first:])

        def distinct(tors: np.ndarray) -> np.ndarray:
            return tors[np.unique(np.hstack([self.tops[tors], before.tops[tors]]), axis=0, return_index=True)[1]]

        others = distinct(others)
        for rack in distinct(racks[self.paths[racks] > 0]).tolist():
            met, meets = ((each.tops[others] & each.tops[rack]).any(axis=1) for each in (before, self))
            if (met & ~meets).any():
                return rack, int(others[np.argmax(met & ~meets)])
        return None


class DrainCheck:
    def __init__(
        self, labels: Labels, picture: Picture, absent: dict[Place, str], asked: Collection[Place], least: float
    ) -> None:
        self._labels, self._picture, self._asked, self._least = labels, picture, asked, least
        wiring = self._wiring = labels.wiring
        fabric = self._fabric = wiring.fabric
        self._absent = {place: why for place, why in absent.items() if place not in asked}
        is_seen = np.isin(picture.reasons, [*HEALTHY_ON_LINKS, Reason.alert_open])
        is_seen[[fabric.number[n.switch] for n in picture.notices if n.kind == "decap_limited"]] = False
        self._is_unseen = ~is_seen & (np.arange(len(fabric)) < fabric.first_tor) | np.isin(
            picture.reasons, OUT_OF_SIGHT
        )
        self._is_unmeasured = (np.arange(len(fabric)) >= fabric.first_tor) & (picture.floors()[1] >= 1)  # its ports
        unseen = [*map(Place, self._names(np.flatnonzero(self._is_unseen | self._is_unmeasured)))]
        out = defaultdict[str, list[int]](list)
        for place, why in self._absent.items():
            out[why] += wiring.positions(place)
        self._whole = Remains(wiring, [])
        self._before = Remains(wiring, [], out["shut"], out["down"])
        self._left = Remains(wiring, asked, out["shut"], out["down"], out["maintenance"])
        self._sound = Remains(wiring, asked, *out.values())
        self._seen = Remains(wiring, [*asked, *unseen], *out.values())
        # A part in maintenance may still be in use, so it does not hide whom this drain touches.
        self._after = after = Remains(wiring, asked, out["shut"], out["down"])
        is_touched, self._loses_uplink = after.paths < self._before.paths, after.uplinks < self._before.uplinks
        is_touched[: fabric.first_tor] = is_touched[[fabric.number[p.switch] for p in asked if not p.peer]] = False
        racks = np.flatnonzero(is_touched)
        self._racks = racks[np.argsort(self._sound.paths[racks] / self._whole.paths[racks], kind="stable")]
        is_stranded = (is_touched & (self._left.paths == 0))[fabric.nic_switch]
        self._hosts = np.union1d(np.flatnonzero(after.ports < self._before.ports), wiring.host_of_nic[is_stranded])
        self._nics = np.flatnonzero(np.isin(wiring.host_of_nic, self._hosts))

    def report(self) -> DrainReport:
        hosts, names = self._hosts, self._fabric.names
        cut_off, is_above = hosts[self._left.ports[hosts] == 0], self._wiring.above(self._racks)
        is_unseen, tors = is_above & self._is_unseen, self._fabric.nic_switch[self._nics]
        is_above[tors], is_unseen[tors] = True, (self._is_unseen | self._is_unmeasured)[tors]
        near = {names[switch] for switch in np.flatnonzero(is_above).tolist()} | {None, *self._host_names(hosts)}
        out = {*self._absent, *self._asked}
        unseen = [name for name in self._names(np.flatnonzero(is_unseen)) if Place(name) not in out]
        verdict, answer = self._verdict(cut_off, unseen)
        return DrainReport(
            stale=self._picture.stale,
            verdict=verdict,  # type: ignore[arg-type]
            answer=answer,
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
                if near.issuperset(p)
            ][:MOST_NAMES],
            unseen=unseen[:MOST_NAMES] * (not self._picture.blind),
            untested=UNTESTED
            + ["the switches that are not probed: see `hopsight check`"] * bool(self._fabric.left_out),
        )

    def _verdict(self, cut_off: np.ndarray, unseen: list[str]) -> tuple[str, str]:
        """What is unsafe by the topology and the ledger alone is so without any view."""
        if danger := self._danger(cut_off):
            return "unsafe", f"Unsafe: {danger}."
        if doubt := self._doubt(unseen):
            return "unknown", f"hopsight cannot say that it is safe: {doubt}."
        racks, hosts, kept = self._racks, self._hosts, []
        if len(racks):
            worst = self._rack(int(racks[0]))
            who = f"each of {len(racks):,} racks keeps at least" if len(racks) > 1 else f"{worst.rack} keeps"
            kept.append(f"{who} {worst.paths:,} of its {worst.of:,} paths")
        if len(hosts):
            share = percent((self._sound.ports[hosts] / self._whole.ports[hosts]).min())
            kept.append(f"{counted(len(hosts), 'server loses', 'servers lose')} a port, and each keeps {share} or more")
        return (
            "safe",
            f"Safe, by the count of paths: {'; '.join(kept) or NOT_IN_USE}. Load is not measured.",
        )

    def _danger(self, cut_off: np.ndarray) -> str | None:
        racks, hosts = self._short_of(self._sound)
        if len(cut_off):
            return f"it cuts off {counted(len(cut_off), 'server')}, such as {listed(self._host_names(cut_off[:3]))}"
        if len(racks):
            worst, others = self._rack(int(racks[0])), f", as would {counted(len(racks) - 1, 'other rack')}"
            short = f"{worst.rack} would keep {worst.paths:,} sound paths of {worst.of:,}, under {percent(self._least)}"
            return short + others * (len(racks) > 1)
        if len(hosts):
            return f"{counted(len(hosts), 'server')} would keep under {percent(self._least)} of their ports"
        for switch in self._short_of_links(self._sound):
            kept = f"{self._sound.links[switch]} sound links of {self._whole.links[switch]}"
            return f"{self._fabric.names[switch]}, which has servers, would keep {kept}, under {percent(self._least)}"
        if pair := len(self._racks) and self._sound.parted(self._before, self._racks):
            return "{} and {} would have no sound path to each other".format(*self._names(np.array(pair)))
        return None

    def _doubt(self, unseen: list[str]) -> str | None:
        racks = self._racks
        if self._picture.blind:
            return self._picture.pause or "it is blind, or this api node has no fresh analysis"
        with_hosts = {*self._fabric.with_unprobed_hosts, *self._fabric.upper_switches}
        if own := [place.switch for place in self._asked if not place.peer and place.switch in with_hosts]:
            return f"{listed(own)} has hosts on its own ports, which are not counted here"
        if len(bonded := self._nics[self._fabric.bond_mate[self._nics] != self._nics]):
            return f"no probe shows that the other leg of each bond is up, as of {self._fabric.nic_host[bonded[0]]}"
        for switch in self._short_of_links(self._seen):
            return f"{self._fabric.names[switch]} has servers, and its other links are not known to work"
        is_dark = (self._is_unseen & self._loses_uplink)[racks]
        if is_dark.any():
            return f"{listed(self._names(racks[is_dark]))} is unobserved, so its other uplinks are not known to work"
        if any(map(len, self._short_of(self._seen))) or (
            unseen and len(racks) and self._seen.parted(self._sound, racks)
        ):
            return f"it relies on switches that are not shown to be healthy: {listed(unseen)}"
        return None

    def _short_of_links(self, remains: Remains) -> list[int]:
        """The switches above the racks that have hosts, as a prober's ToR may, and that the drain leaves too few."""
        names = (name for name in dict.fromkeys(self._fabric.upper_switches) if Place(name) not in self._asked)
        return [
            switch
            for switch in map(self._fabric.number.__getitem__, names)
            if self._after.links[switch] < self._before.links[switch]
            and remains.links[switch] < self._least * self._whole.links[switch]
        ]

    def _short_of(self, remains: Remains) -> tuple[np.ndarray, np.ndarray]:
        """Of the racks and the hosts that the drain touches, those that keep too little."""
        racks, hosts, whole = self._racks, self._hosts, self._whole
        return racks[remains.paths[racks] < self._least * whole.paths[racks]], hosts[
            remains.ports[hosts] < self._least * whole.ports[hosts]
        ]

    def _rack(self, tor: int) -> RackPaths:
        paths, of, uplinks, of_uplinks = (
            int(getattr(each, name)[tor]) for name in ("paths", "uplinks") for each in (self._sound, self._whole)
        )
        return RackPaths(rack=self._fabric.names[tor], paths=paths, of=of, uplinks=uplinks, of_uplinks=of_uplinks)

    def _names(self, switches: np.ndarray) -> list[str]:
        return [self._fabric.names[switch] for switch in switches.tolist()]

    def _host_names(self, hosts: np.ndarray) -> list[str]:
        return [self._wiring.hosts[host] for host in hosts[:MOST_NAMES].tolist()]
