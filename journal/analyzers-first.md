# Analyzers run first on a full machine

The supervisor and the systemd unit give analyzers a nice value of -10. A prober that is short of CPU sends less; an analyzer can only fall behind,
and every alert waits for it. Without root, a large drill's other processes step back instead. [Probers also slow down](one-machine.md) for an analyzer that lags.

## How it showed

With cells and rings, `larkfield-production` had paged 291 to 297 of 300 faults in time. On another machine of the same nominal size it paged 23, 1 and 50.
The first guess was a crash in the localizer, which that commit had. But with the crash mended, a 32-core Xeon paged 7 of the first 112.
Its analyzers were 5 to 7 s behind, at 0.7 to 0.8 of a core each, while the probers stayed at their sparing pace of 28%.

## What it gained by itself

The analyzers' priority was raised at about second 60 of that same run. Within 20 s they were 0.0 s behind, at 0.8 to 1.1 cores each.

| faults that began | paged in 10 s |
| --- | --- |
| before second 60 | 7 of 112 |
| from second 75 | 79 of 145 |

On the EPYC machine, with the crash mended too, it gave 273, 276 and 280 of 300: see [the scoreboard](scoreboard.md). The two changes were not measured apart there.
Both the process's and its session's nice value are set, since with autogroups Linux shares the CPU among sessions first.

## Not tried

- Reading copies on a thread of its own: `Capture.read` is about a third of an analyzer's main thread.
