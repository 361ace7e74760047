# OUT22: At three probes a second for each NIC, 5% loss at a leaf can take over 10 s

- **State:** open
- **Kind:** late or missed
- **Test:** none yet

**How it shows.** The drill `three-a-second`, seed 9987, at `91ab07e6`, on two cores. A leaf lost 5% from second 8, and was paged after 10.6 s, on 51 losses in 1,084 probes.
[An earlier run](../results.md) took 10.4 s. Neither was traced.
