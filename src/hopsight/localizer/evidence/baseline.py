"""What the probers say of their unmarked probes: how many cross each switch, and which hosts answer."""

import math
from collections import defaultdict, deque
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, kernel, signed
from hopsight.cluster.messages import LARGE, SORTS, Baseline
from hopsight.localizer.evidence.lapses import Lapses, has_probed
from hopsight.localizer.tuning import ENOUGH, RECENT_S, SILENT_S
from hopsight.plan.rates import lean_pace
from hopsight.plan.site import Site
from hopsight.prober.losses import ANSWERED, ANSWERED_SLOWLY, HOST_COLUMNS, SENT
from hopsight.prober.tuning import UNHEARD_S
from hopsight.topology.domains import domain_at
from hopsight.topology.graph import BOUNCE, DOWN, LOWER, UP, WAYS, ports_of
from hopsight.topology.multipath import Multipath

ANSWERING_SHARE = 0.75  # chosen: of a rack's probes; with fewer prompt replies its hosts are in trouble
MUTE_SHARE = 1 / 3  # chosen: with fewer than this, its ToR is never called healthy
SLOW_SHARE = 0.02  # measured: and with more slow ones than this, they are overloaded rather than off
LONGEST_STALL_S = 5.0  # derived: the 6 s after which a prober calls a NIC silent, less the 1 s before it lists it
# Derived: the promise's 10 s, less that 1 s, a report and a published view of half a second each, and a handover's 1 s.
BROKEN_SILENCE_S = 7.0
LASTING_DROPS = 3, 5.0  # chosen: a prober's own drops last if so many of its reports in so many seconds have new ones
OWN_DROPS = {  # a prober's counters, and the notice while one keeps rising
    "sends_failed": "its kernel refuses some probes, so coverage is thinner; check its links' MTU and transmit queues",
    "replies_overflowed": "its reply socket keeps overflowing; give it more CPU, or a larger `net.core.rmem_max`",
}


class Spells(NamedTuple):
    """Each NIC's spell without replies, as `Baselines` keeps it."""

    unheard_s: np.ndarray
    unheard_at: np.ndarray
    broken_at: np.ndarray
    listed_s: np.ndarray
    listed_at: np.ndarray


def _longer_than_a_stall_s(site: Site) -> np.ndarray:
    """For each NIC: how long after its last reply it has missed two probes that no one stall can have met. Under a
    tight budget it gets only a run of the census every few seconds. A turn through a rack starts anywhere."""
    rates, sizes = site.rates, np.diff(site.fabric.rack_start)
    census_s = site.classes * rates.census_run / (rates.census - rates.large_census)
    apart_s = np.minimum(census_s, 2 * sizes / (site.classes * (rates.large + rates.small) + 1e-9)) + 1e-9
    return np.repeat((LONGEST_STALL_S // apart_s + 2) * apart_s, sizes)


class Baselines:
    def __init__(self, site: Site, now: float) -> None:
        self._site, self.multipath, self._reviewed_at = site, Multipath(site.fabric), now
        self._latest: dict[str, tuple[float, Baseline]] = {}
        self._rose_at = defaultdict[tuple[str, str], deque[float]](lambda: deque(maxlen=LASTING_DROPS[0]))
        self.sent_at = now  # when a prober last told of having sent any probe
        self.resumed_at = self._probed_at = -math.inf  # when the baseline last began after a gap; its last report
        self.lapses = Lapses(site.fabric)
        self._tors = slice(site.fabric.first_tor, len(site.fabric))
        self.hosts = np.zeros((len(site.fabric) - site.fabric.first_tor, HOST_COLUMNS))  # as in Baseline, fading
        # For each rack: of the probes that get to its ToR just now, the share whose loss would be told from a slow or
        # silent host. After a stall, hosts answer promptly for seconds before their late replies have all come.
        self.telling = np.ones(len(self.hosts))
        self.muted_at = np.full(len(self.hosts), -np.inf)  # when it gave far fewer replies than others in that round
        self._unheard_s = np.zeros(len(site.fabric.nic_switch))  # for each NIC, for how long it was probed in vain
        self._unheard_at = np.full(len(self._unheard_s), np.inf)  # and when that began
        self._broken_at = np.full(len(self._unheard_s), -np.inf)  # the last gap before it had been long enough
        self._listed_s = np.zeros(len(self._unheard_s))  # and for how long its rack was probed meanwhile
        self._listed_at = np.full(
            len(self._unheard_s), np.inf
        )  # the first report of that, unless it was silent by then
        self._least_s = _longer_than_a_stall_s(site)
        self._reported_at = np.full(site.nodes, -np.inf)  # when a prober last told of probing each ToR's hosts
        self.late_reply_at = np.full(
            site.nodes, -np.inf
        )  # for each ToR, when a prober last told of one, or of a ping's
        self.answered_at = np.full(site.nodes, -np.inf)  # for each ToR: its rack has answered many that were sent since
        self.is_probed = np.zeros(site.nodes, bool)
        self.passing = np.ones(
            len(self.hosts)
        )  # for each rack, the share of probes that get past dead switches, both ways
        self.boosted = np.zeros(site.nodes)  # of the probes in `counts` that are for its hosts, those of boosts
        self.looped = np.zeros(site.nodes)  # loopbacks a second
        # By node, way, class and size: a second; and the loopbacks and the probes to its own hosts, since last cleared.
        self.rates, self.counts = np.zeros((2, site.nodes, WAYS, site.classes, 2), np.float32)

    def hear(self, prober: str, baseline: Baseline, now: float) -> None:
        racks = slice(baseline.first_rack, baseline.first_rack + len(baseline.racks))
        if racks.stop <= len(self.hosts):
            before = self._latest.get(prober, (now, None))[1]
            if not before or before.counters.get("probes_sent") != baseline.counters.get("probes_sent"):
                self.sent_at = now
            for counter in () if baseline.deaf else OWN_DROPS:
                if before and baseline.counters.get(counter, 0) > before.counters.get(counter, 0):
                    self._rose_at[prober, counter].append(now)
            self._latest[prober] = now, baseline
            self.lapses.hear_prober(prober, baseline, now)
            number = self._site.fabric.number
            self.late_reply_at[[number[name] for name in baseline.pinged if name in number]] = now
            if has_probed(self._site.fabric, baseline):
                if now - self._probed_at > SILENT_S / 2:
                    self.resumed_at = now - baseline.seconds + baseline.idle_s
                self._probed_at = now
            self._add_loopbacks(baseline, 1.0, self.counts)
            for part in baseline.stretches() if len(baseline.racks) else ():
                self._hear_of_racks(part, slice(part.first_rack, part.first_rack + len(part.racks)), now)

    def _add_loopbacks(self, baseline: Baseline, seconds: float, sums: np.ndarray) -> np.ndarray:
        """Divided by `seconds`. Returns those that its prober sent likewise, by class and size."""
        sent = np.zeros((self._site.classes, 2))
        _add_loopbacks(baseline.loopbacks, seconds, self._site.graph.level, sums.ravel(), sent.ravel())
        return sent

    def _hear_of_racks(self, baseline: Baseline, racks: slice, now: float) -> None:
        self.hosts[racks, : baseline.hosts.shape[1]] += baseline.hosts * (not baseline.deaf)
        self.late_reply_at[self._tors][racks][baseline.hosts[:, ANSWERED_SLOWLY] > 0] = now
        self.counts[self._tors][racks, DOWN] += baseline.racks
        self.counts[self._tors][racks, UP, :, 0] += baseline.racks[..., 0] + baseline.racks[..., LARGE]
        self._note_silence(baseline, racks, now)
        sent, noticing = baseline.hosts[:, SENT], baseline.noticing if len(baseline.noticing) else 1
        prompt = (baseline.hosts[:, ANSWERED] / (sent * self.passing[racks] + 1e-9)).clip(max=1)
        self.telling[racks] = np.where(sent > 0, prompt * noticing, self.telling[racks])
        replies = baseline.hosts[:, ANSWERED] + baseline.hosts[:, ANSWERED_SLOWLY]
        usual = np.median(baseline.hosts[:, ANSWERED] / (sent + 1)) if len(sent) and not baseline.deaf else 0
        self.muted_at[racks][(sent >= ENOUGH) & (replies < MUTE_SHARE * usual * sent)] = now
        self.muted_at[racks][np.flatnonzero(baseline.were_mute)] = now - baseline.seconds
        is_answering = baseline.hosts[:, ANSWERED] > np.maximum(MUTE_SHARE * sent, ENOUGH)
        self.answered_at[self._tors][racks][is_answering] = now - baseline.seconds - RECENT_S

    def _note_silence(self, baseline: Baseline, racks: slice, now: float) -> None:
        """Extends the spell without replies of each silent NIC. A prober waits afresh after each gap, and whenever a
        rack changes hands. Here the spells add up. But a busy host may have answered in the gap, between two stalls, so
        such a silence gets all the time there is. A gap longer than that time allows for, as when the stores had no
        quorum, voids what went before."""
        starts = self._site.fabric.rack_start[racks.start : racks.stop + 1]
        is_probing, reported_at = bool(baseline.hosts[:, ANSWERED].any()), self._reported_at[self._tors][racks]
        runs_each = baseline.hosts[:, SENT] / np.diff(starts).clip(1) / self._site.rates.census_run * is_probing
        spells = Spells(self._unheard_s, self._unheard_at, self._broken_at, self._listed_s, self._listed_at)
        unheard, silent = (nics.astype(np.int64) for nics in (baseline.unheard_nics, baseline.silent_nics))
        seconds = float(baseline.seconds - baseline.idle_s)  # a prober's pause is a gap too
        since = float(now - seconds)
        if is_probing:
            _note_gaps(spells, starts, reported_at, since)
            reported_at[:] = now
        _extend_spells(
            spells, starts, runs_each.clip(max=seconds), unheard, silent, since, float(now), seconds * is_probing
        )

    def note_boosts(self, crossings: np.ndarray, screened: np.ndarray) -> None:
        """Adds the probes that can have been answered to `counts`, and to the screen's counts of the same shape."""
        _add_boosts(crossings, self.hosts, self._tors.start, self.counts, screened, self.boosted)

    def fresh(self, now: float) -> dict[str, Baseline]:
        return {name: baseline for name, (at, baseline) in self._latest.items() if now - at < SILENT_S / 2}

    def fresh_at(self, node: int, now: float) -> dict[str, Baseline]:
        """The fresh reports from the probers of that switch's or prober's own domain."""
        own = domain_at(self._site.fabric, node).probers
        return {name: baseline for name, baseline in self.fresh(now).items() if name in own}

    def tops_without_loopbacks(self, now: float) -> list[int]:
        """The top switches of a prober that has heard only hosts for a second, unless loopbacks come home to another.
        One that has just started, or sends none, says nothing either way."""
        graph, looping, unlooped = self._site.graph, set[int](), set[int]()
        for name, told in self.fresh(now).items():
            prober = len(self._site.fabric) + self._site.fabric.prober_names.index(name)
            tops = graph.peer[ports_of(graph, prober, LOWER)].tolist()
            unlooped.update(tops * (told.unlooped_s > 2 * RECENT_S and not told.deaf))
            looping.update(tops * bool(told.loopbacks["probes"].any()))
        return [*unlooped - looping]

    def own_drops(self, prober: str, now: float) -> str | None:
        """What to say of a prober whose own kernel keeps dropping probes or replies."""
        for counter, text in OWN_DROPS.items():
            rose_at = self._rose_at[prober, counter]
            if len(rose_at) == rose_at.maxlen and now - rose_at[0] < LASTING_DROPS[1]:
                return text
        return None

    def review(self, now: float) -> None:
        site, fabric, rates = self._site, self._site.fabric, self.rates
        self.hosts *= math.exp(2 * (self._reviewed_at - now) / SILENT_S)
        self._reviewed_at, rates[:] = now, 0
        by_rack, is_probed = np.zeros((len(self.hosts), site.classes, 2)), np.zeros(len(self.hosts))
        for name, baseline in self.fresh(now).items():
            racks, seconds = slice(baseline.first_rack, baseline.first_rack + len(baseline.racks)), baseline.seconds
            by_rack[racks] += (routed := baseline.racks / (seconds + 1e-3))
            is_probed[baseline.own_racks()] += has_probed(fabric, baseline) and not baseline.deaf
            sent = self._add_loopbacks(baseline, float(np.float32(seconds + 1e-3)), rates) + routed.sum(axis=0)
            rates[len(fabric) + fabric.prober_names.index(name), [DOWN, UP]] = sent
        self.looped = rates.reshape(site.nodes, -1).sum(axis=1)
        for traffic, large in np.ndindex(site.classes, 2):
            spread = self.multipath.spread(by_rack[:, traffic, large])
            rates[: len(fabric), DOWN, traffic, large] += spread
            rates[: len(fabric), UP, traffic, 0] += spread
        self.is_probed[: len(fabric)] = self.multipath.spread(is_probed) > 0

    def is_shed(self, now: float) -> bool:
        """Whether a prober or its wire is so far behind that too few probes are sent for switches to read healthy."""
        return any(
            told.counters.get("pace_percent", 100) < 100 * (told.lean_pace or lean_pace(self._site.rates)) - 1
            for told in self.fresh(now).values()
        )

    def replies(self) -> np.ndarray:
        """The replies a second from each rack."""
        return 2 * self.hosts[:, ANSWERED] / SILENT_S

    def is_short_of_replies(self, share: float | np.ndarray = ANSWERING_SHARE) -> np.ndarray:
        """For each rack, whether its hosts answer less than that share of their probes."""
        return self.hosts[:, ANSWERED] < share * self.hosts[:, SENT] - 1

    def is_mute(self, tor: int) -> bool:
        hosts, passing = self.hosts[rack := tor - self._tors.start], self.passing[rack]
        return bool(hosts[ANSWERED] < passing * MUTE_SHARE * hosts[SENT] - 1)

    def newly_mute(self, now: float) -> list[int]:
        """The ToRs of the racks that were so in their probers' last reports. `is_mute` takes two seconds to follow."""
        return [
            self._tors.start + told.first_rack + int(rack)
            for told in self.fresh(now).values()
            for passing in [self.passing[told.first_rack :][: len(told.hosts)]]
            for rack in np.flatnonzero(told.hosts[:, ANSWERED] < passing * MUTE_SHARE * told.hosts[:, SENT] - 1)
        ]

    def has_late_replies(self) -> np.ndarray:
        return self.hosts[:, ANSWERED_SLOWLY] > SLOW_SHARE * self.hosts[:, SENT]

    def is_slow(self) -> np.ndarray:
        return self.is_short_of_replies() | self.has_late_replies()

    def is_unheard(self, nics: np.ndarray | slice) -> np.ndarray:
        """Whether each of those NICs has not answered for a second or more."""
        return self._unheard_s[nics] > 0

    def silent_nics(self, now: float) -> np.ndarray:
        """The NICs that have been silent for longer than any stall. A stall runs its course in the gaps too, so they
        need have been probed for only half of that time. It counts up to their prober's last report, since nobody has
        told of the replies after that."""
        nics = np.flatnonzero(self._unheard_s > LONGEST_STALL_S / 2)
        reported_at = self._reported_at[self._site.fabric.nic_switch[nics]]
        began_at = self._unheard_at[nics]
        enough_s = np.where(self._broken_at[nics] > began_at, BROKEN_SILENCE_S, LONGEST_STALL_S)
        enough_s[self._broken_at[nics] == began_at] += UNHEARD_S  # just after a gap, a NIC is listed at its first miss
        return nics[(reported_at - began_at > enough_s) & (now - reported_at < SILENT_S)]

    def is_unbroken(self, nics: np.ndarray) -> np.ndarray:
        """For each silent NIC, whether more than a stall has passed since the last gap in its reports. In that a busy
        host may have answered, unheard, between two stalls. Nor does the time before they were first listed count:
        their prober may have been paused."""
        reported_at = self._reported_at[self._site.fabric.nic_switch[nics]]
        since = np.maximum(self._broken_at[nics], self._listed_at[nics] - RECENT_S / 2)
        return np.asarray(reported_at - since > LONGEST_STALL_S + RECENT_S)

    def stall_ends(self, nics: np.ndarray) -> np.ndarray:
        """For each silent NIC, the time by which a stall that began with its silence was over."""
        return np.asarray(self._listed_at[nics] - UNHEARD_S - RECENT_S + LONGEST_STALL_S)

    def is_past_a_stall(self, nics: np.ndarray) -> np.ndarray:
        """Whether each NIC's silence outlasts a stall. One that is seldom probed may have missed only one run."""
        least_s = self._least_s[nics]
        return (least_s < LONGEST_STALL_S + UNHEARD_S) | (self._listed_s[nics] > least_s)


@hot
def _add_boosts(crossings, hosts, first_tor, counts, screened, boosted):
    for crossing in crossings:
        rest, cell = divmod(signed(crossing["key"]), SORTS * counts.shape[2])
        node, way = divmod(rest, WAYS)
        if 0 <= node - first_tor < len(hosts):
            probes = crossing["probes"] * hosts[node - first_tor, ANSWERED] / (hosts[node - first_tor, SENT] + 1)
            probes = crossing["probes"] if way == BOUNCE else probes  # a loopback needs no host
            counts[node, way, cell // SORTS, cell & LARGE] += probes
            boosted[node] += probes * (way == DOWN)
            screened[node, way, cell // SORTS, cell & LARGE] += probes


@hot
def _add_loopbacks(loopbacks, seconds, level, sums, sent):
    """Adds their rates to `sums`, which is flat; and those of their first hops to `sent`, by class and size."""
    for count in loopbacks:
        if 0 <= count["key"] < len(sums):
            sums[count["key"]] += count["probes"] / seconds
            rest, cell = divmod(np.uint32(count["key"]), np.uint32(len(sent)))
            if level[signed(rest) // WAYS] == 0 and signed(rest) % WAYS in (DOWN, BOUNCE):
                sent[cell] += count["probes"] / seconds


@hot
def _note_gaps(spells, starts, reported_at, since):
    for rack, last_at in enumerate(reported_at):
        if since - last_at <= RECENT_S / 2:
            continue
        for nic in range(starts[rack], starts[rack + 1]):
            if last_at - max(spells.unheard_at[nic], spells.broken_at[nic]) <= LONGEST_STALL_S:
                spells.broken_at[nic] = since
                if since - last_at > BROKEN_SILENCE_S - LONGEST_STALL_S:
                    spells.unheard_s[nic], spells.unheard_at[nic] = 0, np.inf


@kernel
def _are_listed(first, end, listed):
    is_listed = np.zeros(end - first, np.bool_)
    for nic in listed:
        if first <= nic < end:
            is_listed[nic - first] = True
    return is_listed


@kernel
def _extend_spells(spells, starts, probed_s, unheard, silent, since, now, seconds):
    """Extends the listed NICs' silent spells, and ends the others'. `probed_s` is for each NIC of each rack."""
    is_unheard, is_silent = _are_listed(starts[0], starts[-1], unheard), _are_listed(starts[0], starts[-1], silent)
    for rack in range(len(probed_s)):
        for nic in range(starts[rack], starts[rack + 1]):
            if not (is_unheard[nic - starts[0]] or is_silent[nic - starts[0]]) and spells.listed_at[nic] == np.inf:
                continue  # it has had no spell
            unheard_s = spells.unheard_s[nic] + probed_s[rack] if is_unheard[nic - starts[0]] else 0.0
            spells.unheard_s[nic] = unheard_s
            spells.unheard_at[nic] = min(spells.unheard_at[nic], since) if unheard_s > 0 else np.inf
            spells.listed_s[nic] = spells.listed_s[nic] + seconds if unheard_s > 0 else 0.0
            if is_silent[nic - starts[0]]:
                spells.unheard_s[nic], spells.unheard_at[nic] = np.inf, -np.inf
            if not spells.unheard_s[nic]:
                spells.listed_at[nic] = np.inf
            elif spells.listed_at[nic] == np.inf:
                spells.listed_at[nic] = -np.inf if is_silent[nic - starts[0]] else now
