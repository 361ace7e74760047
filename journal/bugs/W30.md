# W30: A deep queue above hosts that drop nearly everything is paged as loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_deep_queue.py::test_a_black_hole_of_routed_runs_must_be_told_from_one_as_an_outage_must`
- **Found by:** a fixed test on another seed

**How it showed.** `test_piled_up_trouble`'s case 63100023, under `--reseed 823`: a ToR's queues dropped 70% while full, and its hosts dropped 99%. It was paged for a loss of 0.4%.

**Cause.** Such a queue takes half of all pairs whole. An outage must first be told from it, but these pairs were read as a black hole's, which had no such test.

**Fix.** A black hole that shows almost only as whole routed runs, beside its switch's own queues, takes the outages' test. That run then had no page.
