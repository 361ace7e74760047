# N92: A mistake in a command's arguments is answered with a box of several lines

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cli/test_careless_commands.py::test_a_mistake_in_the_arguments_themselves_is_one_line_too`

**How it showed.** In the audit's run `stutters`, `hopsight trace probe`, and `restore-ledger` with a file that does not exist, printed their usage and a box.
P42 promises one line. The exit code was 2, as promised.

**Cause.** The argument parser reported its own refusals, in its own way.

**Fix.** `main` prints their message as it does any other.
