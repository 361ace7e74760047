"""Which flows of known path are chosen to try a switch that no loopback visits."""

import numpy as np

from hopsight.cluster.messages import LOSS, UNMARKED
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.traced import TracedFlows
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN


def test_none_leads_to_a_rack_that_loses_far_more_than_the_others(site: Site) -> None:
    fabric, traced = site.fabric, TracedFlows(site)
    tors = ["tor-0-0"] * 20 + ["tor-0-1", "tor-0-1", "tor-0-2", "tor-0-2"]
    losses = np.zeros(len(tors), LOSS)
    losses["flags"], losses["hops"], losses["outward_hops"] = UNMARKED, 8, 4
    for number, (loss, tor) in enumerate(zip(losses, tors, strict=True)):
        plane = int(number < 10)
        down = [fabric.number[name] for name in ("border-0", f"spine-{plane}-{number % 2}", f"leaf-0-{plane}", tor)]
        loss["path"][:8], loss["nic"] = down + down[::-1], fabric.rack_start[down[-1] - fabric.first_tor] + number % 2
    traced.add(losses, losses, 10.0)
    flows = traced.through(fabric.number["leaf-0-0"], Aim(DOWN, 0))
    assert sorted(fabric.names[fabric.nic_switch[nic]] for nic, _ in flows) == tors[20:]
