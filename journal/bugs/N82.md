# N82: A link that has just been shut pages, beside quiet loss at one of its ends

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[shut-link]`
- **Known issue:** A link that is shut while the switch at one end is losing packets can be paged as a bad link.

**How it showed.** In `production:2600106` a border loses 0.1% on its way down, and every mirror is policed. Its link to a spine is shut at 4.15 s. At 6.8 s
that sound spine is paged for 92% on the link, and the three probes listed are loopbacks that died on the shut link.

It hangs on the moment. On later code the spine is paged if the link is shut at 3.0 or 4.5 s, and not at 3.6, 3.9 or 4.15 s. The test is the seed
cut to 7 s, with 4.5 s. No page came in three runs without the seed's other faults.

It was not traced, and no fix was tried.
