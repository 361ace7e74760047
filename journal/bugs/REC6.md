# REC6: `verify` fails a sound ToR or cable for what its servers drop

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_simulated.py::test_servers_that_limit_their_resets_or_are_busy_fail_neither_their_ports_nor_their_tor`

**How it showed.** An independent test of the commands, on real processes, found it. The servers sent at most 200 resets a second, or were busy and dropped 1%.

**Cause.** At its least rate a stream was held to meet no policer, but the baseline shares the server's limit. A ToR's ports had only loopbacks as controls.

**Fix.** Without an alert for the port or its ToR, such loss fails no ToR, and no port if it is over 2%. A port that fails names the server as a possible cause.

**Cost.** A cable that loses over 2% and has no alert is `unknown`, with its counts. One busy server that drops under 2% still fails, as nothing tells it from its cable.
