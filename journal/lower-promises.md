# Promises of less than 0.1%

The search now seeks 60% of the promised loss at once, if that is under the default. The configuration refuses a loss under 0.01%, and a time in which marked probes could not prove the loss.
At the default promise nothing changes.

## The problem

Any `promise.loss` down to 0.0001% was accepted, and only the baseline followed it. [DECI2](bugs/DECI2.md) has what happened.

## What was tried

A ToR of 32 hosts drops the promised loss towards them. These are the seconds to its alert in 16 simulations each, once the sought loss followed the promise.

| loss, and seconds promised | median | worst |
| --- | --- | --- |
| 0.1%, 4 | 0.8 | 1.4 |
| 0.05%, 10 | 2.2 | 3.6 |
| 0.02%, 10 | 2.9 | 4.2 |
| 0.01%, 10 | 10.2 | 19.1 |
| 0.01%, 30 | 9.3 | 16.7 |

So following the promise is not enough at 0.01% in 10 s. A proof against a background of 0.002% takes 19 losses there, and 42 must be expected if they are to come but for one time in 10,000.
That is 420,000 marked probes, or 8.8 s at a suspect's 48,000 a second.

- **More marked probes** were not tried. That rack's `nic_cap` allows 64,000 a second in all, which would still take 6.6 s after the suspicion, and mirrors are policed at less.
- **A lower background** for a lower promise would shorten the proof. But it is what sound switches lose, whatever is promised, and the budget of false alerts rests on it.
- **Refusing** was chosen. `base/provable.py` gives half of the time, less 2 s, to the suspicion and half to the proof. That asks for 20 s at 0.01%, and 9 s at 0.02%.

On real processes, with 0.01% promised in 20 s, eight such faults were alerted in 4 to 14 s, and a mended fault's alert resolved after 50 s.

The rule does not know the topology. It takes the odds for twenty switches, where 12,000 need two fifths more losses, and it takes a rack that can be sent 48,000 probes a second.
