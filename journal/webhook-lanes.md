# Each switch has its own turn at a webhook

Retries, patience and order are kept for each switch. Switches whose last request did not fail go first, in the ledger's order, so a sound receiver sees no change.

**The problem** is [K7](bugs/K7.md).

| option | result |
| --- | --- |
| let a later event pass a stuck one sooner | not built: each wait of the single queue would need its own exception |
| strict order for each switch, with nothing set aside | not built: it would end [N810](bugs/N810.md), but one acknowledgement that crashes the receiver would hold back that switch's next page for ever |
| a thread for each switch | not built: the ledger's order is lost even for a sound receiver, and one that is down is flooded |
| **one sender, with a lane for each switch** | beside 1, 300 or 12,000 refused events, another switch's page takes under 0.5 s of made-up time; under 2.5 s if the answer is 401 or 503 |

- A request with no answer after half a second goes on in the background. The record says so, and other api nodes leave that switch alone ([BRP9](bugs/BRP9.md)).
- After 401, 429 or 503, the oldest event is tried just before any other. So a receiver that was only busy still gets the ledger's order, unless it returns between those two requests.
- Past 2,000 waiting events, the record keeps only where each switch's begin. A node of 0.2.0 that rewrites the record drops that field, so it is shown an earlier position, and repeats events instead ([DAT7](bugs/DAT7.md)).

**Wrong guesses.** Two older tests caught one each. The oldest event's try and the next request must not be parted by a wait, or a receiver that returns in it is thought to single that event out.
And one accepted repeat does not show that a receiver is up: with two backends in turn, the news of the ledger always met the one that was down, and was given up.
