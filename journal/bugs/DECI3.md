# DECI3: A storm of pause frames resolved the alert of a fault that went on

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_clear_by_class.py`
- **Found by:** an independent test of the core, on real processes

**How it showed.** A leaf lost 0.2% of the lossless class. A storm elsewhere held that class's probes for so long that they were left out, and 40 to 50 s later the alert was resolved.

**Cause.** Each new proof replaces the fault that is followed, and now and then fits every class, since only one was being sent. The other classes' census then counted as its clean probes. The retest did not look at the class at all.

**Fix.** Only probes of the class that a fault was seen to lose count towards its end, and a stray last loss does not choose that class. A class that an earlier proof showed it to lose alone must be retested too. Those classes are stored with the alert in `signature_classes`, so a new owner asks for them as well.

**Cost.** An alert stays open for as long as its class cannot be probed. An older node that rewrites an alert drops the earlier classes.
