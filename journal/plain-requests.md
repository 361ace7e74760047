# Plain requests at a paused API node, and no prober at all

A request with no `as_of` or `seq` counts as older than every change, so it gets 428 wherever one is on record, and undoes nothing.
A request whose client has hung up is dropped.
And a fresh view in which no prober reports, or no switch is probed, counts as blindness, which pages.

## A paused node

A script sent `PUT /maintenance/X` to a paused node, gave up, sent it to the other, and later ended the maintenance. The first node
woke and muted the switch again; 5% loss then raised no alert. Our own client passed `as_of` and was safe. `curl` was not.

| option | why not, or why |
| --- | --- |
| refuse a request without `as_of` | safe in every case, but the plain request then does not work at all |
| answer it with a redirect that carries `as_of` | as safe, but `curl` and most libraries do not follow one for a PUT unasked, and `curl -f` exits 0 |
| always use the revision of a second ago | a start at one node and an end at the other, in quick succession, would be refused |
| drop it if the client has hung up | needed, but a proxy or a thread may keep the connection open |
| the present if the node has been running, and otherwise what it knew before (chosen at first) | a quick succession works, and a late request is refused only if the switch was changed meanwhile |

A pause is 0.2 s more than the event loop's ticks account for. A ledger that takes as long to answer counts too, since the node may be
cut off ([N281](bugs/N281.md)): the request is then judged by what the node knew when it came. An acknowledgement without `seq` had the same fault, and has the same cure.

That left a request that something else holds back and then delivers on a connection that stays open ([U9](bugs/U9.md)). The node cannot
tell that from a new one. So the guess, 89 lines that watched the event loop and the queue of connections, is gone.

| option | why not, or why |
| --- | --- |
| keep the guess behind a setting for sites without a proxy | a confirmed change could still be lost, by one wrong setting |
| refuse every request without `as_of` | as safe and simpler, but it also stops a first pause or maintenance, which can undo nothing |
| take it for `as_of=0`, with repeats confirmed as for any other | built first. A repeated start was confirmed and extended nothing. An end that changed nothing was confirmed and left no record, so an earlier, dated start could still follow it |
| take it for `as_of=0`, and refuse repeats too (chosen) | one rule: it works only where nothing is on record |

An acknowledgement without `seq` takes only its switch's first page, and none once the ledger has lost writes.

## No prober

A localizer called itself blind when the probers that it heard were all deaf. Hearing none, it had nothing to say, published
a fresh view of unprobed switches, and the heartbeat went on. The api node now decides this from the view, since it knows which
probers there should be. With every prober killed, a real Alertmanager had the critical alert after 12.1 s, of which 12 are the wait
that lets a failover pass.
