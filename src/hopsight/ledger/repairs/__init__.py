"""What the ledger keeps for repairs: labels, maintenance, the timeline, verifications and delays."""
