# A7: `nic_cap` is passed after a prober's pause

- **State:** fixed
- **Kind:** other
- **Test:** `tests/prober/test_whole_probers.py::test_nic_cap_holds_when_a_prober_catches_up_on_racks_that_another_has_taken_over`, and the tests beside it; `::test_nic_cap_holds_when_probers_disagree_on_whether_a_third_is_live`

**How it showed.** After one pause of about a second, a NIC got 20% more than its cap. The prober woke, took the others for dead and probed their racks.
It now keeps its share until they can have answered, and leaves room on its own racks. Beside a prober that stutters, that last made a 0.1% fault take 5.4 s
on average, against 3.5 s. With both, 14 of 74 random runs of one to three pauses still passed the cap, by up to 23%. They had two to four probers,
racks of three NICs, a cap of 600, and orders for far more than that.

**Cause.** Two baselines of half the cap each were taken to fit while a rack changes hands. But the old prober makes up a quarter of a second when it wakes,
and each may add some follow-up.

**Fix.** For 1.3 s after it takes a rack over, a prober's baseline sends a NIC at most a fifth of the cap. Of the same 74 runs 3 then passed it, by 0.5, 0.8 and 6%.

**Cost.** At the defaults, racks of up to seven NICs get less headroom for those 1.3 s, and racks of up to three less than the promise's rate.

**What was left.** One prober takes a third for dead while another does not, so their shares overlap, and the rack's owner went on at the full cap without knowing: 663 for a cap of 600.
Now a prober whose share has grown says so to all the others for those 1.3 s (`TakingOver`), also to those that it takes for dead. One that still has such a rack gives it as little follow-up as a new owner does.
The test failed before. Telling only the live ones left one run of 120 at 632, which is now a test too.
Over 150 other random runs none passed the cap, before or after, so such a case is rare.

**Its cost.** A rack that two probers both took for theirs has a tenth of its follow-up until 1.3 s after the overlap. All probers must be upgraded together.

**Attacked.** In 17 more runs one of four probers was paused one to three times, for 0.3 to 2.5 s. No NIC got more than 590 of its 600.
