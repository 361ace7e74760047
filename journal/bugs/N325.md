# N325: On new seeds, two sound switches are named and two faulty ones read healthy

- **State:** fixed
- **Kind:** wrong answer
- **Test:** those of the bugs below. Also `tests/lab/sim/days/test_days.py::test_a_new_working_day_has_no_false_all_clear`, `tests/lab/sim/test_on_some_seeds.py::test_sound_tors_get_no_notice_for_replies_that_others_of_their_sprayed_pod_lose` and `tests/localizer/test_notices.py::test_loss_is_not_called_ambiguous_if_it_is_no_more_than_a_dead_switchs_losses_that_lack_a_copy`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4500000-4500063` at dda208e. 4500039 and 4500047 each name a sound switch, and one of them fails `no_host_alerts`.
In 4500031 a due fault reads healthy, and 4500041 fails `never_falsely_healthy`, as it did at d24d86c. Four runs have an alert that does not resolve
in time, where d24d86c had one; four an alert of the wrong kind, where it had two; and one a false all-clear, where it had none.

**Cause.** It is now one bug for each:

| what was wrong | bug |
| --- | --- |
| a sound switch was named | [N400](N400.md) and [N410](N410.md) in 4500047; [N401](N401.md) in 4500039 |
| a faulty one read healthy | [N402](N402.md) in 4500041; [N403](N403.md) in 4500031 |
| an alert stayed open | [N404](N404.md), [N405](N405.md), [N409](N409.md) |
| a kind | [N406](N406.md), [N408](N408.md) |

The four seeds were run again from their start, with all of those fixes but N410's. Only 4500047 had a wrong answer, which is N410. Three of them still have alerts that are late or missing ([N5](N5.md)).

**What is left.** The false all-clear was not traced, and the other 60 seeds were not run again. So it is not known whether these are all the causes of the wrong kinds and of the alerts that stayed open.
Six new seeds had no wrong answer: `production:6300000-6300001` and `beside-loud:6300000-6300003`.

**The next seeds.** At 1d6fff3, `production:6400015` had a faulty switch that read healthy, as it did at de23a80. `production:6400032-6400047` had another, and a false alert,
which de23a80 did not have on those seeds. See [the scoreboard](../scoreboard.md#scores). These have all been traced:

| what was wrong | bug |
| --- | --- |
| the false alert, and later a page with wrong evidence, in 6400032 | [N600](N600.md) |
| a faulty switch read healthy | [N601](N601.md) in 6400041; [N602](N602.md) in 6400015 |
| a kind, in three runs; a direction | [N604](N604.md); [N605](N605.md) |
| an alert's evidence, in 6100038 | [N606](N606.md) |

One was not traced: at 1d6fff3 the warning for `leaf-0-1` in 6400039 gave a quarter of its true rate. That seed no longer does so, but every change moves the random draws.

With N600 to N604 mended, `production:6600000-6600010` had a false page ([N607](N607.md)), two wrong kinds ([N608](N608.md), [N610](N610.md)) and a false notice ([N609](N609.md)).

At 6aa77ba, `production:7100000-7100031` had no false alert. A faulty ToR read healthy in 7100019 ([N544](N544.md)). These are not traced: in 7100017 and 7100022 a black hole
of 0.1% was updated as a warning when it was due a page, which fails `no_false_all_clear`; a rate in 7100025; and a kind in 7100026.
Those, and four wrong details from 7200000 on, have since been traced:

| what was wrong | bug |
| --- | --- |
| a warning for a page, in 7100017 and 7100022 | [N770](N770.md), [N771](N771.md) |
| a kind, in 7200022, 7100026 and 7200039 | [N772](N772.md), [N775](N775.md), [N776](N776.md) |
| a size in 7200026; a direction in 7200027 | [N773](N773.md); [N774](N774.md) |

The rate in 7100025 was of a fault that eats its copies, behind policed mirrors. Much of its loss was given to others, and the rest spread over the whole switch. It did not come back, which shows little.

It was also seen, in 6400041 and before its deadline, that unmarked probes alone can clear a switch against strong evidence from marked ones.
To let marked ones forbid that was counted on those eight seeds, and dropped. Of 16,195 healthy readings it would have taken 285 from sound switches and 2 from a faulty one, both long before its deadline.

At 52b0775, `beside-loud:7200014` and `:7200017` page a sound ToR, as they do at d36042b. `production:7200032` has a false update, which d36042b did not have, and `:7200003` a storm of updates.
The two ToRs are switched off without maintenance, in fabrics of two levels whose top switches make no egress copies: that is [N200](N200.md), and the loud fault has no part in it.
The false update is [N751](N751.md), and the storm [N750](N750.md).

At e6c266b, 4 of 60 runs from `beside-loud:8100000` paged a sound switch: two for N200, and [N752](N752.md) and [N753](N753.md). Three had the false notice of [N754](N754.md). Others had [N755](N755.md) and [N756](N756.md).
With N750 to N754 mended, 51 new runs from `beside-loud:8100200` had three false pages, all N200. A dozen of `innocent`, `loud` and `real-gear` had none, and no faulty switch read healthy.

On 28 of the first seeds, which include those that were traced, from e6c266b to 9c10fe1: runs with a wrong answer 8 to 3, false alerts 2 to 0, alerts in time 25 and 25, median 0.76 s and 0.77 s.

What those runs had left:

| what was wrong | seeds | now |
| --- | --- | --- |
| loss of 84% was called a black hole | `beside-loud:8100016` | mended: [N871](N871.md) |
| with one prober, a top switch's loss on the way down is put on its link to that prober | `beside-loud:8100119` | mended: [N872](N872.md) |
| total loss of east-west traffic alone got no alert | `beside-loud:8100005`, `8100028`, `8100041`, `8100227`, `8100250`, `8100266` | mended: [N873](N873.md) |
| a dead link's alert did not name the link | `loud:8100016` | mended: [N874](N874.md) |
| a black hole was called `loss` | `loud:8100005`, `8100006` | not traced; the first no longer shows it, and the second was not run again to its end |
| a false `ambiguous_loss` notice, which may be N755 | `beside-loud:8100252`, `8100266` | not run again |

The wrong answers of 72 runs from 9300000 are listed in [the scoreboard](../scoreboard.md). The false page is [N559](N559.md), and the link that is left out [N4](N4.md). The others are not traced. Seven runs have one that e6c266b did not have there, and about as many have lost one.

The 112 runs from 7800000, and what was mended for them, are in [closing the list](../closing-the-list.md).

The 112 runs from 8200000 are there too, and the 112 from 9100000.

In `whisper:8200002` a warning gave 0.049% for a loss of 0.01%: [TRU15](TRU15.md).

**The last one.** In `production:65000044` sound ToRs of a sprayed pod got `ambiguous_loss` for up to 10 s. The faulty ToRs there were a wrong guess: the cause was a dead spine.
It took an eighth of the replies, and those that lacked their leaf's copy seemed lost on a ToR's uplinks, at about 0.7%. In a pod that is not sprayed, the rest of a probe's run shows that it went on to the dead switch.

**Fix.** Loss is called ambiguous only if it is four times what dead switches' losses would give with a copy missing. The cost is no such notice for quiet loss beside a dead switch, nor for 14 s afterwards; the switch still reads `partial`.
