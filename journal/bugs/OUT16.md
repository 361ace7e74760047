# OUT16: While nodes fail in a large fabric, a few notices and rates are wrong

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet; `python -m hopsight_lab.audit larkfield --seed 470002` and `crowded --seed 470001` showed them

**How it showed.** In [the last check](../promise-check.md#the-last-check). None was traced, and no mend was tried.

| what was said | what was so |
| --- | --- |
| `hosts_off`, for 13 s at 1,200 switches and for 1 s at 12,000 | the rack's hosts were only silent. Its mirror lost 90%, and four nodes had just failed. With [TRU12](TRU12.md)'s fix it did not come in the one run at 1,200 |
| a leaf's link loses 0.49% | it lost 3%, with the copies, while four nodes were away. In a starved run on 40 switches a spine's 0.3% was given as 0.044% |
| `prober_loss`, 21 s after that loss had ended, where 20 s are allowed | the prober had been killed for 6 s meanwhile |
| `hosts_silent` for one host, for up to 3 s, in 16 racks of 10,000 | ten of those racks had hosts off, so there it may be true, as in [TRU2](TRU2.md). In the other six a background stall was not ruled out, nor for one in `stutters` |
| a 95% interval | it held the true loss in 74 to 82% of alerts |
