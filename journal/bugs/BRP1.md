# BRP1: `import-containerlab` refuses a lab whose server has an address that it makes up

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_containerlab.py::test_a_hosts_address_on_its_link_is_kept`

**How it showed.** An independent attempt to break [GEAR2](GEAR2.md)'s fix gave a server 10.0.0.1. The import exited 2, where the last release took it.

**Cause.** Only the made-up addresses of NICs kept clear of the given ones.

**Fix.** Those of switches and probers do too.
