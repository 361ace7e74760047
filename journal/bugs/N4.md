# N4: A fault is given too mild an alert, or reads healthy, on new seeds

- **State:** partly fixed
- **Kind:** other
- **Test:** those of the bugs below, and `tests/lab/sim/days/test_days.py::test_no_detail_is_false_on_a_policed_working_day`, `tests/lab/sim/days/test_days.py::test_a_quiet_bad_link_is_named_on_a_working_day`
- **Known issue:** On simulated working days with policed mirrors and many faults at once, the alert for a quiet bad link now and then names only its spine, and a black hole may be called `loss`.

**How it showed.** On ee956b2, in 56 new seeds from 3700000. It is now one bug for each cause:

| seed | what was wrong | bug |
| --- | --- | --- |
| `production:3700016` | a lossy ToR read healthy | [N240](N240.md) |
| `production:3700011` | a warning was said again when a page was due | [N241](N241.md) |
| `production:3700003`, `3700006` | a link's direction | [N242](N242.md) |
| `production:3700021` | a link was not named | [N243](N243.md) |
| `production:3700022` | a rate | [N244](N244.md) |
| `loud:3700000` | a kind | [N245](N245.md) |
| `production:3700000` | a false `out_of_service` | not traced |
| `beside-loud:3700010` | a false `ambiguous_loss`, in one reading | not traced |

Each was run again on later code, up to the moment in question, and no longer has the wrong answer. In 3700003 and 3700006 that shows nothing: their faults, which
had been alerted after 11.8 and 8.3 s, then had no alert by their end ([N5](N5.md)). Nor does it for the two that were not traced, since any change alters a run.
In 3700011 the page still comes after 10.5 s.

**What is left.** Every set of new seeds has shown new causes. Six more, from 4300000, gave [N250](N250.md) to [N252](N252.md). They also had a `warning` at a quarter of its fault's rate
(4300002) and a page at five times (4300005), and an alert that stayed open for over 60 s (4300004). Those three were not traced, and do not recur on later code.

`production:3700000`, `3700003`, `4300002`, `4300004`, `4300005` and `beside-loud:3700010` have since been run in full once more. None of their wrong answers came back, and 3700000 had a new one, [N411](N411.md).
A page at several times its fault's rate can come by chance: see [N260](N260.md).

**All twelve seeds again,** on d36042b. Eight had no wrong answer, and none had a false notice or rate. The other four had five, none of them its old one but for the link in 3700021:

| seed | what was wrong | bug |
| --- | --- | --- |
| `production:3700011` | a sound leaf was paged | [N621](N621.md) |
| `production:4300005` | `down` for a leaf that still forwarded | [N622](N622.md) |
| `production:3700016` | `corruption` turned into `loss` | [N623](N623.md) |
| `production:3700021` | a link was not named | open; cutting it down gave [N625](N625.md) |
| `production:3700021` | a border with outages read healthy once | [N875](N875.md) |

The link's spine is paged before its losses tell the link from its chip. It is then weighed only every 5 s, and by then the runs that the ToRs' policers cut, whose copies the policed mirrors miss, outweigh it. The border's unmarked probes
happened to lose nothing for a while, and the search, short of probes, had not proved it ([L15](L15.md)). Neither showed with that fault alone, in five or six seeds each, and no fix has been tried.

That day has had neither since [N770](N770.md) to [N777](N777.md). None of those was aimed at them, and any change alters a run, so they are not known to be mended.

**Since then.** The border's case has been cut down and mended: [N875](N875.md). The link's has not. With that day's policers, its ToR without IP-in-IP and that one fault, the first alert named the link in six runs of six.
It has since shown on `production:9300013`, which the test now runs whole. No fix has been tried on that.

That test now passes, but only since the draws have moved, so no test shows what is left. In [the sweep from 7800000](../closing-the-list.md) one link went unnamed and three black holes were called `loss`. Each said less than it could, and nothing false.

**The link, traced.** That test failed again at e90436e4. The page named the link, and two seconds later an update widened it to the spine, on seven losses that all lay on that link. The trial sends most of its probes there,
so a wider fault fits them as well, and pays nothing for being narrow. An alert now gives up its link only for a proof with a sure loss off that link (`Events.keeps_to_link`). With the same draws up to that moment, the test passes.
A first page that names only the spine, and `loss` for a black hole, are left.

An expected failure in `tests/localizer/test_black_holes.py` shows the black hole: beside a heavy fault higher up, a reply that dies again may have died there, so it is not counted.

**The link, again.** `test_a_quiet_bad_link_is_named_on_a_working_day` passed at `a1d2b46b` and fails since `7581a3f3`: the first page names only the spine.
It passes with that commit undone, but four quiet spines then get no page ([NEAR1](NEAR1.md)), which is worse. That commit only moved the draws.
The first proof came while the whole side still fitted best. The link was proved 2.7 s later, but an update needed two proofs in a row, and behind the policers no second one was precise enough in time.
Letting one proof narrow a new alert was tried and undone: a mended ToR's alert then moved to a link that its leaf had begun to spoil. The test passes only because the draws have moved again.
`production:64200008` still leaves a quiet link unnamed.
