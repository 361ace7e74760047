# N240: A ToR that loses on its last hop reads healthy for seconds after its hosts' stall

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[last-hop-loss-after-a-stall]`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:3700016` a ToR without egress copies loses 1.8% of the packets for its hosts from 128 bytes up. The hosts are stalled until 14 s.
It read healthy from 19 to 21.5 s. This was part of [N4](N4.md).

**Cause.** For some seconds after a stall the hosts answer promptly while their late replies still come. The prober then calls nothing lost, and a missing
reply is put on a slow host. Unmarked probes already counted for nothing meanwhile. Marked ones counted in the ToR's favour, and could never count against it.

**Fix.** A prober's report gives, for each rack, the share of NICs at which it would find a loss. Marked probes to hosts, and their replies, count towards
`healthy` only by that share, times the share that is promptly answered. The test failed without the fix.

**Cost.** A sound ToR stays `partial` until its hosts' late replies have stopped, and for 3 s or so more. The prober's report has one more field, with one number
for each rack, so probers and localizers are upgraded together.
