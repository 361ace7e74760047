# N984: An alert that grows after an acknowledgement and a restart lists no probes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_several_links.py::test_an_acknowledged_cable_keeps_its_evidence_when_a_restarted_localizer_adds_another`

**How it showed.** One link was alerted and acknowledged, the localizer restarted, and a second link failed. The new page had no evidence for the first link, and none of its own if that was the graver.

**Cause.** A localizer that starts reads only each switch's last event, and an acknowledgement has no `evidence`.

**Fix.** An acknowledgement keeps it in `acknowledged_evidence`; readers that count `evidence` see no change. Reading the event before it was the other way, but no key gives its position.
An acknowledgement that an earlier release wrote still has none.
