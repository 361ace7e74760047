# SRCH3: A fault that has not grown pages a second time

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_searched_seeds.py::test_a_fault_whose_first_rate_was_far_too_low_pages_once`

**How it showed.** The new check `growth_true` failed in 6 of 100 runs of the wider search. Each such page also voids the acknowledgement.

**Cause.** `growth.py` cannot tell a correction from growth. In `empty-racks:62000005` a first page gave 0.3% for 4.2%, with an interval up to 4.1%. In `:62000007` a dead ToR was first called a loss of 49.98%, just under the half from which `down` is only a new name. In `probing-rules:62000007` a loss of 85% became a `blackhole` after 15 s ([TRU17](TRU17.md)).

**Fix.** None tried. Paging less readily could lose a real growth's page; the first event should claim less.
