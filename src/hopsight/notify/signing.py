"""Signs a webhook's messages, as Standard Webhooks describes."""

import base64
import binascii
import hashlib
import hmac
from pathlib import Path

from hopsight.base.config import read_secret
from hopsight.base.inputs import BadInput

SHORTEST_KEY_BYTES = 24


def signed_headers(key: bytes, body: bytes, sent_at: int) -> dict[str, str]:
    """The Standard Webhooks headers for a body. The ID comes from the body, so it is the same on every attempt and from
    every node."""
    message_id = f"msg_{hashlib.sha256(body).hexdigest()[:32]}"
    signature = hmac.digest(key, f"{message_id}.{sent_at}.".encode() + body, "sha256")
    return {
        "webhook-id": message_id,
        "webhook-timestamp": str(sent_at),
        "webhook-signature": f"v1,{base64.b64encode(signature).decode()}",
    }


def read_key(path: Path) -> bytes:
    try:
        key = base64.b64decode(read_secret(path, "secret_file").removeprefix(b"whsec_"), validate=True)
    except binascii.Error:
        key = b""
    if len(key) < SHORTEST_KEY_BYTES:
        raise BadInput(f"{path}: secret_file: expected whsec_ and at least {SHORTEST_KEY_BYTES} bytes in base64")
    return key
