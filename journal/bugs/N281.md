# N281: A plain request that waits at a cut-off api node undoes later changes

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/api/test_undated_requests.py`. Its own three tests went with the guess at a request's age ([U9](U9.md))
- **Found by:** a tester of the clients

**How it showed.** `api-0` was cut off from the stores for 0.7 s, and got a `PUT /maintenance` without `as_of`. The client turned to `api-1`, where it started and ended
the maintenance. When the cut healed the first request muted the switch for 4 hours: 4 times of 4. An acknowledgement without `seq` could take a later alert in the same way.

**Cause.** Only a pause of the node counted as a wait. One that ran on took the ledger's answer for the moment of the request, however late that came.

**Fix.** If the answer takes over 0.2 s, the request is judged by what the node knew when it came. That includes the node's own writes. Both cases were seen to fail without it.

**Cost.** While the ledger is that slow, a plain request gets 409 if the same switch was changed at the other node in the half second before it.
