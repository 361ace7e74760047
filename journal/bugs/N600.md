# N600: A stalled rack's ToR is named for replies that a border dropped

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/analyzer/test_evidence.py::test_a_slow_hosts_other_replies_vouch_for_no_mirror_and_show_no_queue`, `::test_a_slow_hosts_reply_is_not_placed_before_its_copies_have_had_time_to_come`, `tests/localizer/test_stalled_rack_lossy_mirror.py::test_a_late_reply_may_have_passed_a_mirror_that_has_mended_since`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:6400032` the hosts of `tor-0-2` were stalled for up to 6 s, `border-2` dropped all on its way up, and every mirror was policed.
At 1d6fff3 the ToR got a warning for congestion, and at d36042b a page for loss. It had dropped none of the probes that either listed.

**Cause.** A slow host's replies were read as if they had been sent back to back, at the time of their probes. That was wrong in three ways.

1. One reply of a run that was copied all the way to the border vouched for each mirror, though the others had passed seconds apart. Several that lacked their copies looked like a full queue.
2. A reply that left its host just before a look had only its first copy in, and was told of as lost there.
3. A mirror that had been overrun when the reply passed was judged as it was at the look, a second later.

**Fix.** Each late reply stands alone, as a sprayed one does. One whose first copy came while the look was waiting is left for the next look.
And in a later look, a mirror that has had a gap since the round was sent is taken at its worst. Each has a test that fails without it.
With four stalled racks under trial beside such a border, and no policer, the replies placed at a ToR went from 29 to 0. The seed no longer names the ToR.

**Cost.** The analyzer copies 4 bytes for each marked probe at each look. A reply that is left for a look that never comes is not counted; that takes its first copy coming in the few tens of milliseconds before a round's last look.

**What it uncovered.** [N603](N603.md).
