"""The client's TLS files, and what a failed handshake means."""

import os
import re
import selectors
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NoReturn, TypeVar

from ._background import no_fork, now
from ._handshakes import Handshakes, Yielded
from ._hosts import Connection, Hosts
from ._route import ShutOut

File = str | os.PathLike[str]
T = TypeVar("T")
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)  # which need no descriptor of their own

ALERT = re.compile(r"alert.*(certificate|unknown.ca)", re.IGNORECASE)
OF_ANOTHER_AUTHORITY = (2, 7, 18, 19, 20, 21)  # OpenSSL's X509_V_ERR codes


@dataclass(frozen=True)
class Credentials:
    ca: File | None
    cert: File | None
    key: File | None

    def load(self) -> ssl.SSLContext:
        with no_fork():
            return self._load()

    def _load(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.sslsocket_class = _SteppingSocket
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


class _SteppingSocket(ssl.SSLSocket):
    """Never waits inside OpenSSL. Between its steps, the program may fork with none of OpenSSL's locks taken."""

    _patience: float | None = None
    overtime: Callable[[], float] | None = None  # asked for more seconds when a silence has used up its timeout

    def settimeout(self, value: float | None) -> None:
        self._patience = value
        super().settimeout(0)

    def gettimeout(self) -> float | None:
        return self._patience

    def do_handshake(self, *args: Any) -> None:
        self._in_steps(super().do_handshake, *args)

    def read(self, *args: Any) -> bytes:
        return self._in_steps(super().read, *args)

    def send(self, *args: Any) -> int:
        return self._in_steps(super().send, *args)

    def _in_steps(self, step: Callable[..., T], *args: object) -> T:
        """Its timeout is for silence, and not for a whole record, which may be long in coming."""
        while True:
            try:
                with no_fork():
                    return step(*args)
            except ssl.SSLWantReadError:
                awaited = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                awaited = selectors.EVENT_WRITE
            with _Selector() as selector:
                selector.register(self, awaited)
                if not selector.select(self._patience) and not (self.overtime and selector.select(self.overtime())):
                    raise TimeoutError("timed out")


class SecureConnection(Connection):
    sock: _SteppingSocket
    yields = False

    def __init__(
        self, address: str, patience: float, hosts: Hosts, context: ssl.SSLContext, handshakes: Handshakes
    ) -> None:
        super().__init__(address, patience, hosts)
        self._context, self._handshakes, self._patience = context, handshakes, patience

    def connect(self) -> None:
        super().connect()
        try:
            if self._earn_grace(whole=False) and self.yields:
                raise Yielded
            with no_fork():
                self.sock = self._context.wrap_socket(  # type: ignore[assignment]
                    self.sock, server_hostname=self.host, do_handshake_on_connect=False
                )
            self.sock.do_handshake()
            self._earn_grace(whole=True)
        except BaseException:
            self.close()
            raise

    def _earn_grace(self, *, whole: bool) -> float:
        grace = self._handshakes.note(now() - self._began, whole=whole)
        self.sock.settimeout(max(self._patience, grace))
        return grace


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
    if isinstance(error, ssl.SSLError) and "alert user cancel" in str(error):  # TLS has no alert for a full server.
        return ConnectionRefusedError("it is full of clients")
    return error
