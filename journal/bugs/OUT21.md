# OUT21: While nodes fail in a large fabric, a few notices are still false

- **State:** open
- **Kind:** wrong answer
- **Test:** none. It has shown only in audits on real processes

**How it shows.** In the audits at `91ab07e6`, after [OUT16](OUT16.md) was mended. None was traced.

| run | what was said |
| --- | --- |
| `larkfield --seed 9970` | `hosts_silent` at three racks, for 1 or 2 s each, with no event behind it |
| the same | `last_hop_loss` from 21 to 29 s after that rack's hosts had stopped dropping 0.3% |
| the same | a right alert listed three probes, and the wire bears out two |
| `crowded --seed 9971` | 49 notices with no cause. The six that were printed were `ambiguous_loss` at sound ToRs of one pod, for about a second, 3 s after another ToR there began to lose 0.1% with its copies |

**Tried.** The whole of `crowded --seed 9971` was simulated at a1d2b46b, with its failing nodes. The drills' checks, which allow more than the audit's, found no false notice. [NOT2](NOT2.md) may have been one cause.

**Since then.** Each kind of notice had a cause that is now mended: [WRG4](WRG4.md), [WRG5](WRG5.md) and [WRG6](WRG6.md). The audits were not run again, so these may not be the causes there. The wrongly listed probe remains.

**Two more causes are mended,** each with a small test: `hosts_silent` across a prober's pauses ([HOUR1](HOUR1.md)), and a listed probe that a lossy neighbour dropped ([NEAR1](NEAR1.md)).

**Small runs with failing nodes** found and mended four more false notices: see [varied-fixes.md](../varied-fixes.md). One was `last_hop_loss`, and one `ambiguous_loss`. The wrongly listed probe may be [CELL5](CELL5.md).

**The audits of 0.3.0.** Two runs of `crowded` had 626 notices, of which two were false. No `hosts_silent` or `ambiguous_loss` was.

| run | what was said | cause |
| --- | --- | --- |
| `crowded --seed 85701` | `hosts_off` for a second | [NOT10](NOT10.md), mended |
| `crowded --seed 85703` | `last_hop_loss` of 0.3 to 0.4% at two ports of one rack, for 40 s, of which the last 15 were after everything had been killed | not found. The rack's packets were sprayed over a spine's chip that lost 2%, and one prober had just returned from a pause while the other was overloaded. A guess is that those two ports' boosts were not counted |
| `singles --seed 85728` | a right alert listed a probe as lost on its way to the host, where the same ToR had dropped its reply | the probe was 0.35 s old, and two of its copies had not come. That is what [N918](N918.md) left |
