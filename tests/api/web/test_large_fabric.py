"""The console in Chromium, over a fabric that is too large to draw whole."""

import pytest
from playwright.sync_api import expect

from hopsight.api.web.maps import MOST_DRAWN

pytestmark = pytest.mark.cluster
DESK_SHAPE = {
    "pods": 12,
    "tors_per_pod": 16,
    "leaves_per_pod": 2,
    "spines_per_plane": 10,
    "borders": 2,
    "hosts_per_tor": 2,
}
LONG = {"timeout": 60_000}


def test_a_pods_map_shows_the_worst_of_the_spines_that_it_draws_as_one(page, desk):
    assert len(desk.fabric) > MOST_DRAWN
    desk.append("spine-1-7", peer="leaf-11-1")
    page.goto(f"http://{desk.addresses[0]}")
    expect(page.get_by_text(f"of {len(desk.fabric)} switches watched")).to_contain_text(
        "1 not yet acknowledged", **LONG
    )
    page.goto(f"http://{desk.addresses[0]}/#/fabric")
    page.get_by_role("link", name="pod-11", exact=True).click(**LONG)
    expect(page.locator(".map li")).to_have_count(2 + 2 + 16, **LONG)
    expect(page.locator(".map path.critical")).to_have_count(1, **LONG)
    page.locator(".map ul").get_by_role("link", name="spine-1-7 +9").click(**LONG)
    expect(page.locator("h1")).to_contain_text("spine-1-7", **LONG)
