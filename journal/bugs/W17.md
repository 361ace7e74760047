# W17: Probes that firewalled hosts ignored are `network_timeout`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/analyzer/test_verdict.py::test_large_copies_from_before_the_way_grew_too_narrow_do_not_speak_for_later_ones`, `tests/analyzer/test_outcomes.py::test_a_changed_probe_excuses_its_silent_host_only_if_its_checksum_fails`

**How it showed.** 9,147 such probes in `real-gear:400006`, and 27,592 in `real-gear:700006`.

**Cause.** There were two. In the first, the way to the analyzers had become too narrow for large copies. Above hosts that never answer
no later copy is known to have been due, so a few old ones spoke for the mirror for minutes. In the second, a border changed payloads
but kept their checksums. Any change was taken to excuse the host's silence, though a host answers such a probe.

**Fix.** A mirror speaks for a large probe only if it has copied a large one in the same batch. The capture checks each whole copy's TCP
checksum, and a changed probe is the network's loss only if that failed; otherwise it is judged by where its copies stop.

**Cost.** One more pass over each probe's copy, which was not measured. A few more lost large probes are `insufficient_evidence`. The
last bit of a copy's digest has a new meaning between analyzers: while old and new ones are mixed, payloads can read as changed, so
upgrade them together.
