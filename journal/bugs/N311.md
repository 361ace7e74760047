# N311: An analyzer that is cut off from the other nodes alone keeps its share of the copies

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/analyzer/test_solitude.py::test_an_analyzer_stands_aside_only_when_it_is_of_no_use`
- **Found by:** a tester of the core

**How it showed.** On real processes, with its control network cut or a wrong secret: 9 of 26 switches were unobserved, and 3 of 5 faults of 0.1% were
never alerted. The drills' `cut` cuts every network at once, so they did not show it.

**Cause.** It went on answering its health check, so switches went on sending it copies.

**Fix.** It fails the check once it has for 1.2 s reached no other analyzer, and no prober or no ledger. The only analyzer of a cluster never does.
The test needs the new code, so it was the real run that showed the difference.

With a wrong secret its localizer also replaced the true views with blind ones whenever the one in charge was 1.5 s late. One that reaches no prober now
leaves a view that has one alone for 5 s (`tests/localizer/test_publisher.py::test_one_that_reaches_no_prober_does_not_soon_replace_a_view_that_has_one`).

**Cost.** With all other analyzers dead, the last one also fails its check while the ledger is away, and needs a moment afterwards to get its copies
back.
