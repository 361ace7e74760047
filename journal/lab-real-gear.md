# A lab that is less kind

The lab can now be eight kinds of less helpful gear, as scenario events that the system is never told of.
What is due on such gear was decided from what the packets could show, before any localizer ran on it.
Probers share a policer in the order of their packets' times, and every alert is held to the precision rule.

## Policers

A simulated prober hands over 10 ms of packets at once, so the first took all of a policer's tokens: two equal probers
got 8,855 and 444 packets through one. Now the trains wait in `sim/departures.py` and cross the fabric in time order.

Time order alone would not be fair. Two probers that send every 0.25 ms keep their distance for good, and a bucket that is
always empty serves each by the gap before it. So each wake-up meets policers up to 0.25 ms late, by chance. Replies keep
their exact times, which matter when a full queue holds a packet for only 0.04 ms. The test wants 5,000 each, within 15%.

Ordering is used only in scenarios with a policer or jittery hosts. It was 4% of a profiled run, and the whole lab about 20%.
The localizer was 54%, so nothing in the lab would make a run much cheaper.

## What is due on real gear

[docs/drills.md](../docs/drills.md) has the table. These were the choices:

- **Events, not fields of the fabric,** so that a sweep can take one away: `real-gear/no-mirror_mtu`.
- **Copies over the MTU.** Smaller probes could still find bit errors. But the promise is about 1,500-byte probes, which have no
  mirror coverage there, so such a fault only must not read healthy.
- **No IP-in-IP.** Demanding `partial` would leave such a fleet with no healthy switch for good, though every other way is
  tested. So the system must say that east-west is untested, and faults that only a loopback meets are not due.
- **Cut-through.** The copies after the bad port show the flipped bit, so the place can be known and the alert stays due. A chip
  that does not copy damaged frames is not modelled, nor is damage to the headers that a switch routes by.
- **ICMP from firewalls** is limited to one a second, as in Linux, and carries no mark. It is not a reply.

The localizer of `c402f64`, on `real-gear:1-18`: 70% of 274 due faults in time, 41 sound switches named, 10 faults that read
healthy, and a wrong answer in 17 runs. No check of the lab itself failed.

## Precision

The check skipped faults that were over 10 s after their alert, or had trouble beside them: on `production:500-501` it judged
6 of 35 alerted faults. `every_alert_precise` takes the rest. At first it also demanded the exact kind, which the rule does
not, and failed alerts that truthfully said `loss`; now only a kind that claims too much fails.

## The published rule

`benchmarks/published_rule.py` works from the ground truth alone, so it outlives any localizer. That is kind to the rule, which
never loses a copy. On `production:500-503` it named 18 of 74 faults in time, and 3 sound switches; `c402f64` named 57, and 4.
