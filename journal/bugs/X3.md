# X3: Stalled hosts and a lossy mirror page a sound ToR

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_stalled_rack_lossy_mirror.py::test_a_mirror_is_judged_as_it_was_when_the_probes_were_sent`, `tests/lab/sim/test_sound_switches.py::test_stalled_racks_whose_mirrors_mend_page_nobody`

**How it showed.** `innocent:700008` paged `tor-0-3` for 43% loss, 0.75 s after its mirror had stopped losing 95% of its copies.

**Cause.** A probe to a slow host is told of a second late. Its missing copy was judged by the mirror's loss at that later
moment, when the mirror was sound again. So it seemed that the ToR had dropped the probe with its copy. The fix for M5
only took away a rival that had happened to hide this, and it stays.

**Fix.** Each mirror's loss is also kept by the quarter of a second in which the probes were sent. At the ToR, a probe that is told of late
is judged by the worse of then and now. If no probe measured the mirror then, it may have lost anything.

**Cost.** A ToR that does not number its copies, whose hosts all stall and which no loopback passes, can no longer be named by
missing copies alone. Nothing tells that from a lossy mirror.

**Attacked.** A ToR that ate 1% above stalled hosts, a second after its mirror had mended, was alerted in 0.5 s.
