import numpy as np
import pytest

from hopsight.api.web.topology_index import TopologyIndex
from hopsight.api.web.views import Views
from hopsight.base.records import AlertEvent, Coverage, Tally
from hopsight.ledger.alerts.state import AlertState
from hopsight.status.coverage import Picture, Reading
from hopsight.status.curves import Curves


@pytest.mark.parametrize("minutes", [2, 20])
def test_an_alerts_page_outlasts_a_spell_in_which_its_peers_lose_nothing(site, minutes):
    """The localizer's count of their losses fades by a tenth twice a second, and never gets to 0."""
    alerts = AlertState().followed_by([AlertEvent(switch="tor-0-0", seq=1, state="firing", kind="loss", at=0)])
    curves, peers = Curves(), Tally(5 * 0.9 ** (120 * minutes), 1e6)
    for second in (1, 2):
        view = Coverage(np.zeros(0), np.zeros(0), rechecks={"tor-0-0": Tally(second, 1000 * second)}, peers=peers)
        curves.add(view, {"tor-0-0": 1}, second)
    views = Views(TopologyIndex(site.fabric), Picture(site.fabric, Reading(), alerts.open, 0), alerts, 0)
    (point,) = views.alert(alerts.last["tor-0-0"], curves).curve
    assert point.peers.estimate == 0, "or the chart's log scale would reach down to it"
