"""The most loss that each switch can have, given its probes. Coverage and the search both go by it."""
