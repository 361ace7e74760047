# When a drain is safe

A drain is safe if each rack that it touches keeps half of its paths to the top, over parts that are in service, without an alert, and seen to be healthy.
The check and the start of the maintenance are one commit, on condition that no other maintenance has changed since the check.
The release's call for maintenance still always succeeds, and now warns.

[known-parts.md](known-parts.md) later made each path rest on seen traffic, and took the top from the wiring.

**The count.** Paths to the top, as CorrOpt counts them, are one sum for each level. That alone is not enough. With two spines, one rack can keep only the first and another only the
second: each has half, and they cannot reach each other. So each rack also gets a bit for each top switch that it reaches, and two racks must not lose their last common one.

**Whom it judges.**

| the racks that are held to the share | why not, or why |
| --- | --- |
| all | among 10,000 one is always dead, and nothing would ever be safe |
| those with a path through the part, by the topology | the same, for every spine |
| those that lose a path, given all that is out | a part in maintenance may still carry traffic. If it is a rack's real last way, draining the link to it would touch nobody |
| **those that lose a path, given only what is seen to be shut or down** | |

A ToR's own alert does not count against its paths, or one lossy ToR would bar every spine's drain. That proved too lax: see [CLI1](bugs/CLI1.md). A congested part counts as faulty, since it can take no more traffic.
A bonded server's other leg may be down without any probe showing it, so such a ToR's drain is `unknown`.

**Two drains at once.** A lock would outlive a killed api node, or need a lease. The commit instead compares the whole range of `maintenance-changed/` keys with the revision that the
check read. Nodes of the release write those keys too, so it holds during an upgrade. The loser reads again, and then finds the winner among what is out.

**A link's maintenance** does not bar its alert from the ledger, as a switch's does. The localizers would have to know, or they would retry the write for hours, and a second fault on
the same switch could wait behind it. Holding it back from Alertmanager needs nothing of them.

**Mitigated** is worked out by the API, and is no event: readers of the release know four states. It first rested on the notices alone. A simulation showed that a faulty leaf which was
then switched off never read so, because `alert_open` takes the place of `out_of_service`. Views now have `is_off` beside the reasons. A shut link reads mitigated after 4 s, and a dead one 8 s after it is shut.
