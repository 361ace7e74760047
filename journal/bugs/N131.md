# N131: A line chip that drops everything and its copies is missed, and sound leaves are paged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[dead-chip-pages-leaf]`, `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[dead-chip-reads-healthy]`
- **Found by:** a sweep of new seeds

**How it showed.** In `loud:2600000` every mirror is policed to 20,000 copies a second. From 2.7 s one chip of `spine-1-1` drops all that leaves it upwards,
and the copies too. It is never alerted. `leaf-1-1` is paged at 8.7 s and `leaf-0-1` at 15.2 s, each for 9%. Both are sound, and both are below that spine.
Neither dropped any of the probes that its alert lists.

With only the policers and the chip, no leaf is paged in 16 s. The chip is still missed, and its spine reads healthy once, at 14 s: that is the test's case
`dead-chip-reads-healthy`.

**Cause.** Loopbacks that vanished in the spine could also have died on its uplinks, with the spine's copy lost to the policer. So they counted against
those links. No routed probe was seen to die there, since none left a copy, and the links read as shut. Loopbacks that are bound for a shut link are no evidence,
which left only the lost replies, last seen at the leaves. There was a rule for links whose loopbacks vanish before them, but it counted only runs lost while the mirror
missed nearly nothing, and it forgot its finding at the next death.

**Fix.** Each run that leaves no copy at a link's own switch counts by how likely it was to leave one, and each that does leave one counts against. Once that is sure,
and the link passes loopbacks the other way, it is no longer taken to stop them, until one passes it or copies show again. Replies whose next hop no copy showed are not
put on a leaf while such a link lies ahead of them.

Both tests failed without the fix. With it the chip is paged after 1.8 and 3.3 s, and no leaf is.
