# HOUR4: An api node's memory was still growing after an hour

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/repair/test_wirings.py::test_a_wiring_that_was_asked_about_is_freed_without_waiting_for_a_collection`
- **Found by:** [an independent record of one hour](../hours-record.md#memory-and-disk)

**How it showed.** With 857 alerts and 481 changes of topology, the api node that was not restarted grew steadily from 642 MB to 980 MB. The analyzer's growth had nearly stopped, at 1,700 MB.

**What was found.** One api node at 1,200 switches was given more than that hour's changes in 15 minutes: 600 topologies, 1,200 alerts, 1,800 labels, 3,600 questions and 4,800 batches, with ended alerts kept for 3 minutes.
It grew from 343 MB to 429 in nine minutes, and then stayed between 421 and 443. Python's live blocks ended 13% above where they began, and the heap in use under 20 MB above. So those requests leak nothing that shows in such a run.
What grew was bounded: the timeline's 64 decoded stretches, each switch's last event, 256 switches' past alerts, and about 40 MB that the allocator kept.

**Fix.** A replaced topology's tables held each other, and so stayed until a full collection: up to 12 sets at once. There are now 3 at most.

**What is left.** That run had no probers, webhooks or Alertmanager, and explains 100 of the 340 MB. Only a run of three hours on a whole cluster can show that the rest is bounded too.
