"""Standing in for the ledger while no api node can reach it: see journal/without-the-ledger.md."""
