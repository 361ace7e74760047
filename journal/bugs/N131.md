# N131: A line chip that drops everything and its copies is missed, and sound leaves are paged

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[dead-chip-pages-leaf]`
- **Known issue:** Under policed mirrors, a spine's line chip that drops all on its way up, copies included, may get no alert: sound leaves below it can be paged instead, or the spine can read healthy.

**How it showed.** In `loud:2600000` every mirror is policed to 20,000 copies a second. From 2.7 s one chip of `spine-1-1` drops all that leaves it upwards,
and the copies too. It is never alerted. `leaf-1-1` is paged at 8.7 s and `leaf-0-1` at 15.2 s, each for 9%. Both are sound, and both are below that spine.
Neither dropped any of the probes that its alert lists.

With only the policers and the chip, no leaf is paged in 16 s. The chip is still missed, and its spine reads healthy once, at 14 s: that is the test's case
`dead-chip-reads-healthy`.

**Cause.** Not traced. Presumably the lost replies are last seen at the leaves, and the policers make the spine's missing copies look usual. No fix was tried.
