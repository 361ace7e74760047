# N998: A mended ToR that ends no IP-in-IP pages again, for 100% loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_loopbacks_that_a_tor_refuses_raise_no_page_while_its_replies_get_home`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:8200029` a ToR's outages on the way up ended at 29.8 s. At 35.3 s its alert paged again, for all its packets, and listed three loopbacks.

**Cause.** The ToR had never let a loopback through. With the fault's lost replies too, its uplinks read as dead, and they stayed so afterwards. While replies were being lost, the alert went by those.
Once none was, it fell back on the loopbacks.

**Fix.** Such a proof changes no alert, if no loopback has passed for 5 s, replies get home, and too few are lost there for a warning (`Events.shows_only_refusal`). That seed now has one page.
