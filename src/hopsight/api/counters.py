"""What each role counts. docs/counters.md says what to do about each."""

from hopsight.base.records import Wait

_EVERY_NODE = {
    "wakeups": "Turns of its main loop.",
    "callers_refused": "Connections to the transport without the cluster's key.",
    "letters_dropped": "Messages to another node that were dropped because its queue was full.",
    "letters_stale": "Messages that came too late, twice or out of order, and were not believed.",
    "letters_from_another_topology": "Messages from a node with a different topology file.",
    "letters_of_another_version": "Messages from a node whose release is too far from this one's to work with it.",
    "letters_of_unknown_kind": "Messages of a kind that only their sender's release has, which were skipped.",
    "letters_malformed": "Messages from a node of the cluster that could not be read.",
}

COUNTERS = {
    "prober": {
        "probes_sent": "Probes sent.",
        "sends_failed": "Sends that the kernel refused.",
        "sends_held": "Times that a slice of probes had to wait, because earlier ones were still unanswered.",
        "batches_borrowed": "Batches that the api nodes lent while the ledger was away.",
        "batches_refused": "Batches not sent because the ledger did not take their intent.",
        "epochs_fenced": "Times that it lost its epoch, as to another process with its name, and took a new one.",
        "rounds_cut_short": "Rounds of probes whose deadline passed while they were being sent.",
        "replies": "Replies matched to a probe.",
        "replies_discarded": "Packets at the reply port that matched no probe in flight.",
        "replies_overflowed": "Drops at the reply socket because it was full.",
        "probes_lost": "Probes known to be lost, whose flows are to be sent again marked.",
        "topology_changes": "Changes of topology that it took in while it ran.",
        "boosts": "Times that a lost probe's rack or route was given extra probes.",
        **_EVERY_NODE,
    },
    "analyzer": {
        "copies_received": "Mirror copies of our probes and their replies.",
        "copies_overflowed": "Drops at the capture socket because it was full.",
        "copy_messages_lost": "Messages with copies from another analyzer that never came.",
        "looks_incomplete": "Looks at a round that gave up waiting for a capture that was behind.",
        "looks_dropped": "Looks at a round that were asked for too long ago, as before a pause.",
        "copies_malformed": "Packets at the capture port that could not be decoded.",
        "copies_from_strangers": "Copies from an address that is no switch of the topology.",
        "copies_not_ours": "Copies of packets that are not our probes or replies.",
        "copies_off_route": "Copies of a pinned probe that went round a link of its route.",
        "copies_joined": "Copies matched to a marked probe.",
        "copies_unmatched": "Copies that matched no marked probe being traced.",
        "batches_not_traced": "Rounds whose copies could not be traced, for want of room or of the same topology.",
        "seals_written": "Batches whose outcomes this analyzer made durable.",
        "seals_forestalled": "Seals that another analyzer wrote first.",
        "batches_orphaned": "Batches sealed as insufficient evidence because nobody reported on them.",
        **_EVERY_NODE,
    },
    "localizer": {
        "losses": "Reports of lost probes, with their paths, that it weighed as evidence.",
        "inference_errors": "Errors after which it dropped its evidence and started afresh.",
        "deciders_replaced": "Times that one of its cells began to be judged by a newer topology.",
        "letters_of_unknown_topology": "Messages that it skipped because it had not yet fetched their topology.",
        "alerts_written": "Alert events that it made durable.",
        "alerts_forgotten": "Switches whose last alert event the ledger no longer has, as after a restore.",
        "alerts_forestalled": "Alert events that the ledger refused: another came first, or maintenance had begun.",
        "alerts_unconfirmed": "Alert events that the ledger did not confirm in time.",
        "alerts_held_ledger_not_read": "Tries at an alert event while it had no fresh reading of the ledger.",
        "alerts_held_already_writing": "Tries at an alert event while the switch's last was being written.",
        "alerts_held_in_maintenance": "Tries at an alert for a switch in maintenance.",
        "alerts_held_for_another_cell": "Tries at an alert event for a switch of another cell.",
        "alerts_held_not_open": "Tries to update or resolve an alert that was no longer open.",
        **{f"waited_for_{wait.name}": f"Times that a suspect began to wait because {wait.value}." for wait in Wait},
        **_EVERY_NODE,
    },
}

# What a node says of itself among its counters. The first two are in milliseconds, by its own clock.
NOT_COUNTS = {"started_at", "clock_at", "topology_form", "certificate_ends_at"}
# These go down as well as up.
GAUGES = {
    "load_percent": "The share of the time that a prober uses its core, or waits for one; near 100 it sheds headroom",
    "pace_percent": "The share of its planned unmarked probes that a prober sends; less while its wire is congested.",
    "switches_with_one_tunnel": "Dual-stack switches from which a prober gets back the loopbacks of only one family.",
    "capture_behind_seconds": "The least that copies waited at the capture in the last half second; 0 if it caught up.",
    "cells_held": "The cells whose evidence a localizer hears, as their owner or as a standby.",
    "cells_owned": "The cells for which a localizer gives the orders and writes.",
    "joining_seconds": "For how much longer an analyzer that has just started is taking over its share; then 0.",
}
