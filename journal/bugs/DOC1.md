# DOC1: A step of the deployment guide exits 2, and the changelog lacks the client's move

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cli/test_guide.py::test_the_pilots_first_commands_run_as_written`

**How it showed.** An independent run of deploy/README.md: `hopsight plan` asked for a topology. And a program that imported `hopsight.console.client` failed with no word in the changelog.

**Cause.** The guide sets `HOPSIGHT_CONFIG` only in its second part.

**Fix.** The step has `--config`, and the changelog names `hopsight.api.client`.
