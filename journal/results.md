# The last runs, failures included

## Every run of `larkfield.yaml` on 32 cores since it first passed

"Stolen" is how long the machine's cores waited for their host, in all, over about 175 s.

| commit | stolen | in time | p50, p99, worst | cores | verdict |
| --- | --- | --- | --- | --- | --- |
| `d09c114` | 67 s | 300 | 0.77, 2.49, 2.69 s | 10.6 | pass |
| `1263d2b` | 24 s | 300 | 0.74, 3.46, 3.98 s | 10.6 | pass |
| `1263d2b` | 37 s | 299 | 0.83, 3.73, 11.3 s | 10.8 | **fail** |
| `1263d2b` | 1 s | 300 | 0.72, 4.07, 7.29 s | 10.0 | pass |
| `bf0a7c1` | not measured | 300 | 0.73, 2.88, 3.92 s | 10.3 | pass |
| `a0a558b` | 160 s | 299 | 1.08, 7.83, 10.5 s | 11.0 | **fail** |
| `a0a558b` | 799 s | 262 | 3.81 s, never | 10.8 | **fail**, also on coverage and one alert's evidence |
| `e694e6e` | not measured | 300 | 0.64, 2.22, 2.94 s | 10.1 | pass |

None had a false alert, or an outcome missing, repeated or late. The system took about 9 GB and was ready in 15 to 20 s.

The tail is not the wait for a first drop. In the `bf0a7c1` run the two slowest pursuits, 3.2 and 3.8 s, began five to
seven seconds after a killed analyzer came back, while a prober was shedding. `a0a558b` lets cross-checks overdraw their
allowance and keeps more focus under congestion. It has had one good run on a quiet machine and two bad ones on a
starved host, which is too few to say whether it helps. That is the first thing to measure, then the analyzer's return.

`headroom.yaml`, once, at `d09c114`: 16.8 M copies a second for 65 s, no outcome late.

## The smaller drills, on 8-core machines

- At `1263d2b`, ten drills with four seeds each: 38 passed, one result was not collected, and `plain-switches` failed
  once, with 1,370 prompt replies called `host_timeout` where 1,355 are allowed. That is about one slice, so we think the
  lab stalled; a slice whose tours are late too is no longer put down to its hosts.
- At `1263d2b`, `hopsight chaos`, seeds 80 to 83: 208 random failures, every promise held. Earlier runs had found a false
  alert, a missed one and alerts that stayed open ([blame.md](blame.md)).
- At `a0a558b`, every drill as given, and six more seeds: all passed.
- At `a0a558b`, 200 simulated scenarios with no fault raised one false alert (seed 75), which the next commit fixes.
- At `a0a558b`, `make audit`, seed 387962: the drill's verdict passed; 33,728 of 1,978,998 sampled outcomes reached the
  audit's client late, by up to 1.9 s, and one ToR's undecidable loss got no notice.
