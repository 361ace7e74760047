"""The one check before a notice. A finding is told only while all of these hold:

1. Its source has just measured it. That nothing speaks against a cause is no finding.
2. No rival, which would give the same measurements, has lately been seen at its switch.
3. It has lasted as long as its kind asks.

Once told, it stays through a gap in its findings, so that chance does not make it flap. Only evidence against it ends
it sooner.
"""

import math
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import IntEnum
from functools import cache, partial
from operator import attrgetter
from typing import NamedTuple, Protocol

import numpy as np

from hopsight.base.records import Coverage, Notice
from hopsight.localizer.tuning import ACTIVE_S, RECENT_S, SILENT_S, WINDOW_S
from hopsight.plan.site import Site
from hopsight.topology.addresses import address_text
from hopsight.topology.graph import NONE

RELEARN_S = WINDOW_S + SILENT_S  # derived: a localizer that has just started finds any lasting loss again by then
STEADY_S = 14.0  # chosen: the gap for trouble whose end would show at once, by a reply or a loopback that passes
SAME_TROUBLE_S = 60.0  # chosen: what is found again so soon after a takeover keeps the time at which it began


class Finding(NamedTuple):
    kind: str
    node: int
    text: str
    peer: int = NONE  # as in `Graph.peer`
    nics: tuple[int, ...] = ()  # if it is about single hosts
    since: float = math.inf  # if its source knows that it began before it was first reported
    told_as: str = ""  # a kind that claims less, if another cause would give the same measurements


class Source(Protocol):
    def find(self, now: float) -> Iterator[Finding]: ...

    def refutes(self, finding: Finding, now: float) -> bool:
        """Whether a finding that is no longer reported is shown to be over, or to have another cause."""
        ...


class Rival(IntEnum):
    """What can make one switch look as if it had another kind of trouble."""

    heavy_loss = 0  # it is known to drop most probes
    no_copies = 1
    lossy_mirror = 2  # it loses most of its copies
    out_of_reach = 3  # of loopbacks
    no_decap = 4  # it ends no IP-in-IP
    new_loss_above = 5  # a switch above began to lose much. Replies that it took, and lack a copy, seem lost at hosts
    routed_round = 6  # routing went round it. Probes whose first copies are missing then seem to die there
    missing_copies = 7  # most, to a policer or to loss. Routed probes may then die on its links unseen
    only_slow_hosts = 8  # no loopback gets to it, and its hosts answer late. Then nothing shows if its copies are lost
    proved_loss = 9  # at any rate. What a ToR loses may seem lost at the hosts of its partner, which are its own too
    only_late_replies = 10  # no loopback has lately passed it, and what its stalled hosts drop may seem lost in it


class Rule(NamedTuple):
    lasts_s: float = 0.0
    gap_s: float = ACTIVE_S
    rivals: tuple[tuple[Rival, float], ...] = ()  # each with the seconds for which it must have been gone
    is_inherited: bool = False  # by a new localizer, until it has had time to find it again


SILENCE_RIVALS = (Rival.heavy_loss, SILENT_S), (Rival.no_copies, SILENT_S)
RULES = {  # the most urgent first
    "blind": Rule(gap_s=0),
    "prober_loss": Rule(),
    "ambiguous_loss": Rule(lasts_s=SILENT_S, rivals=((Rival.only_slow_hosts, STEADY_S),), is_inherited=True),
    "unobserved_loss": Rule(
        lasts_s=SILENT_S,
        gap_s=SILENT_S,
        rivals=((Rival.routed_round, STEADY_S), (Rival.only_late_replies, WINDOW_S)),
        is_inherited=True,
    ),
    "last_hop_loss": Rule(gap_s=WINDOW_S, rivals=((Rival.new_loss_above, ACTIVE_S),), is_inherited=True),
    "host_port_silent": Rule(gap_s=STEADY_S, rivals=SILENCE_RIVALS),
    "maintenance": Rule(gap_s=0),
    "unreachable": Rule(),
    "link_shut": Rule(gap_s=STEADY_S, rivals=((Rival.missing_copies, RECENT_S),)),
    "decap_limited": Rule(gap_s=STEADY_S),
    "host_moved": Rule(gap_s=0),
    "hosts_overloaded": Rule(),
    "slow_replies": Rule(lasts_s=SILENT_S),  # a long stall's first replies are its least late
    "hosts_silent": Rule(gap_s=STEADY_S, rivals=SILENCE_RIVALS),
    "hosts_off": Rule(gap_s=STEADY_S, rivals=(*SILENCE_RIVALS, (Rival.lossy_mirror, ACTIVE_S))),
}
OF_HOSTS = "last_hop_loss", "host_port_silent", "hosts_silent", "hosts_off"
URGENCY = {kind: place for place, kind in enumerate(RULES)}


@dataclass(slots=True)
class Spell:
    """The findings of one trouble, with no long gap between them."""

    source: Source
    finding: Finding  # the latest
    since: float
    until: float
    rank: tuple[int, int]
    is_told: bool = False
    began: float | None = None  # by the wall clock, once it is told
    notice: Notice | None = None  # kept for as long as its finding stays the same


class Check:
    def __init__(self, site: Site, now: float) -> None:
        self._site, self._started_at = site, now
        self.rival_at = np.full((len(Rival), site.nodes), -np.inf)  # when each was last seen at each node
        self._spells: dict[tuple[str, int, int], Spell] = {}
        self._inherited: dict[tuple[str, str, str], Notice] = {}  # from the last localizer, and not found again yet
        self._inherited_at = self._reviewed_at = -math.inf
        self._unfound_s: dict[str, float] = {}  # of that one's last view

    def take_over(self, view: Coverage, now: float) -> None:
        fabric, self._inherited_at = self._site.fabric, now
        self._unfound_s = view.unfound_s
        ours = (n for n in view.notices if n.switch in fabric.number or n.switch in ("", *fabric.prober_names))
        self._inherited = {notice.subject: notice for notice in ours}
        for spell in self._spells.values():
            spell.notice = None

    def review(self, sources: Iterable[Source], now: float) -> list[Spell]:
        """The findings that are to be told, the most urgent first."""
        spells, found, ruled_out = self._spells, set(), cache(partial(self._with_rivals, now=now))
        if now - self._reviewed_at > SILENT_S:  # another localizer was in charge, and may have seen them end
            spells.clear()
        self._reviewed_at = now
        for source in sources:
            for finding in source.find(now):
                key = finding.kind, finding.node, finding.peer
                if key in found or finding.node in ruled_out(finding.kind):
                    continue
                found.add(key)
                if not (spell := spells.get(key)):
                    spell = spells[key] = Spell(source, finding, now, now, (URGENCY[finding.kind], finding.node))
                elif finding != spell.finding:
                    spell.finding, spell.notice = finding, None
                spell.until = now
                if not spell.is_told:
                    spell.since = min(spell.since, finding.since)
                    spell.is_told = now - spell.since >= RULES[finding.kind].lasts_s
        for key in spells.keys() - found:
            if now - spells[key].until >= RULES[key[0]].gap_s or spells[key].source.refutes(spells[key].finding, now):
                del spells[key]
        return sorted((spell for spell in spells.values() if spell.is_told), key=attrgetter("rank"))

    def _with_rivals(self, kind: str, now: float) -> set[int]:
        """The nodes at which a finding of that kind proves nothing just now."""
        rivals = RULES[kind].rivals
        found = {n for rival, gone_s in rivals for n in np.flatnonzero(self.rival_at[rival] > now - gone_s).tolist()}
        if kind in OF_HOSTS:
            partner = self._site.fabric.partner
            losing = np.flatnonzero(
                self.rival_at[Rival.proved_loss if kind == "last_hop_loss" else Rival.heavy_loss, : len(partner)]
                > now - WINDOW_S
            )
            found.update(partner[losing][partner[losing] != losing].tolist())
        return found

    def notices(self, told: list[Spell], now: float) -> list[Notice]:
        """A notice for each told spell, and after them those that are still inherited. Their time runs from their last
        finding, or localizers that keep failing would hand them on for ever."""
        if now - self._inherited_at > SAME_TROUBLE_S:
            self._inherited.clear()
        notices = [spell.notice or self._word(spell) for spell in told]
        kept = self._inherited.values() if now - self._started_at < RELEARN_S else ()
        return notices + [it for it in kept if RULES[it.kind].is_inherited and self._inherited_s(it, now) < RELEARN_S]

    def _inherited_s(self, notice: Notice, now: float) -> float:
        return self._unfound_s.get(_key(notice), 0.0) + now - self._inherited_at

    def unfound_s(self, now: float) -> dict[str, float]:
        """For how long each inheritable notice of the last `notices` has not been found again."""
        seconds = [(notice, self._inherited_s(notice, now)) for notice in self._inherited.values()]
        seconds += [(it.notice, now - it.until) for it in self._spells.values() if it.until < now and it.notice]
        return {_key(notice): age_s for notice, age_s in seconds if RULES[notice.kind].is_inherited}

    def _word(self, spell: Spell) -> Notice:
        site, finding = self._site, spell.finding
        notice = spell.notice = Notice(
            kind=finding.told_as or finding.kind,
            switch=site.name_of(finding.node) if finding.node != NONE else "",
            text=finding.text,
            peer=site.name_of(finding.peer) if finding.peer != NONE else None,
            ports={
                address_text(site.fabric, site.fabric.nic_address[nic]): site.fabric.nic_host[nic]
                for nic in finding.nics
            },
        )
        if finding.kind == "last_hop_loss" and (partner := site.fabric.partner[finding.node]) != finding.node:
            notice.text += f". Its servers are also bonded to {site.name_of(partner)}, where the loss may be instead"
        before = self._inherited.pop(notice.subject, notice)
        notice.since = spell.began = before.since or spell.began or time.time()
        return notice


def _key(notice: Notice) -> str:
    return f"{notice.kind} {notice.switch}"
