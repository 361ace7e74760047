"""TLS contexts from the configuration's files. One that is given an authority trusts no other."""

import ssl
from pathlib import Path

from hopsight.base.config import Https, Receiver, Tls
from hopsight.base.inputs import BadInput


def trusting(authority: Path | None) -> ssl.SSLContext:
    """A client's context, which checks the server's certificate and name by that authority, or else by the system's."""
    return _context(ssl.Purpose.SERVER_AUTH, authority)


def serving(files: Https) -> ssl.SSLContext:
    """A context for a server that asks for no certificate."""
    return _showing(files, _context(ssl.Purpose.CLIENT_AUTH, None))


def calling(files: Tls | None) -> ssl.SSLContext | None:
    """The client's side of mutual TLS."""
    if files is None:
        return None
    return _showing(files, trusting(files.authority))


def answering(files: Tls | None) -> ssl.SSLContext | None:
    """The server's side of mutual TLS."""
    if files is None:
        return None
    context = _showing(files, _context(ssl.Purpose.CLIENT_AUTH, files.authority))
    context.verify_mode = ssl.CERT_REQUIRED
    return context


def _context(purpose: ssl.Purpose, authority: Path | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(purpose, cafile=authority)
    except OSError as error:
        raise BadInput(f"{authority}: authority: {error.strerror}") from error


def _showing(files: Https, context: ssl.SSLContext) -> ssl.SSLContext:
    try:
        context.load_cert_chain(files.certificate, files.key)
    except OSError as error:
        raise BadInput(f"{files.certificate}, {files.key}: certificate and key: {error.strerror}") from error
    return context


def trust_for(receiver: Receiver) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=receiver.ca_file)
    except OSError as error:
        raise BadInput(f"{receiver.ca_file}: ca_file: {error.strerror}") from error
