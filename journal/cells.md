# Cells

A fabric of over 2,000 switches is divided into cells, with no setting: at Larkfield, one above the pods and six of pods.
Each is decided for on a small fabric of its own, in which the other pods are folded into stand-ins.
With cells alone, `larkfield-production` on 32 cores went from 119 to 201 of 300 faults paged in time.

## The question for separate machines

On one machine of 32 cores the probers shed the loopbacks that `healthy` needs, so that run cannot say whether 95% of
sound switches read healthy when the whole plan is sent, nor how fast alerts are when no process waits for a core.
The smallest cluster that answers it has a machine of 8 cores for each of the 8 probers, and one for the stores and the API.
