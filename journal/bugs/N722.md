# N722: A guard can end while its key and certificate are being renewed

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/security/test_passing_trouble.py`
- **Found by:** a tester, by reading

**Cause.** A running guard read the files again whenever it asked its etcd for its members or version, or another guard for its checksums. Half-copied files
raised `BadInput`, which nothing there expects. In an api node the same ended the thread that asks the guards for advice, and failed `/metrics`.

**Fix.** A guard reads them when it starts. An api node asks for advice again later, and leaves the stores out of that scrape.
A node that is started on half-copied files still refuses them, in one line. The tests failed without the fix.
