# Unmarked probes where mirrors are policed

**Decision:** once a mirror is known to be policed, suspects also get unmarked probes, called shadows, which cost no copy. Their losses are explained by their paths alone.
That rules out rivals and settles severity, so three marked losses do for a page in place of about twelve. [ARCHITECTURE.md](../ARCHITECTURE.md#where-mirrors-are-policed) has the parts.
