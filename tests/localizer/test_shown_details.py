"""An alert gives a direction, a kind or a place only as far as the probes that bear on it have shown it."""

import numpy as np

from hopsight.base.records import AlertEvent
from hopsight.cli import display
from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.events import Events
from hopsight.localizer.search.trial import Aim
from hopsight.topology.graph import DOWN

TOR, LEAF = "tor-1-1", "leaf-1-1"


def said_of(bench, switch: str) -> AlertEvent:
    return Events(bench.evidence).of(bench.verdict(switch), Aim(DOWN, 0), bench.now)


def test_only_damaged_probes_show_the_direction_of_corruption(bench) -> None:
    """Loopbacks that turn at a ToR go both down and up. A few plain losses on the way down do not say on which."""
    bench.drop(TOR, 0.003, behind="leaf-*")
    bench.probe(bench.loopbacks(TOR) * 4 + bench.to_hosts(TOR), 2, rate=8000)
    assert said_of(bench, TOR).direction == "down"
    losses = bench.evidence.log.since(0)["loss"]
    losses["flags"][losses["nic"] < 0] = CORRUPTED
    assert said_of(bench, TOR).direction == "any"


def test_a_probe_that_is_lost_further_on_with_the_copies_between_looks_the_same_and_alerts_say_so(
    new_bench, capsys
) -> None:
    here, further_on = new_bench(), new_bench()
    route = here.loopbacks(LEAF)[0]
    here.drop(LEAF, 1, ahead="spine-*")
    further_on.drop("border-*", 1, behind="spine-*", eats_copy=True)
    own, stray = (bench._trace(route, 1, 1, False, True)[0] for bench in (here, further_on))
    assert not np.array_equal(own, stray)
    stray["seen"] ^= 3 << 2 * (len(route) - 2)  # the spine's copies, on the way home, are lost too
    assert np.array_equal(own, stray)

    here.drops = [here.drops[0]._replace(rate=0.003)]
    here.probe(here.loopbacks("leaf-[01]-*"))
    display.show_evidence(said_of(here, LEAF))
    assert "may have been lost further on" in " ".join(capsys.readouterr().out.split())
