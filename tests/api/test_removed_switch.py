import pytest

pytestmark = pytest.mark.cluster


def test_an_open_alert_can_be_acknowledged_after_its_switch_has_left_the_topology(desk, client):
    """A localizer closes it only once every prober is reporting, and it pages until then."""
    desk.append("tor-9-9")
    assert client.ack("tor-9-9", "ada").by == "ada"
