# Passing nothing is not being out of service

A part is out of service only if probes that are routed to hosts are seen to go round it. Anything else that passes nothing is unknown: it is no path, and it may be in use.
The same holds for a switch behind which the topology lists nothing, and for a link state that is missing, frozen or unreadable.
This follows [what is known of a part](known-parts.md), whose three states were right, and whose inputs had since gained new meanings.

**The problem.** Links between buildings and underlays reused the notice `unreachable` for "shut or dead". Each reader had its own list of exceptions to "that notice means shut", and each list lacked one.
See [SAFE12](bugs/SAFE12.md) to [SAFE24](bugs/SAFE24.md).

| question | options | chosen, and why |
| --- | --- | --- |
| Is a part that passes nothing out? | A new kind of notice; or ask the topology whether a routed probe can cross it. | The topology. Stored timelines and the views of older nodes keep their meaning. |
| What was a past span's topology? | Decode each earlier topology and find its paths; or widen what makes a switch "wired alike". | The second. A fleet whose hosts keep changing has hundreds of versions in a day. The price is `unknown` where the first could have said `maybe`. |
| How fresh is a scraped link state? | The scrape's time; the exporter's timestamp; a counter that moved. | Either of the last two. A counter that moved between the last two scrapes is not enough, since it may have moved before the question. |
| Does a member with no LACP state carry? | Yes, as a plain link; never; only if it receives frames. | Unknown by default, and by its frames with `lacp: false`. A stored topology does not say which parallel links are port channels. |

## Measured

`python benchmarks/reassurance.py 0 35 --fleets` draws two buildings, halls with a core, border leaves, an underlay, a front and back end, IPv6 alone and dual stack.
In each troubled night a link or a switch drops everything while it stays up: both ways or one, and on dual stack perhaps in one family.

For the old figures, only the lab's `answers/` was replaced.

| of 4,915 answers | yes at ce5227de | false | yes now | false |
| --- | --- | --- | --- | --- |
| `drain-check`, sound fabric | 159 of 406 | 2 | 181 | 0 |
| `between`, sound | 342 of 342 | 0 | 342 | 0 |
| `verify`, sound | 42 of 42 | 0 | 42 | 0 |
| `drain-check`, with troubles | 261 of 1,624 | 21 | 235 | 0 |
| `between`, with troubles | 200 of 1,425 | 0 | 197 | 0 |
| `verify`, with troubles | 87 of 166 | 0 | 87 | 0 |
| `mitigated` | 53 of 910 | 47 | 6 | 0 |

Every true yes on a sound fabric stands. With troubles, 34 of 240 true `safe` became `unknown`, 25 of them in an underlay.
On the unused seeds 1001 to 1024, none of 3,257 answers was false. The draws found no false `clear` in the old code, so only a hand-built test guards that fix.

At 12,000 switches with an empty rack, the new arrays take 0.04 s for each topology. How soon loopbacks cross each link of a large underlay both ways was not measured.

### On every wiring

`python benchmarks/reassurance.py 100 48 --mixed` takes 24 wirings in turn, with bundles and rails beside those above. It draws dead and one-way links, a switch that ignores probes, gNMI with a feed that may be sick, and changes of topology. It also asks about past spans.
For the old figures the lab's `answers/` was replaced, but for its gNMI desk.

| of 7,775 answers | yes at ce5227de | false | yes now | false |
| --- | --- | --- | --- | --- |
| `drain-check`, sound fabric | 244 of 580 | 8 | 236 | 0 |
| `between`, sound | 515 of 570 | 0 | 515 | 0 |
| `between` for a past span, sound | 258 of 290 | 0 | 258 | 0 |
| `verify`, sound | 57 of 60 | 0 | 57 | 0 |
| `drain-check`, with troubles | 281 of 2,189 | 4 | 267 | 0 |
| `between`, with troubles | 187 of 2,050 | 0 | 188 | 0 |
| `between` for a past span, with troubles | 55 of 1,042 | 0 | 55 | 0 |
| `verify`, with troubles | 98 of 218 | 0 | 98 | 0 |
| `mitigated` | 45 of 776 | 0 | 30 | 0 |

Every true yes on a sound fabric stands. The next 24 seeds gave one false answer in 3,911, which is [SURE1](bugs/SURE1.md). With that mended, seeds 160 to 189 gave none in 5,053.

The check is thin in places. Of those 72 nights, 31 had gNMI, 11 a sick feed and 8 changes of topology. The lab changes only generated wirings, and never together with gNMI. Faults of single cables are left to `benchmarks/gnmi_nights.py`.

## Wrong guesses

- That marking both ends of a changed link as rewired is enough. Once a link is gone, today's paths no longer cross its ends.
- That the lab's truth could be used as it was. It took a dead switch for one that routing goes round, which is the very mistake that was to be found.
