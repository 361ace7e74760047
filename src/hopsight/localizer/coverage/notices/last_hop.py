"""Loss between a ToR and its hosts, where no copy shows which of them it is: in the whole rack, or at single ports."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np

from hopsight.base.jit import hot, signed
from hopsight.base.records import Reason
from hopsight.cluster.messages import DELIVERED, SLOW_HOST, UNDELIVERED, UNMARKED, WHOLE_RUN
from hopsight.localizer.coverage.notices.check import Finding
from hopsight.localizer.coverage.notices.ports import PortLoss, of_lossy_ports
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import unnamed_rate
from hopsight.localizer.evidence.losses import HOST
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.places import PROBES, WAY
from hopsight.localizer.evidence.policers import REPLIES
from hopsight.localizer.tuning import ACTIVE_S, KNOWN_MARGIN, QUIET_SHARE, SILENT_S
from hopsight.topology.graph import DOWN

MISSING_MARGIN = 4  # chosen: a reply's copies may all be missing so many times as often as their mean says
LIKE_SEEN = 1 / 2  # chosen: replies that lack their copy count for at most this share of those that have it
EXCESS = 4  # chosen: marked losses in SILENT_S, beyond those of quiet loss, that are more than chance
MOST_EXCESS = 4 * EXCESS  # derived: so many fade in 4 s, and the notice's gap then ends it within 20 s of the loss


class LastHop:
    def __init__(
        self, evidence: Evidence, reasons: np.ndarray, strays: Callable[[], dict[int, int]], now: float
    ) -> None:
        self._evidence, self.ports, self._faded_at = evidence, PortLoss(evidence, now), -math.inf
        self._site, self._reasons, self._strays = evidence.site, reasons, strays
        self._with_lossy_ports: set[int] = set()  # the ToRs, at the last look
        self._at_hosts = np.zeros((self._site.nodes, 2))  # fading: marked runs lost at its hosts; probes sent to them
        # For each switch, by how many those losses exceed quiet loss: as they fade, and since they last did not.
        self._lately, self._excess = np.zeros((2, len(self._site.fabric)))
        self._viewed_at = -math.inf
        self._leapt_at = np.full(len(self._site.fabric), -np.inf)  # when they last did so all at once
        # A reply that a ToR's partner drops with its copies seems lost at its host, until that fault has been proved.
        is_paired = self._site.fabric.partner != np.arange(len(self._site.fabric))
        self._lasting_s = np.where(is_paired, ACTIVE_S, SILENT_S / 2)

    def add(self, rows: np.ndarray) -> None:
        evidence, quiet = self._evidence, QUIET_SHARE * self._site.promise.loss
        _count_at_hosts(evidence.known, rows, evidence.mirrors.shares, quiet, self._at_hosts)
        self.ports.add(rows)

    def review(self, now: float) -> None:
        """Updates the loss at the hosts' ports. A standby makes no views. Its sums must fade all the same, or it would
        take over with losses long past."""
        self.ports.review(now)
        if now - self._viewed_at > SILENT_S:
            self._weigh(now)

    def find(self, now: float) -> Iterator[Finding]:
        fabric, strays, by_tor = self._site.fabric, self._strays(), defaultdict[int, dict[int, float]](dict)
        for nic, rate in zip(*(column.tolist() for column in self.ports.lossy()), strict=True):
            if nic not in strays and not self._is_explained(nic):
                by_tor[int(fabric.nic_switch[nic])][nic] = rate
        self._with_lossy_ports = {*by_tor}
        yield from (of_lossy_ports(fabric, tor, rates) for tor, rates in by_tor.items())
        for tor in np.flatnonzero(self._reasons == Reason.last_hop_loss).tolist():
            yield Finding("last_hop_loss", tor, Reason.last_hop_loss.sentence)

    def refutes(self, finding: Finding, now: float) -> bool:
        if finding.nics:  # a port's test ends only on evidence, so it needs no more time
            return finding.node not in self._with_lossy_ports
        is_partners = self._reasons[self._site.fabric.partner[finding.node]] == Reason.alert_open
        return bool(is_partners) or self._reasons[finding.node] in (Reason.alert_open, Reason.maintenance)

    def _is_explained(self, nic: int) -> bool:
        """Whether a NIC's loss is explained by a fault proved at its port, or by hosts that limit their replies."""
        evidence, tor = self._evidence, self._site.fabric.nic_switch[nic]
        is_proved = (
            evidence.known.faults["rate"][tor] and evidence.known.faults["port"][tor] == self._site.graph.nic_port[nic]
        )
        return bool(is_proved or np.isfinite(evidence.policers.limits[REPLIES, tor]))

    def in_whole_rack(self, now: float) -> np.ndarray:
        """For each switch, whether its hosts together lose more than quiet loss."""
        seconds, self._viewed_at = min(now - self._viewed_at, SILENT_S), now
        self._evidence.mirrors.tallies[:, DELIVERED : UNDELIVERED + 1] *= math.exp(-seconds / SILENT_S)
        return self._weigh(now)

    def _weigh(self, now: float) -> np.ndarray:
        """When a loud fault begins above it, the replies that lack its copy are told of at once, and
        those that make up for them only at a second look. So a sudden excess must last."""
        places, seconds, self._faded_at = self._evidence.places, min(now - self._faded_at, SILENT_S), now
        self._at_hosts[:, 1] += seconds * places.summed_rates(places.first[:-1] + WAY + DOWN, PROBES, now)
        news = self._beyond_quiet() - self._lately
        self._leapt_at[(news > EXCESS / 2) & (self._lately < EXCESS / 2)] = now
        self._at_hosts *= math.exp(-seconds / SILENT_S)
        is_lasting = now - self._leapt_at > SILENT_S
        self._at_hosts[: len(news)] /= np.maximum(is_lasting * self._beyond_quiet() / MOST_EXCESS, 1)[:, None]
        self._lately, if_due = self._beyond_quiet(), self._site.promise.loss * self._at_hosts[: len(news), 1]
        # With few probes the promised loss takes too few in so short a time, and a cumulative sum must tell.
        self._excess = (self._excess + news).clip(0, 2 * EXCESS) * (if_due < 2 * EXCESS) * (if_due > 1 / EXCESS)
        is_beyond = (self._lately > EXCESS) | ((self._excess > EXCESS - 1) & (self._lately > EXCESS / 2))
        return np.asarray(is_beyond & (now - self._leapt_at > self._lasting_s))

    def _beyond_quiet(self) -> np.ndarray:
        lost, probed = self._at_hosts[: len(self._site.fabric)].T
        return np.asarray(lost - QUIET_SHARE * self._site.promise.loss * probed)


@hot
def _count_at_hosts(known, rows, shares, quiet, at_hosts):
    """Counts losses at hosts, less the replies that were lost further on and only lack their copies. Where known faults
    leave such copies too, each counts for so little that the sum is above the `quiet` rate only if the hosts' own share
    is. So it does where the ToR misses many copies, since few replies are then seen to be lost further on."""
    for row in rows:
        loss, tor = row["loss"], row["path"][row["loss"]["outward_hops"]]["node"]
        if loss["nic"] >= 0 and loss["flags"] < SLOW_HOST and not loss["flags"] & UNMARKED:
            hops_back, missing = row["seen_at"] - signed(loss["outward_hops"]), shares[tor, 0, ANY_COPY]
            own = quiet / (quiet + KNOWN_MARGIN * (row["explained"] + unnamed_rate(known, row)))
            own *= min((1 - missing) / max(missing, 1e-9) * LIKE_SEEN, 1.0)
            at_hosts[tor, 0] += loss["events"] * own * (row["path"][row["seen_at"]]["weights"][HOST] == 1)
            apart = loss["events"] if loss["flags"] & WHOLE_RUN else loss["probes"]  # each may lack its copies alone
            at_hosts[tor, 0] -= apart * (hops_back > 0) * min(MISSING_MARGIN * missing ** max(hops_back, 1), 1.0)
