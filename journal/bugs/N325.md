# N325: On new seeds, two sound switches are named and two faulty ones read healthy

- **State:** open
- **Kind:** wrong answer
- **Test:** none: the seeds have not been traced or cut down
- **Found by:** a sweep of new seeds
- **Known issue:** In 64 new simulated working days, two named a sound switch, two let a faulty one read healthy, one gave a false all-clear, and four kept an alert open for too long.

**How it showed.** In `production:4500000-4500063` at dda208e. 4500039 and 4500047 each name a sound switch, and one of them fails `no_host_alerts`.
In 4500031 a due fault reads healthy, and 4500041 fails `never_falsely_healthy`, as it did at d24d86c. Four runs have an alert that does not resolve
in time, where d24d86c had one; four an alert of the wrong kind, where it had two; and one a false all-clear, where it had none.

**Cause.** Not traced. The fix for [N302](N302.md) keeps more alerts open, and may be behind that rise.

**Tried.** Nothing yet.
