# DECI2: A low promised loss was alerted late, blinded the localizers, or never resolved

- **State:** fixed
- **Kind:** crash
- **Test:** `tests/localizer/test_lower_promise.py`, `tests/base/test_careless_files.py::test_settings_under_which_the_system_could_not_keep_its_word_are_refused`
- **Found by:** an independent test of the core, on real processes

**How it showed.** With `promise.loss: 0.0001` that loss took up to 27 s to be alerted. At 0.00008 the first alert made both localizers divide by zero, again and again. At 0.00005 no alert resolved.

**Cause.** The probe rates followed the promise, but the search always sought 0.06% at once and 0.01% at leisure. An all-clear tests half the promised loss against a fixed background of 0.002%, which leaves nothing to test at 0.008%.

**Fix.** The loss that is sought follows the promise. The configuration refuses a loss under 0.01%, and a time that is too short for its proof. [lower-promises.md](../lower-promises.md) has the numbers.

**Cost.** A file with `promise.loss: 0.0001` must now also set `promise.seconds` to 20 or more. Nothing changes at the default.
