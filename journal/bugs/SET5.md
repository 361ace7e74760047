# SET5: Two buildings that a core router joins were refused with a cure that could not work

- **State:** fixed
- **Kind:** other
- **Test:** `tests/topology/test_dropped_input.py::test_the_refusal_of_a_core_between_two_fabrics_names_it_and_a_cure_that_works`
- **Found by:** a test with outside inputs

**How it showed.** `check` said "Put all probers at one tier", and they were.

**Cause.** A switch below the probers of both buildings makes them one fabric, in which each prober is farther from the other's racks.

**Fix.** The refusal names the joining switches, and says to leave them out. Probing such a core would be a new feature.
