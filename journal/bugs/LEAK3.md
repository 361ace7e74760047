# LEAK3: A revoked token stays valid if the configuration's file is a link that is switched

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/security/test_switched_folder.py`
- **Found by:** a reading of the code against P44

**How it showed.** `hopsight.yaml` was pointed at a new release's folder, whose tokens file lacked a token. A running api node went on taking it.
A switched folder, which is how Kubernetes does it, was followed rightly. And `keys revoke` replaced a tokens file that was a link, so its target kept the token for the next release.

**Cause.** The link was followed once, at the start. The watched topology file had the same mistake.

**Fix.** Both files are looked for anew each time they are looked at. `grant` and `revoke` write the link's target. The process of `GET /query` now uses its api node's archive, not the new release's.

**Cost.** One more system call for each request.
