"""Times as people give them."""

import re
from datetime import UTC, datetime, tzinfo

_UNITS = {"s": 1, "m": 60, "h": 3600, "d": 86_400}
_AGO, _UNIX = re.compile(r"([0-9]{1,6}(?:\.[0-9]+)?)([smhd])"), re.compile(r"[0-9]{9,10}(\.[0-9]+)?")


def moment_of(text: str, now: float, zone: tzinfo | None = UTC) -> float:
    """A time as Unix seconds. `zone` is for a date that names none; None is this machine's. Raises ValueError."""
    if ago := _AGO.fullmatch(text):
        return now - float(ago[1]) * _UNITS[ago[2]]
    if _UNIX.fullmatch(text):
        return float(text)
    try:
        given = datetime.fromisoformat(text)
        return (given if given.tzinfo else given.replace(tzinfo=zone)).timestamp()
    except (ValueError, OverflowError) as error:
        forms = "an age such as 90s, 30m, 2h or 1d, a time such as 2031-05-17T03:00, or Unix seconds"
        raise ValueError(f"{text}: expected {forms}") from error


def for_another_machine(text: str) -> str:
    """A date becomes Unix seconds, by this machine's zone. An age is left to the other's clock. Raises ValueError."""
    return text if not text or _AGO.fullmatch(text) else f"{max(moment_of(text, 0, None), 1e8):.3f}"
