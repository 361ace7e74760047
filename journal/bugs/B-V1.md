# B-V1: Sound leaves are paged for replies that a cut-through ToR damaged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_through.py`
- **Found by:** a sweep of new seeds

**How it showed.** In `real-gear:5300005` two ToRs had bit errors on their way up. All four leaves of one pod were paged, neither ToR was, and one of them read healthy.

**Cause.** ToRs and leaves cut through, so a damaged reply was copied by the leaf and died at the spine's port. Damage was looked for only in payloads, and a reset has none. So the reply seemed lost by the leaf.

**Fix.** The capture checks the TCP checksum of each copied reset. A missing reply is placed between its last intact copy and its first damaged one, as a probe is.
One that is damaged already in its ToR's first copy counts as lost by its host or that cable.

**Not covered.** A mirror that cuts its copies short shows no damage to a large probe. The lab has no such mirror.
