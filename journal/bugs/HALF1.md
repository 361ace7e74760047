# HALF1: A node goes on without a thread or task that has failed

- **State:** fixed
- **Kind:** hang
- **Test:** `tests/base/test_failing_threads.py`

**How it showed.** A review found threads in api nodes, probers and guards that survive only one kind of exception, and two tasks that nobody awaited. No trigger is known.

**Cause.** Python prints a thread's exception and goes on. `status` stayed ready.

**Fix.** In every role, an exception that ends a thread is logged and ends the process, which its supervisor starts again (`base/logs.py`). So does one that ends either of an api node's tasks.
