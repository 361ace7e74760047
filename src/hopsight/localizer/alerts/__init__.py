"""From a proof to an alert: what it says, when it changes, and how it is written to the ledger."""
