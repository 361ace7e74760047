# X2: Outcomes were once 22 s late in an audit

- **State:** open
- **Kind:** late or missed
- **Test:** none: it has not been reproduced
- **Known issue:** On a machine that was short of CPU, while nodes failed, some outcomes once came 22 s late; the cause is not known.

**How it showed.** In the audit with seed 811000, on a host that was short of CPU, 3,946 sampled outcomes were late, the worst by 22 s. Two
other seeds had none.

**Cause.** Not found. No store stutters in that seed, so it is not [O8](O8.md) as such, though a starved leader would act alike. The seed
kills a store three times, and all of them once. Since then a store that comes back no longer reads the others' ledgers ([S2](S2.md)), and a
total outage is shorter ([S8](S8.md)). The seed has not been run again.
