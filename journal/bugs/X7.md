# X7: Loss and black holes are taken for each other

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py`

**How it showed.** At 0.1% in `production:700001`, `:700012` and `:700016`; at 82% in `:700014`; and as L24.

**Cause.** A black hole is told by lost flows that die again when repeated, and four things upset that count.
A policer killed dozens of repeats in 50 ms, and each counted. The flows that another, still unknown fault had lost got through, and counted
against it without end. A repeat that was lost in part counted against every switch on its way. And a loopback crosses its switch several
times, so heavy loss took both probes of nearly every repeat. Also, by reading, one sprayed run among the probes listed ruled a black hole out.

**Fix.** Below 1%, all deaths within an eighth of a second count as one, and three are needed. Eight decide it, however many other flows
survive, and the bar is lower for keeping the kind than for giving it. The analyzer says where a repeat's first probe was lost, and
a repeat speaks against a black hole only there, also if its other probe died further on. A sprayed run, or a single one, rules nothing out.

`:700012` and `:700016` were checked by playing their evidence to the localizer again, and the first 15 s of `:700001` by a new run.
`:700008` and `:700017` had the right kinds before the fix, on the code of the day.

**Cost.** A quiet black hole is called `loss` for one death longer. A loss record has one more field, in what was padding.
