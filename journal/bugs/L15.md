# L15: Faults in policed pods, and behind policed mirrors, are alerted late or never

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_policed_fabrics.py::test_the_promised_loss_is_alerted_in_time[in a policed pod]`, `tests/lab/sim/test_policed_fabrics.py::test_the_promised_loss_is_alerted_in_time[behind policed mirrors]`
- **Known issue:** Where switches police IP-in-IP or their mirrors, quiet loss may be alerted late or never, most of all if it takes the copies too.

**How it showed.** In the audit, faults inside policed pods waited behind that pod's false suspects. On 16 switches, two faults of 0.1% that eat
their copies had no alert in the 10.5 s that they lasted: one on a ToR's way up, where its pod's ToRs end 1,000 loopbacks a second, and one
on a leaf, where every mirror makes 10,000 copies a second. Two that leave their copies were in time behind policed mirrors.

**Cause.** Not traced in these two. By reading, only loopbacks can show what a ToR eats on its way up, and such a policer lets through about
ten lost ones in 10 s at best; and a copy that a policer took looks like one that a fault ate.

**On working days** this is two thirds of all misses ([N5](N5.md)). A page for 0.1% takes about 12 losses, so 12,000 probes, and each is copied four to six times
by its switch. At 10,000 copies a second that is 5 to 7 s with the mirror to itself, but a dozen suspects share their neighbours' mirrors, and each gets 500 to
1,500 probes a second. The borders' mirrors are overrun all the while, so a lost probe may be anybody's, and now and then even total loss is not placed.

**Attempts that failed.** Of 62 faults in eight first waves under policed mirrors, 25 had no alert. Holding every stream within every mirror's limit made that 30;
within all but the borders', 23; and [N225](N225.md), which was kept, 21. Differences of three are chance. Keeping unhurried probes away from the suspects' mirrors
made three working days no better.

**Fixes.** [N460](N460.md) places the losses of a switch whose mirror is overrun, and [N461](N461.md) wastes fewer of a suspect's copies. Both tests above still fail.

**Later attempts that failed.** The first 16 s of six new working days with every mirror policed (`production:6100001`, `13`, `28`, `38`, `47` and `59`) have 36 due faults, and 12 had no page.
Each of the 12 was of about 0.1%, and the ten that we followed had 400 to 4,000 probes a second.

- A mirror that is overrun tenfold shows few tails, so its limit is learned late or never. Learning it from the misses alone worked within a second, but in the two such runs 8 faults were missed, against 7.
- With that, and with the trials that lead their rivals served first and nearly in full, 15 of the 36 were late or missed. What one suspect gains, another loses.
- [N464](N464.md) is about policers of IP-in-IP.

With egress copies, a probe that crosses a switch east-west costs its mirror six. At 10,000 a second that leaves 1,600 probes, and a page needs 7 s of those with the mirror to itself.

**Not tried.** Marking only one leg of a loopback would cost a third of the copies. Keeping learned limits over restarts, and for longer than 60 s, should spare a pod its false suspects.

**A later fix.** [scarce-probes.md](../scarce-probes.md) gains 2.6 points on working days, and little where every mirror is policed. Both tests above still fail.

**Five more attempts** gained nothing on unused seeds: [scarce-copies.md](../scarce-copies.md).

**Shadows.** With [those](../shadows.md) the test behind policed mirrors passes. The one in a policed pod still fails: unmarked loopbacks meet the same policer of IP-in-IP.
