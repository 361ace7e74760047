# SHA2: The trial of a prober that loses large probes raises an exception

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/localizer/test_prober_as_suspect.py`
- **Found by:** simulated working days with every mirror policed, such as `production:64400131`. It was never released

**How it showed.** Six of fourteen such runs ended with an `IndexError` in `full_size.spares_other_uplinks`.

**Cause.** A prober has no uplinks, and NumPy makes an array of floats from an empty range.

**Fix.** The array has a stated type. A prober then spares no other uplink.
