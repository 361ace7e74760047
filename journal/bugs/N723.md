# N723: After one passing read error, an api node refuses every token until their file changes

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/security/test_passing_trouble.py`
- **Found by:** a tester, by reading

**Cause.** `Roster` took a new version of the file as read even if the system had refused to read it, as when it is out of descriptors.

**Fix.** After such an error each request tries again. Every token is still refused meanwhile, and the log says so once. The test failed without the fix.
