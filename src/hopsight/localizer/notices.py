"""Trouble that is not a switch's fault, in words."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import islice

import numpy as np

from hopsight.localizer.inference import Inference
from hopsight.localizer.mirrors import LATELY
from hopsight.messages import DELIVERED, UNDELIVERED
from hopsight.records import Notice
from hopsight.site import Site
from hopsight.topology.fabric import EGRESS_NONE

MOST_NOTICES, MOST_NAMES = 300, 4  # of one kind; in one notice
BLIND = "hopsight is blind: {}. It has slowed down to the census, and can alert on nothing."


def _listed(names: list[str]) -> str:
    return ", ".join(names[:MOST_NAMES]) + (f" and {len(names) - MOST_NAMES} more" if len(names) > MOST_NAMES else "")


class Notices:
    def __init__(self, site: Site, inference: Inference) -> None:
        self._site, self._inference = site, inference

    def _notice(self, kind: str, node: int, text: str) -> Notice:
        return Notice.model_validate({"kind": kind, "switch": self._site.name_of(node), "text": text})

    def all(self, flagged: dict[str, np.ndarray], maintenance: list[int], now: float) -> list[Notice]:
        """`flagged` has the nodes with each of the kinds of notice that coverage works out."""
        texts = {
            "hosts_overloaded": "its hosts answer late or not at all, so loss at their ports is found only slowly",
            "last_hop_loss": "probes vanish between it and its hosts, and either could be the cause",
            "unobserved_loss": "probes are being lost here, but no mirror shows by which switch",
            "ambiguous_loss": "probes are being lost here, by this switch or by its neighbours: the evidence fits both",
        }
        kinds = [
            self._links(),
            self._hosts(now),
            self._moved(),
            self._probers(),
            (
                self._notice("maintenance", node, "it is in maintenance, so its loss raises no alert")
                for node in maintenance
            ),
        ]
        found = [notice for kind in kinds for notice in islice(kind, MOST_NOTICES)]
        return found + [
            self._notice(kind, node, texts[kind])
            for kind, nodes in flagged.items()
            for node in nodes[:MOST_NOTICES].tolist()
        ]

    def _links(self) -> Iterator[Notice]:
        site, links, is_known = self._site, self._inference.links, self._inference.faults.is_known
        ends = {tuple(sorted((int(site.graph.owner[port]), int(site.graph.peer[port])))) for port in links.shut()}
        for node in sorted(links.unreachable & {end for link in ends for end in link}):
            yield self._notice("out_of_service", node, "all of its links are shut, and routing goes round it")
        for upper, lower in sorted(ends):
            if links.unreachable.isdisjoint((upper, lower)):
                yield self._notice(
                    "link_shut", upper, f"its link to {site.name_of(lower)} is shut, and routing goes round it"
                )
        for node in sorted({*links.refusing, *links.policed} - links.unreachable):
            does = "does not end" if node in links.refusing else "polices"
            if not is_known[node]:
                yield self._notice("decap_limited", node, f"it {does} IP-in-IP, so only routed probes test it")

    def _hosts(self, now: float) -> Iterator[Notice]:
        """Silence is put down to the hosts only where the copies show that probes get as far as their ToR."""
        fabric, inference, by_tor = self._site.fabric, self._inference, defaultdict[int, list[int]](list)
        moved = {nic: tor for found in inference.mirrors.moved.values() for nic, tor in found}
        silent = inference.baselines.silent_nics(now)
        for nic, tor in zip(silent.tolist(), fabric.nic_switch[silent].tolist(), strict=True):
            by_tor[moved.get(nic, tor)].append(nic)
        for tor, nics in sorted(by_tor.items(), key=lambda item: -len(item[1])):
            delivered, undelivered = inference.mirrors.tallies[LATELY, tor, [DELIVERED, UNDELIVERED]].tolist()
            if (inference.faults.is_known[tor] and inference.faults[tor].rate > 0.5) or delivered + undelivered < len(
                nics
            ):
                continue
            hosts = _listed(list(dict.fromkeys(fabric.nic_host[nic] for nic in nics)))
            if fabric.egress[tor] == EGRESS_NONE:
                yield self._notice("hosts_off", tor, f"{hosts}: off or not answering, so those ports are not tested")
            elif undelivered > 0.3 * len(nics) + 0.1 * delivered:
                yield self._notice(
                    "hosts_off", tor, f"{hosts}: off, since nothing leaves for them; those ports are not tested"
                )
            else:
                yield self._notice("hosts_silent", tor, f"{hosts}: probes reach them, and they do not answer")

    def _moved(self) -> Iterator[Notice]:
        fabric = self._site.fabric
        for nic, tor in sorted({pair for found in self._inference.mirrors.moved.values() for pair in found}):
            listed = fabric.names[fabric.nic_switch[nic]]
            yield self._notice(
                "host_moved", tor, f"{fabric.nic_host[nic]} is under it, but the topology has it under {listed}"
            )

    def _probers(self) -> Iterator[Notice]:
        faults = self._inference.faults
        for node in range(len(self._site.fabric), self._site.nodes):
            if faults.is_known[node]:
                yield self._notice(
                    "prober_loss", node, f"its own NIC or machine loses about {faults[node].rate:.2%} of probes"
                )
