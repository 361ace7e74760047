# GAP2: An acknowledgement can push an unconfirmed event out of the ledger

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_after_an_outage.py::test_an_acknowledgement_takes_the_place_of_no_unconfirmed_event`
- **Found by:** the outside check of the promises

**How it showed.** In the audit `storeless --seed 85702`, 12 alerts that had been resolved while the stores were away stayed open afterwards. Each had been acknowledged within a moment of its firing's arrival in the feed.
A later firing of the same switch, or a growth that had already paged, would have been dropped in the same way.

**Cause.** The api nodes append an outage's events one by one, and pass over an event if the switch has a newer one. The acknowledgement was newer, and had taken the next `seq`.

**Fix.** An api node appends a switch's unconfirmed events before it acknowledges. The acknowledgement is then refused if the alert has ended or grown, as at any other time.

| option | why not |
| --- | --- |
| append the events after the acknowledgement, with higher numbers | it would take an alert that had already grown, and two nodes could no longer tell by `seq` which events the ledger has |
| answer 503 until everything is handed over | after a long outage that takes most of a minute |

**The drills' check changed with it.** `alerts_acknowledged` wanted an acknowledgement of every alert, also of one whose end reaches the feed together with its firing. It had passed `tenth-no-stores` only by this race.
It now leaves out an alert that is first seen within 10 s of a lost quorum and is resolved within 3 s of that.

An api node that lost its disk in the outage knows of no such events. They then [follow its acknowledgement](ADMIT9.md).
