# FEED1: Api nodes that fall behind many readers of a large fleet do not catch up

- **State:** open
- **Kind:** late or missed
- **Test:** none. It has shown only in the audit at 12,000 switches
- **Found by:** [that audit](../full-size-audit.md), `larkfield --seed 85811` at `20a21220`

**How it showed.** The machine's host took 12% to 17% of its CPU in the first 40 s. Ten readers of the outcomes fell behind, and stayed behind after the CPU was back: the median outcome came after 75 s, and half had not come when the run ended.
Lookups mostly timed out, the webhooks were up to 42 events behind at the end, and Alertmanager once got a `HopsightBlind` with no outage. No reader got a wrong or repeated outcome.

**Likely causes,** by reading and by timing single pages. None was tried as a fix.

- Readers that are behind share two turns, in the order of their coming, with the lists of every switch. When the wait nears a client's patience, nearly every page is made for a client that has gone.
- From the archive, a page decodes a whole group of 64 seals, which takes 78 ms, and then again for its cursor. A page of ranges uses ten of those seals, and one that is ended for its time about eight.
- Only two files are kept in memory, for all readers and lookups.

Before this run, readers up to 20 s behind were given the turns of those that keep up, and the audit's unsampled reader was split in four. Neither is shown to help, and the second adds to the load.
