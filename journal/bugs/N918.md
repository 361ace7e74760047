# N918: One of an alert's listed probes was lost by another switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_listing.py::test_no_probe_is_listed_that_was_lost_two_hops_on_with_the_copies_between` and `::test_one_whose_own_copies_between_were_lost_is_listed_only_as_where_its_copies_stop`
- **Found by:** the outside check of the promises

**How it showed.** In `python -m audit stutters --seed 77004`, at 1b60eb5, a ToR was rightly paged for 0.1%. Two of its three probes were its own. The third was background loss at a spine, two hops on (P15).

**Cause.** Presumably the copies from the switch between were lost too; that run's copies were not kept. Such a probe leaves the very same trace as one that the accused dropped, as the test shows.

**An attempt that was dropped.** To list only probes whose run shows the next mirror working ([rule 4](../exit-rules.md)). It passed the first test, whose strays were all single probes. But a copy is lost by chance in a long run too:
sweeps had 2 strays in 732 listed probes with the rule, and 2 in 663 without.

**First closed by wording.** The command line and the alert's page now say that a listed place is by the copies, and that a probe may have been lost further on. The first test asked for one of two worlds with the same trace, and was replaced.
The outside check still counts every stray.

**Fix.** The first test is back. A probe whose run shows the next mirror working is listed before one whose run does not. Unlike rule 4, that refuses no proof. It keeps out the probes that met a gap in the copies.

**What is left.** A probe whose own copies alone were lost leaves the same bytes as a true one, so no choice can leave it out.
Before this fix, 77 simulated runs listed 3,061 probes in right alerts. None was lost beyond its boundary; four were background loss of the neighbour at that boundary.

**Closed by a weaker statement.** The API's schema and the runbook now say that a listed probe's boundary is where its copies stop, and who may then have dropped it. That is true of a stray too.
