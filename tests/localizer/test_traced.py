"""Which flows of known path are chosen to try a switch that no loopback visits."""

import numpy as np

from hopsight.cluster.messages import LOSS, UNMARKED
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.traced import TracedFlows
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN

LEAF = "leaf-0-0"


def chosen(site: Site, *lost: tuple[str, str, str], tried: str = LEAF) -> list[tuple[str, str, str]]:
    """The flows that try one switch, of those that were lost by these spines, leaves and ToRs, each to another NIC."""
    number, traced, losses = site.fabric.number, TracedFlows(site), np.zeros(len(lost), LOSS)
    losses["flags"], losses["hops"], losses["outward_hops"], losses["nic"] = UNMARKED, 8, 4, range(len(lost))
    for loss, names in zip(losses, lost, strict=True):
        down = [number[name] for name in ("border-0", *names)]
        loss["path"][:8] = down + down[::-1]
    traced.add(losses, losses, 10.0)
    return sorted(lost[nic] for nic, _ in traced.through(number[tried], Aim(DOWN, 0)))


def test_none_leads_to_a_rack_that_loses_far_more_than_the_others(site: Site) -> None:
    lossy = [(f"spine-{plane}-{spine}", f"leaf-0-{plane}", "tor-0-0") for plane in (0, 1) for spine in (0, 1)] * 5
    others = [(spine, LEAF, tor) for spine in ("spine-0-0", "spine-0-1") for tor in ("tor-0-1", "tor-0-2")]
    assert chosen(site, *lossy, *others) == others


def test_a_link_that_lost_nearly_all_of_them_gets_no_more_than_another(site: Site) -> None:
    by_bad, by_sound = ([(spine, LEAF, f"tor-0-{tor}") for tor in range(3)] for spine in ("spine-0-0", "spine-0-1"))
    assert [spine for spine, _, _ in chosen(site, *by_sound, *by_bad * 4)].count("spine-0-0") <= len(by_sound)


def test_a_top_switch_gets_several_though_no_path_says_which_prober_sent_them(site: Site) -> None:
    lost = [(f"spine-{plane}-{spine}", f"leaf-0-{plane}", "tor-0-0") for plane in (0, 1) for spine in (0, 1)]
    assert chosen(site, *lost, tried="border-0") == lost
