# N640: A webhook that comes back from 500s between two requests can lose an event

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_awkward_receivers.py`. No event is set aside for a failure any longer: see [webhook-queues.md](../webhook-queues.md)
- **Found by:** the fix of [N519](N519.md)

**Cause.** An event was given up after some 500s, once the receiver had accepted another. But a receiver can be up for one request and go down again.
And an event that its alert's end had overtaken got only one more try, since it could reopen that alert; at a receiver that drops repeats by their ID, that
one try did.

**Fix.** No number of 500s gives an event up. Once the receiver has heard that its alert is over, it is sent as `history.firing` or the like, with the event
inside, which reopens nothing and so can be tried for as long as it takes. A refusal of the ledger's news counts only if the receiver takes a repeat just
after it. The tests fail without the fix.

**Cost.** A new type of message, and a new field in a webhook's record. A receiver that crashes on an event for good gets one more request every 10 s from
each api node, and `HopsightWebhookRejecting` stays up until it answers 2xx or a rejection. One that knows only alerts gets six repeats after a recovery.

**Limits.** Only the newest 1,000 events of ended alerts are kept; each took a receiver that refused it and accepted a later one of its switch. That an
event can be overtaken at all is [N810](N810.md).

**Tests changed.** One required that a firing which always gets 500 be given up; it now requires that it be kept, as history. One that looks for an
overtaken event now finds it in either form. A second reader found that weaker than before, as it is in form: a receiver that ignores `history.*` does not read that event,
where before it got it late as `alert.*`, which could reopen its alert. So all these tests now also require that an event comes as history only once, only if it has not come otherwise, and only after its alert's end was accepted.
`test_a_firing_that_is_still_refused_after_its_resolution_was_taken_does_not_reopen_the_alert_later` relies on history being counted apart.
