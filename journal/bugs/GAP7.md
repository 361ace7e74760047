# GAP7: After a long outage of the stores, its outcomes take over 10 s to arrive

- **State:** open
- **Kind:** late or missed
- **Test:** none. It shows in the audit `storeless`, at 1,200 switches
- **Found by:** the outside check of the promises

**How it shows.** After two minutes without the stores, the last outcomes of that time reached a reader 13.4 and 14.8 s after the stores were started again. None was missing or repeated.

**Cause.** The stores take about 4 s to serve. The api nodes then open the borrowed batches at 500 a second at most, so that the analyzers can seal each before it is given up, and a reader has 430 million outcomes to catch up on.
The wait grows with the outage, so no pace would keep it under 10 s for a quarter of an hour. Pages do not wait for it ([GAP4](GAP4.md)).
