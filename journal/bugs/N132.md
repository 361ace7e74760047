# N132: Congestion on a leaf's link to a stalled rack pages as loss

- **State:** open
- **Kind:** wrong answer
- **Test:** none: two cuts of the seed did not page, and the whole takes minutes. Run `hopsight sweep replay loud:2600001`
- **Known issue:** A leaf's full queue towards a ToR was once paged as loss, while that ToR's hosts were stalled and it ended no IP-in-IP.

**How it showed.** In `loud:2600001` queues on `leaf-3-0` fill from 27.8 s, in bursts of 5 ms, and drop 30% of what meets them then. `tor-3-0` ends no IP-in-IP,
and from 31.5 s its hosts answer 0.5 to 12 s late. At 43.0 s the leaf is paged for 2% of loss on its link to that ToR. The place and the rate fit the
congestion; the kind and the severity are wrong.

**Cause.** Not traced, so the stall may have no part in it: with only the congestion, the stall and the seed's standing conditions, no alert came in 18 s. No fix was tried.
