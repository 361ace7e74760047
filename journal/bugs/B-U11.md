# B-U11: Without etcd, the demo compiles first and then names a Makefile that is not there

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cli/test_missing_parts.py::test_the_demo_asks_for_etcd_before_it_compiles_and_in_words_that_need_no_checkout`
- **Found by:** a trial as a new user

**How it showed.** Installed from a wheel, `hopsight demo` compiled for 155 s and then failed with "`make setup` fetches it".

**Cause.** etcd was first looked for when a store started, and the message assumed a checkout.

**Fix.** It is looked for before compiling, and the message names the packages. The README gives the way to install with pip.
