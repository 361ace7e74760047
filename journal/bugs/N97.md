# N97: While api nodes are cut off in turn, the other one is at times blind

- **State:** open
- **Kind:** late or missed
- **Test:** none: seen on real processes only, and the lab's relay may be the cause
- **Known issue:** In a drill that cut off one api node after the other, hopsight was at times blind, and once paged `HopsightBlind`; the lab may be to blame.

**How it showed.** One run on 4 cores, in which the two api nodes were cut off in turn, 24 times for 5 to 7 s, while three clients changed maintenance. In 5 of 521 readings no node saw,
80 sampled outcomes took up to 11.8 s, and `HopsightBlind` paged once (P5, P7, P31). The run `singles` did the same when it was short of CPU, and not on 16 cores.

**Cause.** Unknown. During a cut the relay looks up the owner of each new connection, and a ledger call that times out closes all of its member's connections. The two may feed each other.
