# MIL3: At a million NICs, a ledger that has become slow can stay so, and hopsight blind

- **State:** open
- **Kind:** late or missed
- **Test:** none. It has shown once, on 53 machines

**How it showed.** In [run 7 of `million`](../million.md#the-second-runs), the stores' lead moved at second 37 to a machine whose host withheld over a fifth of its time. At seconds 45, 60 and 75 every switch without an alert read `blind`.
The run was then stopped. Alerts were still being written: the open ones rose from 86 to 152. Each store had 170 to 300 proposals waiting.

**Cause.** Not proved. A call that has no answer in 0.2 s is sent to the next store too, up to seven times, and nothing bounds that over about 200 processes. So a slow ledger is likely sent several times its usual load.
