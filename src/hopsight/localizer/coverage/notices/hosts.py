"""Hosts that are slow, silent or in another rack. A host is blamed only for what its link or a queue cannot cause."""

from collections.abc import Iterator
from functools import cached_property, lru_cache, partial

import numpy as np

from hopsight.localizer.coverage.notices.check import STEADY_S, Finding
from hopsight.localizer.coverage.notices.spans import spans
from hopsight.localizer.evidence.baseline import Baselines
from hopsight.localizer.tuning import ACTIVE_S, COPY_MARGIN, SILENT_S
from hopsight.plan.site import Site
from hopsight.prober.losses import LOOPBACKS_MS, SENT, SLOW_MS, TO_SLOW
from hopsight.topology.fabric import EGRESS_NONE, Fabric
from hopsight.topology.names import interface_of_nic, number_hosts

MOST_NAMED = 4  # hosts in one text
FINDINGS_KEPT = 1 << 14  # most stay the same for hours, and wording one is most of its cost
SLOW_NICS = 0.2  # chosen: of a rack's. Fewer do not explain why it is short of replies; loss on the way may
LONGEST_QUEUE_MS = 300  # chosen: no switch is thought to hold a packet for longer
WAKING_S = 2 * SILENT_S  # derived: a host that has just come on may stall for as long as any other
FULL_TALLY = 5  # measured: a port's tally has 9 copies, and about 4 once its mirror has lost most for ACTIVE_S
SILENCES = (  # a kind of notice, and what it says
    ("hosts_off", "nothing leaves it for {}: off, or the link is dead; those ports are not tested"),
    ("hosts_silent", "probes leave it for {}, not answering: the server or its link may be the cause"),
    (
        "hosts_silent",
        "{}: off, not answering, or the link is dead, which a ToR without egress copies cannot tell apart",
    ),
    (
        "host_port_silent",
        "no reply from {}, which answers on another port: check this port, its cable, NIC or firewall",
    ),
)
OFF, REACHED, UNSEEN, ONE_PORT = range(len(SILENCES))
KINDS = np.array([kind for kind, _ in SILENCES])


def name_ports(fabric: Fabric, nics: tuple[int, ...]) -> str:
    """Names hosts with their ports, for example: gpu4 (Ethernet8), gpu5 (Ethernet9)."""
    named = ", ".join(f"{fabric.nic_host[nic]} ({interface_of_nic(fabric, nic)})" for nic in nics[:MOST_NAMED])
    return named + f" and {len(nics) - MOST_NAMED} more" * (len(nics) > MOST_NAMED)


def _of_silent_ports(fabric: Fabric, key: int, nics: tuple[int, ...]) -> Finding:
    tor, silence = divmod(key, len(SILENCES))
    kind, text = SILENCES[silence]
    return Finding(kind, tor, text.format(name_ports(fabric, nics)), nics=nics)


class Hosts:
    def __init__(self, site: Site, baselines: Baselines, deliveries: np.ndarray, passed_at: np.ndarray) -> None:
        """The decider keeps `deliveries` and `passed_at` up to date. `deliveries` has, for each ToR and fading over
        SILENT_S, the census probes to its silent hosts with and without an egress copy. `passed_at` is when such a copy
        last showed a probe leaving by each port."""
        self._site, self._baselines, fabric = site, baselines, site.fabric
        self._deliveries, self._passed_at = deliveries, passed_at
        self.moved: dict[
            str, list[tuple[int, int]]
        ] = {}  # NICs and the ToRs they are under, as each analyzer last said
        # When each NIC was last found off; silent with all the others of its host; and silent while one answered.
        self._off_at, self._all_silent_at, self._alone_at = np.full((3, len(fabric.nic_host)), -np.inf)
        self._silence = np.zeros(len(fabric.nic_host), np.int8)  # in its last finding
        self._finding = lru_cache(FINDINGS_KEPT)(partial(_of_silent_ports, fabric))
        self._overloaded: set[int] = set()  # the ToRs, at the last look

    def strays(self) -> dict[int, int]:
        """The ToR of each NIC that is not where the topology has it."""
        return {nic: tor for found in self.moved.values() for nic, tor in found}

    def find(self, now: float) -> Iterator[Finding]:
        fabric, strays = self._site.fabric, self.strays()
        for nic, tor in strays.items():
            listed, (hosts, by_host, starts) = fabric.names[fabric.nic_switch[nic]], self._by_host
            text = f"{fabric.nic_host[nic]} is under it, but the topology has it under {listed}"
            yield Finding(
                "host_moved", tor, text, self._site.nodes + int(by_host[starts[hosts[nic]]])
            )  # one for a host
        yield from self._slow_racks(strays)
        yield from self._silent_ports(strays, now)

    def refutes(self, finding: Finding, now: float) -> bool:
        if not finding.nics:
            has_strays = finding.node in self._site.fabric.nic_switch[[*self.strays()]]
            return has_strays or finding.node in self._overloaded
        nics = np.array(finding.nics)
        is_over = ~self._baselines.is_unheard(nics) | (KINDS[self._silence[nics]] != finding.kind)
        return bool(is_over.any() or (finding.kind == "hosts_off" and self._is_reached(nics, now).any()))

    def _slow_racks(self, strays: dict[int, int]) -> Iterator[Finding]:
        """The findings about racks that answer late. Loopbacks visit no host, so their delay is the network's or the
        prober's. No loopback meets the queues at the hosts' own ports, so the hosts are blamed only for more than any
        queue could add."""
        fabric, baselines, sizes = self._site.fabric, self._baselines, np.diff(self._site.fabric.rack_start)
        # The late replies of a NIC that is really in another rack say nothing of this one.
        shares = baselines.hosts[:, TO_SLOW] / (baselines.hosts[:, SENT] + 1)
        shares -= np.bincount(self._site.rack_of[[*strays]], minlength=len(sizes)) / sizes.clip(1)
        racks = np.flatnonzero((shares > SLOW_NICS) & baselines.is_short_of_replies())
        delays = baselines.hosts[racks][:, [SLOW_MS, LOOPBACKS_MS]] / baselines.hosts[racks, TO_SLOW, None]
        self._overloaded.clear()
        for tor, (own_ms, looped_ms) in zip((fabric.first_tor + racks).tolist(), delays.tolist(), strict=True):
            share, delay_ms = round(shares[tor - fabric.first_tor], 1), float(f"{own_ms:.1g}")
            late = f"replies from about {share:.0%} of its hosts take up to about {delay_ms:,.0f} ms"
            if own_ms - looped_ms > LONGEST_QUEUE_MS:
                self._overloaded.add(tor)
                yield Finding(
                    "hosts_overloaded", tor, f"{late}, which is too long for a queue; loss there is found slowly"
                )
            elif 2 * looped_ms > own_ms:
                text = f"{late}, and so do some probes that visit no host: suspect a queue on the way, or the prober"
                yield Finding("slow_replies", tor, text)
            else:
                yield Finding("slow_replies", tor, f"{late}: the hosts may be the cause, or a queue on the way")

    def _is_reached(self, nics: np.ndarray, now: float) -> np.ndarray:
        """Whether a probe has lately been seen to leave for each NIC. A ToR makes no egress copy for a port that is
        down."""
        return self._passed_at[self._site.graph.nic_port[nics]] >= now - ACTIVE_S

    def _silent_ports(self, strays: dict[int, int], now: float) -> Iterator[Finding]:
        """Finds silent NICs that had a chance to answer, since their ToR has copied probes for them."""
        fabric, nics = self._site.fabric, self._baselines.silent_nics(now)
        if not len(nics):
            return
        tors = fabric.nic_switch[nics]
        for nic, tor in strays.items():
            tors[nics == nic] = tor
        delivered, undelivered = self._deliveries[tors].T
        has_egress, is_reached = fabric.egress[tors] != EGRESS_NONE, self._is_reached(nics, now)
        is_sure = self._baselines.is_past_a_stall(nics)
        silent, reached = np.bincount(tors)[tors], np.bincount(tors, is_reached)[tors]
        unreached, sizes = silent - reached, np.diff(fabric.rack_start)[tors - fabric.first_tor]
        are_most = 2 * silent > sizes + 1  # so many do not stall twice running by chance
        is_probed = delivered + undelivered >= silent
        is_off = is_probed & has_egress & ~is_reached & (undelivered > 2 * unreached)
        # If far more probes lack that copy than those ports were sent, the mirror is missing or delaying it.
        is_off &= undelivered < COPY_MARGIN * (unreached / silent) * (delivered + undelivered)
        is_off &= delivered >= 2 * reached  # or any port may by chance have had no copy
        is_off &= (reached == 0) | (delivered + undelivered >= FULL_TALLY * silent)  # or the mirror just turned lossy
        # A host that goes off while it is stalled was reached, but only in the time that a stall can last.
        is_still_on = is_reached & (self._passed_at[self._site.graph.nic_port[nics]] > self._baselines.stall_ends(nics))
        is_silent = is_probed & is_sure & (~has_egress | (is_still_on & (self._off_at[nics] < now - WAKING_S)))
        self._off_at[nics[is_off]] = now
        self._note_other_ports(nics, now)
        is_one_port = is_sure & (self._alone_at[nics] > now - STEADY_S) & (self._all_silent_at[nics] < now - WAKING_S)
        is_silent &= self._baselines.is_unbroken(nics) | are_most | is_one_port
        keys = tors * len(SILENCES) + np.select([is_one_port, is_off, has_egress], [ONE_PORT, OFF, REACHED], UNSEEN)
        found = np.flatnonzero(is_off | is_silent)
        found = found[np.argsort(keys[found], kind="stable")]
        self._silence[nics[found]], listed = keys[found] % len(SILENCES), tuple(nics[found].tolist())
        groups = np.unique(keys[found], return_index=True, return_counts=True)
        for key, first, count in zip(*(column.tolist() for column in groups), strict=True):
            yield self._finding(key, listed[first : first + count])

    @cached_property
    def _by_host(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Each NIC's host; the NICs in order of host; and where each host's begin among those."""
        hosts = number_hosts(self._site.fabric)[1]
        return hosts, np.argsort(hosts, kind="stable"), np.append(0, np.cumsum(np.bincount(hosts)))

    def _note_other_ports(self, nics: np.ndarray, now: float) -> None:
        """Notes whether the other ports of the silent NICs' hosts answer. Unprobed ports say nothing."""
        baselines, (hosts, by_host, starts) = self._baselines, self._by_host
        places, firsts = spans(starts[hosts[nics]], starts[hosts[nics] + 1])
        others = by_host[places]
        is_heard = baselines.is_probed[self._site.fabric.nic_switch[others]] & ~baselines.is_unheard(others)
        self._alone_at[nics[np.logical_or.reduceat(is_heard, firsts)]] = now
        self._all_silent_at[nics[np.logical_and.reduceat(np.isin(others, nics), firsts)]] = now
