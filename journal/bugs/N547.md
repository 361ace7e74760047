# N547: The cluster says `ready` while an analyzer's start still leaves lost probes undecided

- **State:** fixed
- **Kind:** other
- **Test:** `tests/analyzer/test_waiting.py::test_an_analyzer_says_that_it_is_joining_for_as_long_as_its_start_leaves_lost_probes_undecided`, `tests/api/test_api.py::test_the_cluster_is_not_ready_while_an_analyzer_that_has_just_started_takes_over_its_share`
- **Found by:** the test suite

**How it showed.** `test_a_fault_pages_within_10_s_and_shows_in_prometheus_and_in_sql` failed once, at 52b0775. It begins a fault as soon as the cluster is
ready. The page came in 0.9 s, and none of its three probes had the outcome `network_timeout`.

**Cause.** When an analyzer comes or goes, switches and batches change hands, and for 1.2 s a missing copy proves nothing. Probes lost then are rightly
`insufficient_evidence`. But `ready` waited only for the analyzer's first report. With one analyzer started after the others, it came up to 0.8 s before the handover's end
in three starts of four, and one of those alerts listed an undecided probe. The failed run's own record was not kept, so this is its likely cause, and not a proved one.

**Fix.** An analyzer reports `joining_seconds`, and the cluster is not ready until that is 0. The test is unchanged.

**Cost.** After an analyzer's start, `ready` comes up to 2 s later. Alerts do not wait for it.

**What remains, by design.** A capture that overflows has the same effect on outcomes, as [documented](../../docs/outcomes.md). That was seen in one start of 19 with the whole cluster on two cores.
