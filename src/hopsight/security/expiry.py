"""When a node's certificates stop being accepted."""

from pathlib import Path

from cryptography import x509

from hopsight.base.config import Security


def expiry_times(security: Security) -> dict[str, float]:
    """In Unix time, for each file as it is now. A process keeps the certificates that it started with."""
    own = {files.certificate for files in (security.https, security.tls) if files}
    ends = {path: _ends(path)[:1] for path in own}
    if security.tls:
        ends[security.tls.authority] = _ends(security.tls.authority)  # it may list an old one too
    return {str(path): max(times) for path, times in ends.items() if times}


def _ends(path: Path) -> list[float]:
    try:
        return [each.not_valid_after_utc.timestamp() for each in x509.load_pem_x509_certificates(path.read_bytes())]
    except (OSError, ValueError):  # whether it will do is for TLS to say
        return []
