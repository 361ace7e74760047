# MIL2: At a million NICs, a reader of the outcomes falls behind

- **State:** open
- **Kind:** late or missed
- **Test:** none. It has shown only at a million NICs on 42 machines, and in the simulator computing takes no time

**How it showed.** In three of four runs of `million`, the drill's one reader got outcomes after 10 s: in the last, 43% of them, and up to 29 s. None was lost. [The runs](../million.md).

**Cause.** Likely that one api process decodes every seal, beside the views of 39 cells. A reader for each partition, on several api nodes, was not tried.
