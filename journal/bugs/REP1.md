# REP1: At full size, the slowest answers of `between` and `drain-check` take over a second

- **State:** fixed
- **Kind:** late
- **Test:** `tests/repair/test_timeline_store.py::test_a_second_question_decodes_only_the_stretch_that_has_changed`, and `benchmarks/repair_drill.py`

**How it showed.** With four clients during a drill, the worst took 1.9 and 1.2 s. The medians were under 0.5 and 0.2 s. See [the timeline](../timeline.md).

**Cause.** The api node worked on every standing notice several times a second, and each question read and decoded the whole day.

**Fix.** What has not changed is kept. The worst answers then took 0.88 and 0.68 s.
