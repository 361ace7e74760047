"""When a node's certificates stop being accepted."""

from collections.abc import Mapping
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509

from hopsight.base.config import Security

WARNED_S = 21 * 86_400.0  # as the rule HopsightCertificateExpiring
ENDS_COUNTER = "certificate_ends_at"  # among a node's counters
RENEW = "renew it with `hopsight keys make`, copy the new files to every machine, and restart"


def expiry_times(security: Security) -> dict[str, float]:
    """When each certificate file, as it is now, expires, in Unix time. A process keeps the certificates that it started
    with."""
    own = {files.certificate for files in (security.https, security.tls) if files}
    ends = {path: _ends(path)[:1] for path in own}
    if security.tls:
        ends[security.tls.authority] = _ends(security.tls.authority)  # it may list an old one too
    return {str(path): max(times) for path, times in ends.items() if times}


def first_end(security: Security) -> int:
    """When the first of the certificates for the ledger expires, in Unix time; 0 if there are none."""
    return int(min(expiry_times(security.model_copy(update={"https": None})).values(), default=0))


def in_words(times: Mapping[str, float], now: float, within_s: float = 0) -> str | None:
    """A sentence about the first certificate to expire, if it has or will within that time."""
    if not times or (ends_at := times[path := min(times, key=times.__getitem__)]) > now + within_s:
        return None
    when = f"{datetime.fromtimestamp(ends_at, UTC):%Y-%m-%d %H:%M} UTC"
    if ends_at > now:
        return f"the certificate {path} expires at {when}: {RENEW} one node at a time"
    return f"the certificate {path} expired at {when}, so no new connection works: {RENEW} all nodes together"


def _ends(path: Path) -> list[float]:
    try:
        return [each.not_valid_after_utc.timestamp() for each in x509.load_pem_x509_certificates(path.read_bytes())]
    except (OSError, ValueError):  # whether it will do is for TLS to say
        return []
