# Any failure of a webhook may be about one message

A request that reached the receiver and failed is treated as a 500 was, unless the answer is a rejection, 401, 429 or 503.
So a hang-up, a timeout or a proxy's 502 on one event holds back the others for about a minute, and never for good.
News of the ledger lets alerts pass whatever the answer. No event is given up for a crash.

**The problem** is [B-F4](bugs/B-F4.md). An exception in a handler shows as a 500, a closed connection, a 502 or a 504, by what stands in front of it.

| option | result |
| --- | --- |
| add hang-ups to the list of failures that may be about the message | not built: the next proxy has another status |
| send `ledger.*` only to receivers that ask | not built: it does nothing for `alert.acknowledged`, and today's receivers rely on the news |
| **list the failures that are surely about the receiver** | of 76 new cases, 62 failed before and none does now |

401, 429 and 503 still hold back alerts, since the runbook offers them as the way to get every event in order after an outage; but not [for good](bugs/N953.md).
A failure to connect does too: the receiver has not seen the message.

**What went wrong on the way.**

- A 504 after 4 s delayed the first alert by 8.3 s, since only the time between two failures counted. The first request's own time now counts too.
- That moved other timings by a few seconds, and an older test failed: a page that was set aside behind its switch's hopeless events came 107 s after the
  receiver could take it, where 100 s are allowed. When new events cut its turn short, it went to the back of the queue. It now keeps its place once: 44 s.
  Over ten answer times from 1 to 4.5 s the worst is 71 s.
