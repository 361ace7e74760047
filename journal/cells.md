# Cells

The question for a machine of 32 cores with nothing else on it: do cells page more of `larkfield-production`'s faults in
time than one cell does, and what holds up the rest?
