# Asking a silent ToR itself

A ToR that sends no copies, returns no loopbacks and has no host that answers gets eight probes a second at its own address.
One reply shows that it is not dead, and it is then not paged. No reply shows nothing, so a dead ToR is paged as before, with both causes.
Three other pages that could be for sound gear have no packet that differs, so they now say only what is true of both causes.

## The problem

Where loopbacks cannot visit a ToR, its only signs of life were a copy and a host's reply. If its mirror stopped just as its hosts fell silent, it sent the
same bytes as a dead one ([N115](bugs/N115.md), [NET6](bugs/NET6.md)). The page listed both causes, but it was still a page for overloaded hosts, which the promise forbids.

## Options

| option | for | against |
| --- | --- | --- |
| a notice, and no page | no new packet | a dead ToR wakes nobody wherever IP-in-IP is missing |
| the switch's state over gNMI | also tells `off` from `dead` | a second way into every switch, with credentials |
| an ICMP echo | most filters of a control plane let it through | a new packet in the writer, the XDP filter, the matching of replies and the lab |
| **the usual SYN, to the ToR's address** | it is an ordinary probe to one more target, with an ID and an outcome | a filter that drops TCP to unknown ports drops it |

Only the last was built. Which real switches answer it has not been tested.

| who is asked | why not |
| --- | --- |
| every ToR, always | a steady load on 11,000 processors, for a case that needs two things to fail at once |
| the ToR of every mute rack, by the prober's own choice | no order is needed, but each surge of hosts would send probes to switches' processors |
| also a ToR that copies loopbacks and lets nothing out (`nothing leaves`) | one that has lost its forwarding table looks just so, and its processor may well answer. That fault is likelier than IP-in-IP stopping just as a rack goes off |
| **one that is silent, whose rack is mute, and that returned no loopbacks before** | chosen: the localizer names it in its orders |

A reply counts as a host's late reply does, which every rule that calls a ToR dead already heeds. So no rule was added.

## What it costs

- A ToR without IP-in-IP that stops forwarding and copying, while its processor still answers, is no longer paged. It reads `unobserved`, and its rack gets a notice.
- The probes are taken from the allowance for follow-up, so `probe_budget` holds.

No campaign draws a switch that answers no ping, since that would move the scenarios of their pinned seeds. The sweep's variant `unanswering` adds it.

## Where no packet differs

| case | the page said | it now says |
| --- | --- | --- |
| a rack is switched off below a ToR that drops before it copies, or withdraws its route | the ToR drops everything going down | nothing reaches its hosts: it drops everything for them, or the rack was switched off |
| without IP-in-IP, a spine goes off just as its twin begins to drop that share ([N480](bugs/N480.md)) | that spine forwards nothing | it has fallen silent and its share is lost: it is dead, or it went off as its twin began to drop |
| a dead member in each of a ToR's bundles ([ALR7](bugs/ALR7.md)) | the ToR drops every packet of some flows, or a bundle does | packets are lost at the ToR or on its bundles |

A ping does not help with the first, since the ToR is alive either way; nor with the second, since neither a dead spine nor one that is off answers.
The first two had only been reasoned. The lab now brings both about (`host_off` with `eats_mirror`), and both paged the sound switch.
In all three the page no longer gives a rate for the switch, also where the fault is really its own. The checker of drills still counts the last two as false, since they are filed under a sound switch.
