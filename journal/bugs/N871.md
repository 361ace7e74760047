# N871: Heavy random loss at a leaf is called a black hole

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_heavy_loss_is_none_though_far_more_routed_flows_die_whose_halving_no_copy_would_show`
- **Found by:** cutting down a seed of [N325](N325.md)

**How it showed.** In `beside-loud:8100016` a leaf lost 84% on its way down, and was paged as a black hole.

**Cause.** Random loss gives itself away by taking one probe of a repeat and not the other. At a leaf that shows only for loopbacks, but the 115 that were halved were set against all 2,708 deaths, most of them routed.

**Fix.** For loud loss they are also set against the 490 deaths whose halving would have shown (`flows._kills_flows`). That seed is now paged as `loss`, and passes every check. The test fails without the fix.

**Cost.** None was measured. Behind that seed's policed mirrors the page gives 55%, which is within the promise.
