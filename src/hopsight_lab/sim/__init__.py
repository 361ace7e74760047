"""The production prober, analyzer and localizer against the lab's network, in virtual time and from a seed."""
