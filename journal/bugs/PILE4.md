# PILE4: A rack that goes off below leaves that end no IP-in-IP pages its ToR

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_piled_up_trouble.py`
- **Found by:** [the search](../false-pages.md) of piled-up trouble

**How it showed.** The leaves stopped ending IP-in-IP, and the rack went off 2 s later. The page listed two causes, and neither was so.

**Cause.** The ToR's loopbacks and replies had stopped together. But so had the loopbacks of every ToR in the pod.

**Fix.** That says nothing of a ToR while loopbacks die on all its leaves' links down, and another of their racks still answers.
