"""The client's TLS files, and what a failed handshake means."""

import os
import re
import ssl
from dataclasses import dataclass
from typing import NoReturn

from ._route import ShutOut

File = str | os.PathLike[str]

ALERT = re.compile(r"alert.*(certificate|unknown.ca)", re.IGNORECASE)
OF_ANOTHER_AUTHORITY = (2, 7, 18, 19, 20, 21)  # OpenSSL's X509_V_ERR codes


@dataclass(frozen=True)
class Credentials:
    ca: File | None
    cert: File | None
    key: File | None

    def load(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        files = f"ca {self.ca}"
        try:
            if self.ca:
                context.load_verify_locations(self.ca)
            else:
                context.load_default_certs()
            files = f"cert {self.cert} with key {self.key}"
            if self.cert or self.key:
                context.load_cert_chain(self.cert or "", self.key, _no_passphrase)
        except OSError as error:
            raise OSError(f"cannot load {files} as PEM in ASCII or UTF-8: {error}") from error
        return context


def _no_passphrase() -> NoReturn:
    raise OSError("the key is encrypted: take its passphrase off with `openssl pkey`")


def explained(error: OSError, *, has_met_group: bool) -> Exception:
    """In TLS 1.3 a replica's verdict comes after the client has sent, but it has read no request."""
    if isinstance(error, ssl.SSLCertVerificationError):
        if has_met_group and error.verify_code in OF_ANOTHER_AUTHORITY:
            return ShutOut("other_group", "its certificate is of another authority")
        return ShutOut("certificate", f"the replica's certificate is not trusted: {error.verify_message}")
    if isinstance(error, ssl.SSLError) and ALERT.search(str(error)):
        return ShutOut("certificate", f"it refuses the client's certificate, and its log says why: {error}")
    return error
