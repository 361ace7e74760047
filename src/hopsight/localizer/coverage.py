"""How well each switch is watched, from what the probers say was answered, and where to add probes."""

from collections import deque

import numpy as np

from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.vigil import Vigil
from hopsight.messages import Watch
from hopsight.records import Coverage, Notice, Reason
from hopsight.site import Site
from hopsight.topology.multipath import Multipath

FRESH_S, LINGER_S = 1.6, 10.0
SENT, PROMPT, SLOW = range(3)
TROUBLED_SHARE, SLOW_SHARE = 0.75, 0.02  # of a rack's probes: with fewer prompt replies; with more slow ones
STARVED_SHARE = 0.7  # of its planned probes: a switch that fewer cross is given tours of its own
NOTICE_AFTER_S, SLOW_MEMORY_S, LAST_HOP_MEMORY_S = 2.0, 3.0, 5.0
LAST_HOP_LOSSES, MOST_NOTICES, NOTICE_SHARE = 5, 200, 0.125
DEAD_SHARE = 0.9  # of a rack's probes, unanswered
MOST_BOOST = 4  # makes up for one dead switch of two


class Surveyor:
    def __init__(self, site: Site, mirrors: Mirrors) -> None:
        fabric, self._site, self._mirrors = site.fabric, site, mirrors
        self.promised_loss = site.promise.loss
        self._multipath, self._vigil = Multipath(fabric), Vigil(site.promise.seconds, len(fabric))
        self._watches: dict[str, tuple[float, Watch]] = {}
        racks, self._tors = len(fabric) - fabric.first_tor, slice(fabric.first_tor, None)
        self._racks, self._rack_at = np.zeros((racks, 3)), np.full(racks, -np.inf)
        self._new_tours, self._new_replies = np.zeros((len(fabric), 3)), np.zeros(racks)  # since the last survey
        self._troubled_for = np.zeros(racks)
        self._slow_at = np.full(racks, -np.inf)
        self._last_hop = np.zeros(len(fabric))
        self._last_hop_at, self.unlocated_at = np.full((2, len(fabric)), -np.inf)
        self._rate, self._probed = np.zeros(len(fabric)), np.zeros(len(fabric), bool)
        self.carrying = np.ones(len(fabric), bool)  # some probe that had to cross it was answered
        self.top_up = np.zeros(len(fabric), np.float32)
        self.hidden: list[int] = []  # switches whose drops would be put down to a known fault
        self.boost = np.ones(racks, np.float32)  # how many times their usual scouts racks need, behind dead switches
        self._cut_off = np.zeros(racks, bool)  # if it is troubled, that is by dead switches and not its hosts
        self.surveyed_at = -np.inf
        self._recent_rates = deque([self._rate], maxlen=3)

        goal, planned = site.rates.needed * site.probing.headroom, site.rates.rack_rate(np.diff(fabric.rack_start))
        through = np.minimum(goal, self._multipath.spread(planned)) if site.rates.capped else np.full(len(fabric), goal)
        self._goals = np.stack([through, through, np.array([*site.rates.across, 0.0])[fabric.level]], axis=1)

    def hear(self, prober: str, watch: Watch, now: float) -> None:
        racks = slice(watch.first_rack, watch.first_rack + len(watch.racks))
        if len(watch.sweeps) == len(self._rate) and racks.stop <= len(self._racks):
            self._watches[prober] = now, watch
            probed = watch.racks[:, SENT] > 0
            self._racks[racks][probed], self._rack_at[racks][probed] = watch.racks[probed], now
            self._new_tours += (watch.sweeps + watch.solos) * (watch.seconds * watch.followed)
            self._new_replies[racks] += watch.racks[:, PROMPT] * (watch.seconds * watch.followed)

    def inherit(self, view: Coverage, now: float) -> None:
        """Loss that raised no alert is in no ledger but the last view. It stays in doubt until it can be seen again."""
        fabric = self._site.fabric
        if view.topology == fabric.fingerprint:
            self._last_hop_at[[fabric.number[n.switch] for n in view.notices if n.kind == "last_hop_loss"]] = now
            self.unlocated_at[view.reasons == Reason.loss_not_located] = now

    def lost_on_last_hop(self, tor: int, probes: float, now: float) -> None:
        """`probes` beyond those that loss elsewhere would account for, so it may be negative."""
        self._last_hop[tor] = max(-LAST_HOP_LOSSES, self._last_hop[tor] + probes)
        if probes > 0 and self._last_hop[tor] >= LAST_HOP_LOSSES:
            self._last_hop_at[tor] = now

    def _crossings(self, tours: np.ndarray, by_rack: np.ndarray) -> np.ndarray:
        """Down, up and across each switch, by these tours and by these probes to hosts."""
        crossings = tours.copy()
        crossings[:, :2] += self._multipath.spread(by_rack)[:, None]
        crossings[self._tors] = by_rack[:, None]  # a bounce does not test a ToR's ports to its hosts
        return crossings

    def survey(self, killing: list[int], in_maintenance: list[int], now: float, seconds: float) -> None:
        """`killing` are known to drop every probe of some flows."""
        self._watches = {name: heard for name, heard in self._watches.items() if now - heard[0] < FRESH_S}
        watches, fresh = [watch for _, watch in self._watches.values()], now - self._rack_at < 2 * FRESH_S
        sent, prompt, slow = (self._racks * fresh[:, None]).T
        steady, solos = np.zeros((2, len(self._rate), 3))
        for watch in watches:
            steady += watch.sweeps
            solos += watch.solos
        self.carrying = ((steady + solos).sum(axis=1) > 0) | (not watches)
        self.carrying[self._tors] |= prompt > 0
        steady = self._crossings(steady, prompt)

        self._rate = (steady + solos).min(axis=1) * np.mean([watch.followed for watch in watches] or [1.0])
        self._rate[self._tors] = prompt
        for watch in watches:
            self._rate[self._tors][watch.first_rack :][: len(watch.racks)] *= watch.followed
        self._probed = (self._multipath.spread(sent) > 0) & bool(watches)
        survival = self._multipath.survival([switch for switch in killing if not self.carrying[switch]])
        self._make_up(steady, survival, min((watch.pace for watch in watches), default=1.0))
        self._keep_vigil(in_maintenance, now)

        self._cut_off = prompt > TROUBLED_SHARE * np.maximum(prompt + slow, self._fewest_alive(survival) * sent)
        self._troubled_for = (self._troubled_for * ~self._cut_off + seconds) * (prompt < TROUBLED_SHARE * sent)
        self._slow_at[slow > SLOW_SHARE * sent] = now
        self._last_hop *= np.exp(-seconds / LAST_HOP_MEMORY_S)
        self._recent_rates.append(self._rate)
        self.surveyed_at = now

    def _make_up(self, steady: np.ndarray, survival: np.ndarray, pace: float) -> None:
        """More probes are no help to an overloaded prober, so they are held to its `pace`."""
        rates = self._site.rates
        boost = np.floor(np.minimum(1 / np.where(survival > 0, survival, 1), 1 if rates.capped else MOST_BOOST) + 0.01)
        starved = (steady < STARVED_SHARE * pace * self._goals) & self._probed[:, None]
        step = rates.needed / 4  # in a few sizes, so that neighbours share a row of the plan
        deficit = (starved * (self._goals - steady)).max(axis=1)
        top_up = np.minimum(np.ceil(deficit / step) * step, self._goals.max(axis=1))
        top_up[: self._tors.start] *= boost[: self._tors.start]
        self.top_up, self.boost = top_up.astype(np.float32), boost[self._tors].astype(np.float32)

    def _fewest_alive(self, survival: np.ndarray) -> np.ndarray:
        """The share of each rack's scouts. Each NIC's keep to one flow, so it may be far from the mean."""
        mean = survival[self._tors]
        return mean - 3 * np.sqrt(mean * (1 - mean) / np.diff(self._site.fabric.rack_start))

    def _keep_vigil(self, in_maintenance: list[int], now: float) -> None:
        out_of_view = np.union1d(np.flatnonzero(self._mirrors.silent | self._mirrors.lossy), in_maintenance)
        self._vigil.add(self._crossings(self._new_tours, self._new_replies), out_of_view.astype(int), now)
        self._new_tours[:] = self._new_replies[:] = 0

    def is_troubled(self, tor: int) -> bool:
        return bool(self._troubled_for[tor - self._site.fabric.first_tor] > 0)

    def starved_racks(self) -> np.ndarray:
        """The ToRs whose hosts answer too few probes in time to keep the promise."""
        starved = (self._troubled_for > 0) & (self._rate[self._tors] < self._site.rates.needed)
        return self._site.fabric.first_tor + np.flatnonzero(starved)

    def blurred_racks(self, now: float) -> np.ndarray:
        """The ToRs whose scouts would not show loss at their host ports: too few are answered, or hosts drop them."""
        return np.union1d(self.starved_racks(), np.flatnonzero(now - self._last_hop_at < FRESH_S))

    def report(
        self, alerted: list[int], unseen_loss: list[int], in_maintenance: list[int], nodes: dict, now: float
    ) -> Coverage:
        fabric, mirrors, needed = self._site.fabric, self._mirrors, self._site.rates.needed
        last_hop = now - self._last_hop_at < LINGER_S
        rate = np.max(self._recent_rates, axis=0)  # one count falls short whenever probers hand racks over
        rate, starved = np.minimum(rate, self._vigil.rate(now)), self.starved_racks()
        reasons = np.zeros(len(fabric), np.uint8)
        for where, reason in (  # the last that applies is the one given
            ((rate < needed) | mirrors.unproven, Reason.too_few_probes),
            (starved[~self._cut_off[starved - fabric.first_tor]], Reason.hosts_not_answering),
            (last_hop, Reason.last_hop_loss),
            (now - self.unlocated_at < LINGER_S, Reason.loss_not_located),
            (unseen_loss + self.hidden, Reason.loss_not_located),
            (mirrors.lossy, Reason.mirror_lossy),
            (mirrors.silent, Reason.mirror_silent),
            (~self._probed, Reason.not_probed),
            (fabric.erspan == 0, Reason.no_mirror_session),
            (alerted, Reason.alert_open),
            (in_maintenance, Reason.maintenance),
        ):
            reasons[where] = reason
        floors = np.minimum(1.0, self._site.promise.loss * needed / np.maximum(rate, 1e-9))
        floors[~self._probed | mirrors.silent | (reasons == Reason.maintenance)] = 1.0
        return Coverage(
            reasons,
            floors.astype(np.float32),
            self._notices(alerted, unseen_loss, last_hop, now),
            nodes,
            topology=fabric.fingerprint,
        )

    def _well_counted(self) -> np.ndarray:
        """A flow that has raised a lead is left out of its rack's count. Under a lossy ToR, one busy host may then be
        half of what is left, so the unanswered must also be many for a rack of that size."""
        sent, prompt, _ = self._racks.T / self._site.rates.rack_rate(np.diff(self._site.fabric.rack_start))
        return sent - prompt > NOTICE_SHARE * np.median(sent)

    def _notices(self, alerted: list[int], unseen_loss: list[int], last_hop: np.ndarray, now: float) -> list[Notice]:
        names, first_tor = self._site.fabric.names, self._site.fabric.first_tor
        tors = np.flatnonzero(last_hop)[:MOST_NOTICES].tolist()
        dark = dict.fromkeys([*unseen_loss, *filter(self._mirrors.is_dark, tors)])
        notices = [
            Notice(
                kind="unobserved_loss",
                switch=names[s],
                text=f"probes are lost at or beside {names[s]}, whose mirror shows nothing",
            )
            for s in dark
        ]
        for tor in (tor for tor in tors if tor not in dark):
            text = f"probes or flows vanish between {names[tor]} and its hosts; either could be the cause"
            notices.append(Notice(kind="last_hop_loss", switch=names[tor], text=text))
        troubled = (self._troubled_for >= NOTICE_AFTER_S) & self._well_counted()
        for rack in np.flatnonzero(troubled)[:MOST_NOTICES].tolist():
            name, slow = names[first_tor + rack], now - self._slow_at[rack] < SLOW_MEMORY_S
            share = 1 - self._racks[rack, PROMPT] / self._racks[rack, SENT]
            if first_tor + rack in alerted and not slow and share < DEAD_SHARE:
                continue  # its own fault thins the count, and may be what takes the replies
            state = "overloaded" if slow else "silent"
            text = f"hosts under {name} are {state}: {share:.0%} of probes get no prompt reply"
            notices.append(Notice(kind="hosts_overloaded" if slow else "hosts_silent", switch=name, text=text))
        return notices[:MOST_NOTICES]
