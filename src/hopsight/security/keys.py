"""Makes a cluster's secret and its private certificate authority, and a folder of keys for each of its machines."""

import ipaddress
import secrets
from collections import defaultdict
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from hopsight.base.config import LOOPBACK, Config, read_secret, split_address
from hopsight.base.inputs import BadInput
from hopsight.security.files import PRIVATE, PUBLIC, write_whole

SECRET, AUTHORITY, AUTHORITY_KEY = "secret", "authority.pem", "authority.key"
CERTIFICATE, KEY = "machine.pem", "machine.key"
AUTHORITY_DAYS, MACHINE_DAYS = 3650, 825  # some browsers refuse a server's certificate that lasts longer
CLOCK_SLACK = timedelta(days=1)
PEM = serialization.Encoding.PEM


def make_keys(config: Config, folder: Path) -> list[Path]:
    """Makes the keys, and returns each machine's folder. A secret and an authority that are already there stay, so this
    also renews."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    missing = [name for name in (SECRET, AUTHORITY, AUTHORITY_KEY) if not (folder / name).exists()]
    if missing and any(folder.glob(f"*/{KEY}")):
        cure = "Put it back, since the machines' keys here rest on it; or give a new folder"
        raise BadInput(f"{folder / missing[0]}: is missing. {cure}")
    present = _read_authority(folder) if (folder / AUTHORITY).exists() else None
    if (folder / SECRET).exists():
        read_secret(folder / SECRET, "the secret")  # or one that was cut short would replace each machine's
    else:
        write_whole(folder / SECRET, secrets.token_hex(32).encode(), PRIVATE)
    if not present:
        _found_authority(folder)
    elif present[0].not_valid_after_utc < datetime.now(UTC) + timedelta(MACHINE_DAYS):
        _sign_authority(folder, present[0].subject, present[1])  # the same name and key, so either copy verifies all
    machines: defaultdict[str, set[str]] = defaultdict(set)
    for service in config.services().values():
        host = split_address(service.reach)[0]
        machines[host] |= {host, split_address(service.local)[0], LOOPBACK}
    for host, names in machines.items():
        certify(folder, folder / host, names)
        write_whole(folder / host / SECRET, (folder / SECRET).read_bytes(), PRIVATE)
    return [folder / host for host in machines]


def _found_authority(folder: Path) -> None:
    key, name = ec.generate_private_key(ec.SECP256R1()), _name(f"hopsight authority {secrets.token_hex(4)}")
    _write_key(folder / AUTHORITY_KEY, key)
    _sign_authority(folder, name, key)


def _sign_authority(folder: Path, name: x509.Name, key: ec.EllipticCurvePrivateKey) -> None:
    signs_only = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    draft = _draft(name, name, key, AUTHORITY_DAYS).add_extension(signs_only, critical=True)
    draft = draft.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
    write_whole(folder / AUTHORITY, draft.sign(key, hashes.SHA256()).public_bytes(PEM), PUBLIC)


def _read_authority(folder: Path) -> tuple[x509.Certificate, ec.EllipticCurvePrivateKey]:
    cure = "Put it back from a copy; or give a new folder, and every machine new keys"
    try:
        authority = x509.load_pem_x509_certificate((folder / AUTHORITY).read_bytes())
    except ValueError as error:
        raise BadInput(f"{folder / AUTHORITY}: is not a certificate. {cure}") from error
    try:
        signer = serialization.load_pem_private_key((folder / AUTHORITY_KEY).read_bytes(), None)
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise BadInput(f"{folder / AUTHORITY_KEY}: is damaged, or under a password. {cure}") from error
    # Another's key would sign certificates that no node accepts, in the place of ones that they do.
    if not isinstance(signer, ec.EllipticCurvePrivateKey) or signer.public_key() != authority.public_key():
        raise BadInput(f"{folder / AUTHORITY_KEY}: is not the key of {AUTHORITY}. {cure}")
    return authority, signer


def certify(authority_folder: Path, folder: Path, hosts: set[str]) -> None:
    """A new key, with a certificate that lets it serve as those hosts and call others."""
    authority, signer = _read_authority(authority_folder)
    key = ec.generate_private_key(ec.SECP256R1())
    draft = _draft(_name("hopsight machine"), authority.subject, key, MACHINE_DAYS)
    for extension in (
        x509.BasicConstraints(ca=False, path_length=None),
        x509.SubjectAlternativeName([_alternative_name(host) for host in sorted(hosts)]),
        x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()),
    ):
        draft = draft.add_extension(extension, critical=False)
    _write_key(folder / KEY, key)
    write_whole(folder / CERTIFICATE, draft.sign(signer, hashes.SHA256()).public_bytes(PEM), PUBLIC)
    write_whole(folder / AUTHORITY, authority.public_bytes(PEM), PUBLIC)


def _draft(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, days: int
) -> x509.CertificateBuilder:
    start = datetime.now(UTC).replace(tzinfo=None) - CLOCK_SLACK
    draft = x509.CertificateBuilder(
        issuer, subject, key.public_key(), x509.random_serial_number(), start, start + timedelta(days)
    )
    return draft.add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    write_whole(path, key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()), PRIVATE)
