# Room to spare on a full machine

## The question for a machine of 32 cores

`larkfield-production` fails its coverage check while 3.6 of 32 cores idle and its threads wait for a core a quarter of the time. Which way of scheduling gives those cores back,
what are the marked probes beyond the census spent on, and does the drill then pass on new faults, also on 25 cores? How Linux places 70 busy threads on 32 cores does not show on fewer.
