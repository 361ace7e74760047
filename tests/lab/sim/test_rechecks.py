"""The console draws an alert's loss over time from the running totals in each view."""

import numpy as np

from hopsight.localizer.publisher import Publisher
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 4}
LOSS = {"at": 2, "kind": "loss", "switch": "tor-0-1", "rate": 0.001, "direction": "down"}


def test_an_open_alerts_totals_keep_growing_and_give_its_loss(monkeypatch) -> None:
    publish, readings = Publisher.publish, []

    def noted(publisher, view, now):
        readings.extend((now, *tally) for tally in view.rechecks.values())
        publish(publisher, view, now)

    monkeypatch.setattr(Publisher, "publish", noted)
    fields = {"seed": 1, "duration": 30, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": [LOSS]}
    Simulation(Scenario.model_validate(fields)).run()
    at, lost, probed = np.array(readings).T
    assert np.diff(lost).min() >= 0 and np.diff(probed).min() >= 0
    assert np.diff([at[0], *at[1:][np.diff(probed) > 0], at[-1]]).max() < 2
    assert 0.0007 < lost[-1] / probed[-1] < 0.0013
