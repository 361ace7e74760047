"""When a node's certificates stop being accepted."""

from pathlib import Path

from cryptography import x509

from hopsight.base.config import Security
from hopsight.base.inputs import BadInput


def expiry_times(security: Security) -> dict[str, float]:
    """In Unix time, for each file as it is now. A process keeps the certificates that it started with."""
    own = {files.certificate for files in (security.https, security.tls) if files}
    times = {str(path): _ends(path)[0] for path in own}
    if security.tls:
        times[str(security.tls.authority)] = max(_ends(security.tls.authority))  # it may list an old one too
    return times


def _ends(path: Path) -> list[float]:
    try:
        return [each.not_valid_after_utc.timestamp() for each in x509.load_pem_x509_certificates(path.read_bytes())]
    except OSError as error:
        raise BadInput(f"{path}: {error.strerror}") from error
    except ValueError as error:
        raise BadInput(f"{path}: is not a certificate") from error
