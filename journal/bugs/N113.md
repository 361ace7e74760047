# N113: Two links that flap, or one above hosts that drop much, still page

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_look_alikes.py::test_links_that_flap_page_nobody`

**How it showed.** In attacks on the fix for [W14](W14.md): both uplinks of a ToR in turn, a leaf that went on and off, and one uplink above policed hosts.

**Cause.** The guard was only for losses on one link. And it took two lost routed probes for proof, which hosts' drops give whenever their ToR's copy goes missing.

**Fix.** It covers several links, if loopbacks also die on their way down and the ToR's hosts do not seem to lose whole runs. The routed probes must be four times
as many as missing copies would give. Eight true faults that come as outages, on whole switches and on links, are still alerted within 5 s.

**Second fix.** Two links of one leaf that flapped above policed hosts still paged it, in 1 run of 30 of [the search](../false-pages.md). The exception for hosts that lose whole runs is meant for a ToR that eats replies, and now holds only for a ToR.
By reading, it can still let through a ToR whose own uplinks flap above such hosts. No run has shown that.
