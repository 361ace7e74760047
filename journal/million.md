# A million NICs

## The question for separate machines

`million` has 58,400 switches and needs five times Larkfield's probes, which fill 32 cores. Does anything that goes with the square of the nodes give way there:
the shuffle among analyzers, heartbeats, or the evidence that the nine cells above the pods get from all? No smaller cluster has those costs.
A prober sends at most 5 million probes a second, and with its analyzer, two localizers and its share of the lab it takes five to six cores. So the smallest
cluster has 40 edges of 8 cores, a machine for the stores and one for the API.
