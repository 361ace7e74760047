# grpcio in place of our own HTTP/2

The ledger's calls go through grpcio, with its event engine switched off.
At Larkfield's rate of calls that costs about 0.11 cores, or 0.9% of the system's 12.7; the limit was 3%.
That is derived from a load of the same calls, not from a run of the drill.

[ledger.md](ledger.md) chose 170 lines of hand-written HTTP/2 to halve a call's cost. A library is safer, if it is cheap enough.

`pytest -s tests/ledger/measure.py -k larkfields` has 16 processes make Larkfield's 58 writes and 40 reads a second, for 40 s.
The rows of a run were measured at the same time, on four cores of a busy virtual machine.

| run | transport | clients' cores | stores and guards |
| --- | --- | --- | --- |
| 1 | our own | 0.061 | 0.177 |
| 1 | grpcio as it comes | 0.267 | 0.189 |
| 1 | no event engine, minimal stack | 0.136 | 0.176 |
| 2 | our own | 0.071 | 0.208 |
| 2 | no event engine (chosen) | 0.175 | 0.212 |

Wrong guess: that a call has one cost. With grpcio as it comes it took 1.4 ms at 360 calls a second and 3.7 ms at 10, where
ours took 0.6 and 0.9. Run alone, that form cost 0.32 cores more than ours, which is 2.5%: so the limit holds even if a later
grpcio drops the switch, which is experimental. The minimal stack was left out, to depend on less.

Starting a guard's code and making a first call took 0.42 to 0.48 s either way: etcd's message classes already loaded grpcio.

Proxies, gRPC's own DNS client and its look-up of service settings are off. A process has one channel to each member,
which is dropped when it breaks, so gRPC's back-off never delays the return to a member ([N333](bugs/N333.md)).
