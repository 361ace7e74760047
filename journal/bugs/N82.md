# N82: A link that has just been shut pages, beside quiet loss at one of its ends

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[shut-link]`, `tests/localizer/test_loud_neighbours.py::test_a_link_that_routing_goes_round_one_way_is_not_dead_the_other_way_beside_a_troubled_one`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:2600106` a border loses 0.1% on its way down, and every mirror is policed. Its link to a spine is shut at 4.15 s. At 6.8 s
that sound spine is paged for 92% on the link, and the three probes listed are loopbacks that died on the shut link.

It hangs on the moment. On later code the spine is paged if the link is shut at 3.0 or 4.5 s, and not at 3.6, 3.9 or 4.15 s. The test is the seed
cut to 7 s, with 4.5 s. No page came in three runs without the seed's other faults.

**Cause.** Not the quiet loss. Another spine below that border was dropping everything, and its links read as shut: the border's mirror was policed, so only half
of the routed probes that died there were seen to. The next link to stop was then given all those deaths.

**Fix.** A link is expected to show only as many routed deaths as its switch's policer lets copies through. That share is known roughly, so a link moves towards dead
only if it would with less of it, and towards shut only if it would with all of it. And beside another troubled link, one that routing goes round in one direction
is not named as dead in the other. Both tests failed without the fix.

**What failed.** Taking the mirror's latest share at its word. It is measured on long runs, which a policer cuts more than it does short ones, and the shut link read as dead again.
