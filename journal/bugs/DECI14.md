# DECI14: A mirror with no IPv6 rule could read healthy

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_one_family_mirror.py`
- **Found by:** [the work on IPv6](../ipv6.md), which left it unfiled

**How it showed.** A spell of IPv4 probes brought such a mirror's share of missed copies under the bar, and its switch read `healthy`.

**Cause.** The share is of the last hundred copies, whatever their family. A trial or an open alert nearby sends thousands of one family.

**Fix.** Each analyzer counts, by family, the runs that passed a switch since it last copied one. A switch that has copied none of eight, and meanwhile most of the other family's, is reported, and reads `mirror_lossy`.

**Cost.** A few additions for each marked run, on dual stack only. An older analyzer reports none.
