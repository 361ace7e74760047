"""When a batch is sent, reported and given up. Probers and analyzers must agree on these: see journal/deadlines.md.

A prober counts from when it asks for a batch's commit, and an analyzer from the answer that first lists the batch.
The commit lies between the two, so an analyzer never takes a batch for older than its prober does.
"""

# The prober's.
OPEN_S = 1.5  # a follow-up batch takes no new round after this
SEND_WITHIN_S = 2.2  # nothing is sent after this
REPORT_AFTER_S = 2.0  # from a batch's last probe, for late replies and copies

# The API's. It confirms a change to the operators' controls so long after its commit. Every batch that was planned
# without the change was asked for before that commit, and so is over within CONTROLS_S of the answer.
CONTROLS_S, CONFIRM_SLACK_S = 2.0, 0.4
CONFIRM_AFTER_S = SEND_WITHIN_S - CONTROLS_S + CONFIRM_SLACK_S

# The analyzers'.
SURVEY_S = 0.5  # how often the first of them lists the open batches; the others do so half as often
STANDBY_S = 0.2  # from the report, for the owner's seal to land
ABANDONED_S = SEND_WITHIN_S + 0.1  # its prober has been restarted, so no report will come
ORPHAN_S = SEND_WITHIN_S + REPORT_AFTER_S + 0.8  # no report has come
STAGGER_S = 0.3  # more for each of the others, so that they seldom race
