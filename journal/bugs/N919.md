# N919: On real interfaces a prober falls behind while it waits for the kernel to hand over replies

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_held_messages.py`
- **Found by:** the test suite

**How it showed.** `tests/lab/linux/test_linux_clos.py` failed once, at 1084356: 60 s after the hosts' load had ended, five of seven switches still had too few probes. The prober stayed a quarter of a second behind
at a tenth to a fifth of its pace, with its core half idle. Five more runs of that code passed.

**Cause.** Before each look it waited, for up to 50 ms, for the kernel to hand over the replies that had come, and sent nothing meanwhile. Fewer probes do not shorten that wait.
The failed run's waits were not measured. With every wait made 50 ms, the old code was stuck in the same way, and the new passed.

**Fix.** The look waits, and the prober goes on sending. The Linux test is unchanged.

**Cost.** A look can begin up to one slice, 10 ms, later.

At first its test passed with the wait put back in the prober's loop; a second one now fails so.

**A tester's try.** No false alert came of a stuttering prober, load, or links that flapped. But the same symptom came twice with the fix, and then in the suite.
So this wait was probably not the first failure's cause: see [N924](N924.md).

`make test` now runs that test by itself, since its hosts load every core, and other tests ran against the clock beside it.
