# MIL2: At a million NICs, a reader of the outcomes falls behind

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_ledger.py::test_a_page_that_is_slow_to_make_ends_before_its_client_gives_up`. `benchmarks/outcome_reader.py --share 0.6` shows the whole

**How it showed.** In three of four runs of `million`, the drill's one reader got outcomes after 10 s: in the last, 43% of them, and up to 29 s. None was lost. [The runs](../million.md#the-feed-of-outcomes).

**Cause.** The thread that makes a page waited for the interpreter several times for each seal, while others decoded the views. Once it was behind, a page took longer than the client's patience, and was made in vain.

**Fix.** A page's seals are decoded and sampled together, and a slow page ends after 0.4 s. In the one run since, every sampled outcome was read within 6.5 s.

Since then, readers share what has been decoded, and a page ends when its reader goes: see [FEED1](FEED1.md). That was not run at this size, and one reader alone gains little by it.

**What is left.** That run had the stores on the api nodes' machine. An api node takes 0.6 to 0.8 of a core there, so it has little to spare. No reader of all outcomes, and no second reader, was tried at this size.
