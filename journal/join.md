# Joining copies to probes

**The problem.** One marked probe and its reset make twelve copies, which arrive late, in any order, sometimes twice,
at whichever analyzer each switch is hashed to. A reset carries nothing of ours but 32 bits.

## The token is the address of the probe's row

The 32 bits are the batch's slot (10) and the probe's index (22), enciphered with Speck32/64. Capture deciphers it and
knows at once which analyzer owns the batch; the owner indexes an array and sets one bit. There is no hash table, no
sorting and no timer, and order and repeats cannot matter.

| option | outcome |
| --- | --- |
| A keyed hash of the ID, looked up in a table | not built: a cache miss for each reply, and capture could not route without the table |
| A key for each prober's epoch | not built: every capture would have to learn each new epoch before its first copy |
| **One key; the index masked by a value keyed by the whole batch ID** | capture needs no state, and a replay after the slot's reuse lands on a wrong row, whose addresses do not match |

A real cipher looked too slow for each of millions of probes. It is not, if the 22 rounds are the outer loop and the
tokens the inner one, which then runs on vectors.

The sequence number is chosen as `token - 1 - payload length`, so the reset's acknowledgement *is* the token, and a
reply can be matched without knowing how long its probe was.

## Hops are numbered, not sorted

Switch clocks disagree and TTL can fall by more than one. But in a Clos a routed probe meets each level once on each
leg, and a pinned one loses one layer of IP-in-IP at each hop. So a copy's hop follows from its switch's level or its
layers. Ingress is told from egress by the frame's source MAC, which works for all three ERSPAN types alike.

## Copies first, replies second

A burst is summed up after 60 ms. If the prober said which replies were missing and the analyzer then looked at the
copies, a stalled host waking in between would leave thousands of replies with their first copies in and no answer:
loss on the way home. So the analyzer first sets the copies aside, and only then asks the prober. Any reply with a copy
in that set was on its way before the question was. It costs one more exchange, and holds through any pause.

## One thread

Capture, join and sealing share one loop, which drains the socket every 15 ms. The kernel's buffer absorbs the pauses,
and each wake-up handles many trains. Only ledger calls are on a second thread.
