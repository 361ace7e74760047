# SAFE20: With gNMI, `verify` passes a bundle between buildings that has a dead member

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/gnmi/test_cables.py::test_a_bundle_between_buildings_never_passes_since_its_probes_take_one_member`

**How it showed.** An independent test of the clients and connectors made one member drop everything without counting errors.

**Cause.** A pass relies on other probes having spread over the members. On a link within one level they all take one.

**Fix.** Such a bundle stays `unknown`, as it does without gNMI.

**Cost.** A sound one cannot pass either.
