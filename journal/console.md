# The console

Goal, at 12,000 switches with 50 open alerts and 20 clients: first view under 1 s, API p99 under 200 ms, an alert on
screen within 1 s of its commit. No Node.js.

## Result

`benchmarks/console_load.py`: etcd, two api nodes, Chromium and the load on the same 4 cores, which other work also
used. All clients ask one node. One is a real browser; 19 make a page's requests, and each also opens a detail view
every second. Alerts and coverage are written by the benchmark, so the archiver has nothing to do. Every run made:

| run | first view, median / worst of 10 | API median / p99 / worst | commit to screen, median / worst of 30 | API cores |
| --- | --- | --- | --- | --- |
| first cut | 542 / 911 ms | 8 / 53 / 168 ms | 269 / 484 ms | 0.26 |
| no clearing before the first paint | 498 / 824 ms | 7 / 41 / 217 ms | 295 / 496 ms | 0.25 |
| as shipped | 463 / 730 ms | 7 / 45 / 193 ms | 264 / 454 ms | 0.24 |

The runs differ by no more than the machine's load might explain, so we credit no change with the trend. The first
view has the least room. The first overview and the first host page after a start take 164 and 176 ms, against 3 and
7 ms later, as each works out the neighbours of every switch once; that matches the worst requests.

## Polling, with a letter for each switch

| what a page would fetch | bytes | median |
| --- | --- | --- |
| `/switches`, which the CLI uses | 1,903,581 | 112 ms |
| `/console/overview`: 12,000 letters and 50 sentences | 23,151 | 3.1 ms |
| `/console/layout`, once | 226,400 | 4.6 ms |

Twenty pages on `/switches` once a second would need over two cores. The overview is so cheap that each page asks
for all of it every 0.4 s. We built neither a push channel nor deltas: `EventSource` cannot send a bearer token, and a
quiet stream looks like a hung one, so it would need a heartbeat anyway. With polling, staleness is one rule: the
newest answered question was asked over 2.5 s ago. Views read coverage only through `World.meanings`, which applies
that rule, so a new view cannot forget it. The tests cover a killed API, a paused one, and a silent localizer.

## The grid

One canvas, repainting only changed cells; we did not try 12,000 elements. Each state has its own shape. Seen in
screenshots at 1920 x 1080: with cells 8 px apart, half the width showed only 108 of 200 pods. At 6 px it shows 192,
but the 3 px healthy dots drowned the faults, so they became 2 px. The fabric's own page fits all 200 at 8 px.

## Loss over time

Nothing recorded it. Putting points into alert events would make each a durable write that every notifier sees;
putting whole curves into the coverage view would rewrite them twice a second. So the view carries two running totals
for each open alert, counted from the rechecks that were being sent anyway, and each API takes differences. The price
is that an API's restart empties its curves.

Against the lab's truth, by eye from the chart: a ToR set to 0.1% read 0.05% to 0.14% in eleven of twelve stretches
and zero in one, and its peers about 0.0002%, which is the lab's noise. A spine set to 1% read 1% to 2.5%: its
rechecks included tours that cross it twice. Dividing by crossings would instead halve a ToR's one-way loss, since a
probe and its reply both cross it, so it stays a share of probes and the page says so.

## The pcapng

Capture cuts each copy to 20 bytes before anyone knows that it is evidence. Keeping bytes would mean a buffer of
every copy on the hottest path, and a way to fetch from whichever analyzer got it. The seal already holds the plan
and which mirrors saw each lost probe, so the file is rebuilt by the prober's own writer, and says so in every comment.

Our wrong guess was that a sealed plan fixes every byte. Once batches were filled round by round, the token in the
sequence number depended on the round, which the joined plan had forgotten. It now keeps each round's start, and a
test compares rebuilt probes with sent ones. Describing a probe also built the fabric's tours, 1.75 s at this size,
although evidence brings its own routes; it no longer does. A download took 0.8 to 1.0 s the first time, on the demo.

## Not done

- Host trouble is known by the rack, so the host page cannot say that one server is down.
- Only Chromium is tested.
