# RUN7: Across an upgrade, a webhook's repeat has another `webhook-id`

- **State:** fixed
- **Kind:** other
- **Test:** `tests/upgrade/test_webhook_ids.py::test_the_repeat_has_the_id_that_the_release_gave_it`

**How it showed.** An independent test of the upgrade. An api node of 0.2.0 was upgraded while the receiver had yet to answer.

**Cause.** The ID is a hash of the body, and events had gained `signature_peer`.

**Fix.** Only the localizers need that field, so webhooks do not get it. The test holds today's IDs to those that the release really sent, so a new field or wording fails it. An ID made from `generation` and `seq` would be steadier, but would itself differ from 0.2.0's.
