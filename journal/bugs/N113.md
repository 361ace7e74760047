# N113: Two links that flap, or one above hosts that drop much, still page

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_look_alikes.py::test_links_that_flap_page_nobody`

**How it showed.** In attacks on the fix for [W14](W14.md): both uplinks of a ToR in turn, a leaf that went on and off, and one uplink above policed hosts.

**Cause.** The guard was only for losses on one link. And it took two lost routed probes for proof, which hosts' drops give whenever their ToR's copy goes missing.

**Fix.** It covers several links, if loopbacks also die on their way down and the ToR's hosts do not seem to lose whole runs. The routed probes must be four times
as many as missing copies would give. Eight true faults that come as outages, on whole switches and on links, are still alerted within 5 s.

**Left.** By reading, several links that flap at once above hosts that drop much are not covered, since a ToR that eats replies in outages looks so too.
