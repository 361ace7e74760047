# Checking the fixes to answers

Someone who wrote none of them tried to break the fixes to `between`, `drain-check`, labels, set-up and the console.
Most held. Four wrong answers, one false sentence and one regression were found, and are mended.
A server's page now has no verdict of its own: it takes that of `between`.

## Found and mended

| what | fix | test |
| --- | --- | --- |
| A server's page said that no fault was found in a slow rack, or beside ports and links that are not probed | both call `between.at_present`. The page also lists queues, maintenance and the notices further up | the last three of `test_host.py` |
| An alert's page said "0 servers" where `impact` had only a range | it gives both numbers | `test_what_is_claimed.py` |
| With a topology that `ebbdb235` stored, a server with a probed NIC and an unprobed bond was `clear` | `unknown` until the topology is applied again, as for lost links | `test_unprobed::test_an_earlier_releases_topology_vouches_for_no_server_that_may_have_a_port_which_is_not_probed` |
| An api node that missed a whole clean spell never withdrew the pass that came in it. That matters if the other node is down. Found by reading | the passes are read again after every 20 looks that show loss | `test_relapses::test_a_node_that_was_paused_...` |
| [LABEL1](bugs/LABEL1.md) said that an import which is cut short has removed no label. A host that it moves can have neither | it says that it is unfinished. It is still not one commit | `test_repair_desk::test_an_import_that_is_cut_short_...` |
| Ending 5,000 links' maintenance was refused as too large, since each end now has a record | records beyond 1,000 follow in further requests | `test_ending_at_a_node.py`, unchanged |

The page's route now takes its turn with the other questions that compute. At 12,000 switches its view took 0.3 s of CPU the first time, and then 25 ms.

## What held

All of it ran on a busy machine, so no time here is a measurement.

| tried | result |
| --- | --- |
| 72 random wirings: five sample topologies, with chains of up to three unprobed switches and up to three further links. Each answer was held against a plain search | of 720 drains, 183 were `safe`; none parted two hosts, or left them only unprobed links. Of 576 pairs, 304 were `clear`; none had an unprobed link on a shortest path. No traceback |
| A cable that fails again after a pass, on real processes: with both api nodes killed at that moment, with its switch in maintenance, and with the link in maintenance | each pass was withdrawn, in 4 to 8 s. Each alert rose again; the switch's only once its maintenance had ended |
| The 20 scripts that reproduce earlier wrong answers on real processes | none shows its bug |
| 45 other ways to save a table of labels, and 11 for a hostfile | no silent misreading, and no traceback. 21 tables and the empty hostfile were refused |
| The sample inputs for labels, hostfiles, `mirror-config` and containerlab | each is read, or gets a warning or refusal that names the cause. |
| Twelve addresses of the console in Chromium with a viewer's token; an acknowledgement with it; three quick clicks on "Begin it all the same"; paused stores | no script error and no blank view. The viewer was refused. The maintenance began, and no later click ended it. The server's page said that it cannot say |
| Two buildings, on real processes | the drain that parts them is `unsafe`, half of it `unknown` and not reserved, and the way between them `unknown`. The lab refuses a peer that is no neighbour, and a downward fault on a link pages |
| A 40 ms queue towards one rack's hosts | `maybe`, on the page and from `between` |

## The changed tests

| test | verdict |
| --- | --- |
| `test_parts`, bundles | rightly replaced, but loose: it tried shares of 50% and 5%. It now pins the boundary, 3/32 |
| `test_wirings`, unlabelled | rightly replaced. The true count must now be an end of the range, and not merely within it |
| `test_in_the_lab`, a port without IP-in-IP | weaker, as it says: it would pass if the mirror lacked nothing. Nothing tested the command's last line, which it now does |
| `is_of_storage`; the stand-in picture in `test_delays` | as strict |

Changed here, and not yet read by a second person: under `slow_replies` a server's page must now say `maybe`, as `between` does, where `test_host` and `test_host_ports` demanded `unknown`.
The hand-made views of `test_host` and `test_views` now have traffic on their links, and the latter's alerts a loss, as real ones do.

## Left

- A name with any domain means the one host that has its first part. So an inventory that lists `gpu01.bmc.example` and not the server gives the server that row's labels. By reading.
- The page for a relapse gives the rate of the probes since then, but repeats the earlier rates if its alert has several parts.
- `preflight` exits 0 with ports untested, and `between` whatever its verdict.
- Not tried: `plan`, a drain with a real Prometheus, ECN on a queue, the lab's form in a browser, and UI10 and UI11 beyond their own tests. For a topology from `ebbdb235`, today's was used without its new tables.
