"""Each check takes a record, yields what is wrong with it, and returns how much it looked at.

It returns None if the run gave it nothing to look at.
"""

from collections.abc import Generator

Findings = Generator[str, None, str | None]
