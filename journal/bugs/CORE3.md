# CORE3: A ToR without egress copies that drops nearly everything is not paged

- **State:** open
- **Kind:** late or missed
- **Test:** none; `hopsight sweep replay production:9100009`

**How it showed.** In that simulated run a ToR with ERSPAN I and no egress copies drops 99% as packets leave. It is paged neither before nor after [the changes for scarce probes](../scarce-probes.md).

**Cause.** It is taken for a policer above silent hosts. No fix was tried.
