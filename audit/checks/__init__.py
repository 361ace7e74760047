"""Each check takes a record, yields what is wrong with it, and returns how much it looked at."""

from collections.abc import Generator

Findings = Generator[str, None, str]
