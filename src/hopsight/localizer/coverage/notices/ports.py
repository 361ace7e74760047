"""Loss at each host's own port, as from a bad cable. It is too small a share of its ToR's probes to show there.

Probes to one rack share their paths as far as its ToR. So what one NIC loses beyond the others of its rack is lost at
its own port, and unmarked probes are enough to show that.
"""

import math

import numpy as np

from hopsight.base.jit import hot
from hopsight.base.records import PORT_MEMORY_S
from hopsight.cluster.messages import SLOW_HOST, TAIL, UNMARKED
from hopsight.localizer.coverage.notices.check import Finding
from hopsight.localizer.coverage.notices.hosts import name_ports
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import unnamed_rate
from hopsight.localizer.evidence.losses import HOST, is_placed
from hopsight.localizer.evidence.places import LEAVING, PROBES, WAY
from hopsight.localizer.tuning import ALERT_ODDS, BACKGROUND, LOUD, SILENT_S
from hopsight.plan.rounds import NICS, SEGMENT, segment
from hopsight.prober.tuning import NIC_BOOST
from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import DOWN
from hopsight.topology.racks import by_rack

SOUGHT_LOSS = 0.002  # chosen: the test is then quickest for this much, and still ends for about half of it
RACK_MARGIN, WORSE = 2.0, 3.0  # chosen: a sound port loses up to so many times its rack's rate; a bad one, times more
LEAST_TOLD = 0.5  # chosen: of a rack's probes, the share whose loss must be told from a slow host for any bound
LEAST_REVIEWS = 3  # chosen: that must find losses, so that one burst is not enough
MENDED_ODDS = (
    8.0  # chosen: against the rate that it had, so chance ends a steady fault's notice about once in 3,000 losses
)
LONGEST_CLEAN_S = 50.0  # chosen: it ends after so long without a loss, however few the probes
PORT_RATE, MOST_FOLLOWED = 100, 30  # chosen: with the baseline, under the 200 replies a second that any NIC gives
# For each NIC, since its `odds` of being bad left 0: the probes sent and lost, fading. Once it `is_lossy`, `mended`
# are the odds that it no longer loses its `rate`, which is as of its last loss. `leads` are its latest
# unmarked losses, each of which may have earned it a boost.
TEST = np.dtype(
    [(name, "f8") for name in ("odds", "mended", "lost", "probes", "rate", "lost_at", "leads")] + [("is_lossy", "?")]
)


def of_lossy_ports(fabric: Fabric, tor: int, rates: dict[int, float]) -> Finding:
    """The finding for a ToR's lossy ports, whose `rates` are by NIC."""
    low, high = (f"{float(f'{100 * rate:.1g}'):g}%" for rate in (min(rates.values()), max(rates.values())))
    share, ports = low if low == high else f"{low} to {high}", name_ports(fabric, tuple(rates))
    text = f"about {share} of probes vanish between it and {ports}: at its port, in the cable, or in the server"
    return Finding("last_hop_loss", tor, text, nics=tuple(rates))


class PortLoss:
    def __init__(self, evidence: Evidence, now: float) -> None:
        self._site, self._evidence, self._baselines = evidence.site, evidence, evidence.baselines
        self._reviewed_at, fabric = now, evidence.site.fabric
        self._sizes, self._starts, nics = np.diff(fabric.rack_start), fabric.rack_start, len(fabric.nic_host)
        self._new = np.zeros((2, nics), np.float32)  # losses since the last review: unmarked, and marked
        self._lost, self._probes = np.zeros((2, nics), np.float32)  # unmarked, fading over PORT_MEMORY_S
        self._slow_at = np.full(nics, -np.inf)  # when a marked probe last found its host slow or silent
        self._of_racks = np.zeros((2, 2, len(self._sizes)))  # lost and sent, by whether marked; fading over SILENT_S
        self._boosted = np.zeros(len(self._sizes))  # in the review before: the probes for single NICs of each rack
        self._nics, self._tests = np.zeros(0, np.int64), np.zeros(0, TEST)  # those under test, in order

    def add(self, rows: np.ndarray) -> None:
        _count(self._evidence.known, rows, self._new, self._slow_at)

    def lossy(self) -> tuple[np.ndarray, np.ndarray]:
        """The NICs that lose far more than the others of their racks, and about what share of probes. The rack's
        probes and each port's are counted in different ways, so the numbers lost must bear that out."""
        racks, lost = self._site.rack_of[self._nics], self._tests["lost"]
        by_others = (np.bincount(racks, lost)[racks] - lost) / (self._sizes[racks] - 1).clip(1)
        is_so = self._tests["is_lossy"] & (lost > RACK_MARGIN * by_others)
        return self._nics[is_so], self._tests["rate"][is_so].clip(max=1)

    def streams(self) -> np.ndarray:
        """Marked probes, as SEGMENT, for the lossy NICs that get so few that their repair would be slow to show."""
        rates, nics = self._site.rates, self._nics[self._tests["is_lossy"]]
        usual = self._site.classes * (rates.large + rates.small) / self._sizes[self._site.rack_of[nics]]
        return np.array([segment(NICS, nic, PORT_RATE) for nic in nics[usual < PORT_RATE][:MOST_FOLLOWED]], SEGMENT)

    def floors(self, named: list[int], now: float) -> np.ndarray:
        """For each rack, the upper end of the 95% interval of its worst port's loss, but for the `named` NICs'."""
        lost, probes = self._lost.copy(), self._probes.copy()
        probes[self._baselines.silent_nics(now)] = 0
        lost[named], probes[named] = 0, np.inf
        most, fewest = by_rack(np.maximum, lost, self._starts), by_rack(np.minimum, probes, self._starts)
        is_measured = np.isfinite(fewest) & (self._baselines.telling > LEAST_TOLD)
        return np.where(is_measured, ((most + 3 + 1.7 * np.sqrt(most)) / (fewest + 1)).clip(max=1), 1)

    def review(self, now: float) -> None:
        """Updates each NIC's test of its loss. Call it before `Baselines.counts` are cleared."""
        baselines, tors = self._baselines, slice(self._site.fabric.first_tor, len(self._site.fabric))
        seconds, self._reviewed_at = now - self._reviewed_at, now
        boosted = NIC_BOOST * baselines.boosted[tors]  # that part of a boost goes to the NIC that lost a probe
        baselines.boosted[:] = 0
        is_heard = ~baselines.is_unheard(slice(None))
        heard = by_rack(np.add, is_heard, self._starts, dtype=np.int32).clip(1)
        each = (baselines.counts[tors, DOWN].sum(axis=(1, 2)) - boosted).clip(0) / heard
        for counts, new in (
            (self._lost, self._new[0]),
            (self._probes, np.repeat(np.float32(each * baselines.telling), self._sizes) * is_heard),
        ):
            counts *= np.float32(math.exp(-seconds / PORT_MEMORY_S))
            counts += new
        self._test(each, heard, boosted, seconds, now)
        self._new[:, self._nics], self._boosted = 0, boosted
        is_open = self._tests["odds"] > 0
        self._nics, self._tests = self._nics[is_open], self._tests[is_open]

    def _test(self, each: np.ndarray, heard: np.ndarray, boosted: np.ndarray, seconds: float, now: float) -> None:
        """A cumulative sum for each NIC that has lately lost a probe. The arguments are for each rack. Probes to a
        host that is slow do not count, since their loss would not be told."""
        site = self._site
        nics = np.union1d(self._nics, np.flatnonzero((self._new[0] + self._new[1]) > 0))
        tests, racks, new = np.zeros(len(nics), TEST), site.rack_of[nics], self._new[:, nics]
        tests[np.searchsorted(nics, self._nics)] = self._tests
        self._nics, self._tests, lost, fade = nics, tests, new.sum(axis=0), math.exp(-seconds / PORT_MEMORY_S)

        marked_to_nics, marked_to_racks = self._marked(nics, seconds, now)
        sent = np.array([each[racks] + new[0], marked_to_nics])
        sent[1] *= (now - self._slow_at[nics] > SILENT_S / 2) & ~self._baselines.is_unheard(nics)
        to_racks = np.array([each * heard, marked_to_racks])
        usual = self._rates_beside(new * ~tests["is_lossy"], racks, to_racks * (1 - 1 / heard), seconds)
        # Which NIC had a boost is not told. The test allows that each had them all, and the rate gives each its share.
        most = sent + (boosted + self._boosted)[racks] * np.array([[0.5], [0]])  # its losses may be told a review later
        tests["lost"] = fade * tests["lost"] + lost
        tests["leads"] = tests["leads"] / 4 + new[0]
        likely = sent.sum(axis=0) + boosted[racks] * tests["leads"] / (np.bincount(racks, tests["leads"])[racks] + 0.1)
        tests["probes"], tests["lost_at"][lost > 0] = fade * tests["probes"] + likely + 1e-9, now

        if_sound, needed = (usual * most).sum(axis=0) + 1e-9, ALERT_ODDS + math.log(len(self._lost) or 1)
        if_bad = WORSE * if_sound + SOUGHT_LOSS * most.sum(axis=0)
        gain = np.minimum(lost * np.log(if_bad / if_sound) - (if_bad - if_sound), needed / LEAST_REVIEWS)
        tests["odds"] += gain * ~tests["is_lossy"]
        tests["rate"] = np.where(lost > 0, tests["lost"] / tests["probes"], tests["rate"])
        own = sent.sum(axis=0) * tests["rate"] * (1 - 1 / np.sqrt(tests["lost"] + 1))  # it may be so much less
        tests["mended"] = (tests["mended"] + own - lost * np.log1p(own / if_sound)).clip(0) * tests["is_lossy"]
        tests["odds"][(tests["mended"] > MENDED_ODDS) | (now - tests["lost_at"] > LONGEST_CLEAN_S)] = 0
        tests["is_lossy"] = tests["odds"] >= needed

    def _rates_beside(self, new: np.ndarray, racks: np.ndarray, sent: np.ndarray, seconds: float) -> np.ndarray:
        """The most that each NIC would lose, by whether marked, if it were like the others of its rack, which got the
        probes `sent`. That is by the last few seconds, or by this review alone, in which a fault may have begun."""
        lost = np.array([np.bincount(racks, own, len(self._sizes)) for own in new])
        worst = np.zeros_like(lost)
        np.maximum.at(worst, (np.arange(2)[:, None], racks), new)
        self._of_racks = math.exp(-seconds / SILENT_S) * self._of_racks + [lost - worst, sent]
        lately = (self._of_racks[0][:, racks] + 1 / RACK_MARGIN) / (self._of_racks[1][:, racks] + 1)
        lately[1] = np.minimum(lately[1], lately[0] + self._of_racks[0][1, racks] / (self._of_racks[1][1, racks] + 1))
        just_now = (lost[:, racks] - new) / (sent[:, racks] + 1)
        return 2 * self._site.fabric.levels * BACKGROUND + RACK_MARGIN * np.maximum(lately, just_now)

    def _marked(self, nics: np.ndarray, seconds: float, now: float) -> tuple[np.ndarray, np.ndarray]:
        """The marked probes since the last review: for those NICs, and for each rack."""
        places, fabric = self._evidence.places, self._site.fabric
        ports = places.of_port[self._site.graph.nic_port[nics], 0] + LEAVING
        racks = places.first[fabric.first_tor : len(fabric)] + WAY + DOWN
        to_nics, to_racks = (seconds * places.summed_rates(at, PROBES, now) for at in (ports, racks))
        return to_nics, to_racks


@hot
def _count(known, rows, new, slow_at):
    """Counts each NIC's losses. It leaves out those that copies place elsewhere, the ends of runs, which a host's
    policer takes, and replies that a known loud fault further on would often take with no copy."""
    for row in rows:
        loss = row["loss"]
        is_here = not is_placed(row) or row["path"][row["seen_at"]]["weights"][HOST] == 1
        is_here = is_here and not (is_placed(row) and unnamed_rate(known, row) > LOUD)
        if loss["nic"] >= 0 and loss["flags"] >= SLOW_HOST:
            slow_at[loss["nic"]] = row["at"]
        elif loss["nic"] >= 0 and not loss["flags"] & TAIL and is_here:
            new[int(not loss["flags"] & UNMARKED), loss["nic"]] += loss["events"]
