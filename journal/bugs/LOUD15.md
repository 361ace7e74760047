# LOUD15: Without IP-in-IP, a spine that eats all replies is not paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss_on_links.py::test_a_spine_that_eats_all_replies_is_paged_without_ip_in_ip`
- **Found by:** a sweep of simulated campaigns

**How it showed.** `real-gear:64400002` had no page in 22 s. Nor had a small fabric with no other trouble.

| cause | fix |
| --- | --- |
| No copy shows where a reply went that was lost whole, so the screen did not suspect the spine | a link that loses nearly all, and cannot be proved, makes a suspect of its far end (`search/leads.py`) |
| Those replies are not among their links' probes, so a fault on each link fitted far better | those links are no rivals, since they are named from the spine too (`inference/own_links.py`) |
| With late copies, one of the spine's uplinks could have lost them all, since only the links at the last copy were counted | one link can lose no more than it carries, there too (`inference/rivals.py`) |
| All links look shut to loopbacks, so the spine was taken for switched off | not while routed probes keep coming down all its links (`evidence/steady_links.py`) |

With two and four pods the page comes after 1.4 and 2.5 s.
