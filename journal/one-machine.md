# All of Larkfield on one machine

## The question for a machine of 32 cores

Where do the probes, the copies and the cores of `larkfield-production` go, and which of them does the promise need?
The drill fills 32 cores, so it takes one such machine with nothing else on it.
