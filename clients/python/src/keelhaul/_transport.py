"""Gets one call answered by some replica: connections, checksums, failover and rising stamps."""

import base64
import enum
import hashlib
import json
import math
import os
import random
import re
import selectors
import socket
import ssl
import threading
import weakref
from collections.abc import Callable, Sequence
from concurrent import futures
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from urllib.parse import urlsplit

from ._background import Inheritable, event_like, now, start, wait
from ._errors import Refused, Unavailable, UnknownOutcome
from ._values import Json, Stamp, stamp_field, stamp_of

File = str | os.PathLike[str]

MAX_REQUEST = 4 << 20
SLOWEST_LINK = 64 << 10  # bytes a second
# Silence after a larger request may be that of a thin link. So a small one first finds a replica that answers.
LARGE_REQUEST = SLOWEST_LINK
LAST_EPOCH = (1 << 63) - 1
BASE64 = re.compile(r"[A-Za-z0-9+/=]+")  # A seal with other bytes could spoil every request that shows it.


class Damaged(Exception):
    """A reply cannot be believed."""


class Declined(Exception):
    """A replica did not run the request, and never will."""


class Busy(Declined):
    """The group is overloaded, so another replica would be no better."""


# What ends an attempt, and not its call.
TROUBLES = (OSError, HTTPException, Damaged, Declined)
# A reply is judged by its error, since no checksum covers its status. Only damage can make a path or a method wrong.
DECLINING_ERRORS = ("unavailable", "behind", "busy", "other_group", "no_such_call", "not_post")
DOUBTFUL_ERRORS = ("unknown", "internal")


class Kind(enum.Enum):
    """What a second copy of a request would do."""

    HARMLESS = enum.auto()
    NUMBERED_WRITE = enum.auto()
    PLAIN_WRITE = enum.auto()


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
                context.load_cert_chain(self.cert or "", self.key)
        except OSError as error:
            raise OSError(f"cannot load {files} as PEM in ASCII or UTF-8: {error}") from error
        return context


class Request:
    """One attempt's request."""

    def __init__(self, name: str, fields: Json, seen: Stamp) -> None:
        self.path = f"/keelhaul/v1/{name}"
        self.seen = seen
        self.on_old_connection = False
        self.body = json.dumps(fields | stamp_field("seen", seen)).encode()
        self.digest = hashlib.sha256(self.body).digest()
        if len(self.body) > MAX_REQUEST:
            raise Refused("too_large", f"the request has over {MAX_REQUEST} bytes")


class Transport(Inheritable):
    def __init__(self, endpoints: Sequence[str], credentials: Credentials, timeout: float) -> None:
        if not endpoints or not timeout > 0:
            raise ValueError("a client needs an endpoint, and a timeout above zero")
        self.addresses = random.sample([_address_of(endpoint) for endpoint in endpoints], len(endpoints))
        self.timeout = timeout
        self.closed = threading.Event()
        self.stamp = Stamp()
        # The last stamp of each epoch that the client has left. `news` is notified when it grows, and at `close`.
        self.epochs_left: list[Stamp] = []
        self.news = threading.Condition()

        secure = credentials != Credentials(None, None, None) or any("https://" in one for one in endpoints)
        self._credentials = credentials if secure else None
        if secure:
            credentials.load()
        self._home = 0
        self._idle: list[HTTPConnection] = []  # all to home
        self._used: weakref.WeakSet[socket.socket] = weakref.WeakSet()
        self._witness: dict[str, str] = {}  # headers that show a replica what the client has seen
        self._survive_forks()

    def _part_from_parent(self) -> list[Callable[[], None]]:
        self.closed, self.news = event_like(self.closed), threading.Condition()
        while self._idle:
            self._idle.pop().close()
        # A watch or a lost thread may still use or close the others, so their numbers must stay taken.
        with socket.socket() as unconnected:
            for used in list(self._used):
                if used.fileno() >= 0:
                    os.dup2(unconnected.fileno(), used.fileno(), inheritable=False)
        return []

    @property
    def home(self) -> str:
        """The replica that gets every request, until it fails one."""
        return self.addresses[self._home]

    def leave(self, address: str) -> None:
        with self.news:
            if address == self.home:
                self._home = (self._home + 1) % len(self.addresses)
                while self._idle:
                    self._idle.pop().close()

    def close(self) -> None:
        with self.news:
            self.closed.set()
            self.leave(self.home)
            self.news.notify_all()

    def call(self, name: str, fields: Json, kind: Kind = Kind.HARMLESS) -> Json:
        deadline = now() + self.timeout
        if kind is Kind.NUMBERED_WRITE and len(self.addresses) > 1 and len(json.dumps(fields)) > LARGE_REQUEST:
            self.call("epochs", {"after": str(LAST_EPOCH)})
        return self.timed_call(name, fields, deadline - now(), kind)[0]

    def timed_call(self, name: str, fields: Json, timeout: float, kind: Kind = Kind.HARMLESS) -> tuple[Json, float]:
        """Return the reply, and when the attempt that got it began."""
        deadline = now() + timeout
        route = Route(self)
        in_doubt = False  # whether a copy of a write may apply
        cause = "no time was left"
        while (began := now()) < deadline and not self.closed.is_set():
            request = Request(name, fields, self.stamp)
            address, connection, sent = self.home, None, False
            try:
                patience = route.patience(1 + len(request.body) / SLOWEST_LINK)
                connection = self.connect(address, min(patience, deadline - began), deadline - began)
                left = max(deadline - now(), 0.001)
                # A plain write cannot go elsewhere, so it may as well wait.
                connection.sock.settimeout(left if kind is Kind.PLAIN_WRITE else min(patience, left))
                sent = True
                reply = self.receive(request, self.send(connection, request), deadline)
            except TROUBLES as trouble:
                if connection:
                    self._release(address, connection, sound=isinstance(trouble, Busy))
                cause = f"{address}: {trouble}"
                in_doubt |= sent and kind is not Kind.HARMLESS and not isinstance(trouble, Declined)
                route.failed(address, trouble, deadline - now())
                if in_doubt and kind is Kind.PLAIN_WRITE:
                    break
                continue
            self._release(address, connection, sound=True)
            if "error" not in reply:
                return reply, began
            if in_doubt:
                raise UnknownOutcome(f"the write may yet apply, though a copy was refused: {refusal_of(reply)}")
            raise refusal_of(reply)
        if in_doubt:
            raise UnknownOutcome(f"the write may or may not apply: {cause}")
        raise Unavailable("the client is closed" if self.closed.is_set() else f"no answer from the group: {cause}")

    def connect(self, address: str, patience: float, longest: float | None = None) -> HTTPConnection:
        """Return a connection that gives up after so many seconds of silence."""
        with self.news:
            while self._idle and address == self.home:
                connection = self._idle.pop()
                if not _hung_up(connection):
                    connection.sock.settimeout(patience)
                    return connection
                connection.close()
        if self._credentials:  # They are read each time, so that a renewed certificate needs no restart.
            connection = HTTPSConnection(address, timeout=patience, context=self._credentials.load())
        else:
            connection = HTTPConnection(address, timeout=patience)
        _open(connection, longest)
        return connection

    def _release(self, address: str, connection: HTTPConnection, *, sound: bool) -> None:
        with self.news:
            if sound and connection.sock and address == self.home and not self.closed.is_set():
                self._idle.append(connection)
            else:
                connection.close()

    def send(self, connection: HTTPConnection, request: Request) -> HTTPResponse:
        with self.news:
            headers = self._witness | {"Content-Digest": _digest_header(request.body)}
            request.on_old_connection = connection.sock in self._used
            self._used.add(connection.sock)
        connection.request("POST", request.path, request.body, headers)
        response = connection.getresponse()
        group = response.headers["Keelhaul-Group"]
        unproved = group and "Keelhaul-Group" not in headers
        if unproved and response.headers["Keelhaul-Group-Digest"] != _digest_header(group.encode()):
            raise Damaged("the group's name is damaged")
        with self.news:
            # Replicas of another group decline every request but those that set out before the first reply.
            if response.status == 200 and group and group != self._witness.setdefault("Keelhaul-Group", group):
                raise Damaged("it belongs to another group")
        return response

    def receive(self, request: Request, response: HTTPResponse, deadline: float) -> Json:
        """Read and check a whole reply, which may be a refusal."""
        body = bytearray()
        with response:
            while piece := response.read1(1 << 16):
                body += piece
                if response.length != 0 and now() > deadline:
                    raise TimeoutError("timed out")
        if response.headers["Content-Digest"] != _digest_header(body):
            raise Damaged(f"a reply with status {response.status} lacks its checksum: {bytes(body[:80])!r}")
        reply = parsed(body)
        # A replica may refuse a request before it has read it.
        if reply.get("request") != request.digest[:8].hex() and ("request" in reply or "error" not in reply):
            raise Damaged("the reply is to another request")
        if "epoch" in reply and stamp_of(reply) < request.seen:
            raise Damaged("the reply is older than one that the client has seen")
        if reply.get("error") in DECLINING_ERRORS or reply.get("field") == "Content-Digest":
            raise (Busy if reply["error"] == "busy" else Declined)(refusal_of(reply))
        if reply.get("error") == "revoked" and request.on_old_connection:  # A new one may show a renewed certificate.
            raise Declined(refusal_of(reply))
        if reply.get("error") in DOUBTFUL_ERRORS:
            raise HTTPException(refusal_of(reply))
        self.observe(stamp_of(reply), response.headers["Keelhaul-Seal"])
        return reply

    def observe(self, stamp: Stamp, seal: str | None) -> None:
        with self.news:
            if seal and stamp >= self.stamp and BASE64.fullmatch(seal):
                self._witness["Keelhaul-Seal"] = seal
            if 0 < self.stamp.epoch < stamp.epoch:
                self.epochs_left.append(self.stamp)
                self.news.notify_all()
            self.stamp = max(self.stamp, stamp)


class Route:
    """Takes one call or watch round the replicas, more patiently each time round."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self.failures = 0

    @property
    def _rounds(self) -> int:
        return self.failures // len(self._transport.addresses)

    def patience(self, at_first: float) -> float:
        return at_first * (1 << min(self._rounds, 3))

    def failed(self, address: str, trouble: Exception, longest_pause: float = 1) -> None:
        rounds = self._rounds
        if isinstance(trouble, Busy):
            self.failures += len(self._transport.addresses)
        else:
            self.failures += 1
            self._transport.leave(address)
        if self._rounds > rounds:
            wait(self._transport.closed, min(random.uniform(0.03, 0.06) * (1 << min(rounds, 4)), longest_pause))


def parsed(text: bytes | bytearray) -> Json:
    try:
        fields: Json = json.loads(text)
    except ValueError as error:
        raise Damaged(f"a reply is not JSON: {error}") from error
    return fields


def refusal_of(reply: Json) -> Refused:
    return Refused(reply["error"], reply.get("message", ""))


def _digest_header(text: bytes | bytearray) -> str:
    return f"sha-256=:{base64.b64encode(hashlib.sha256(text).digest()).decode()}:"


def _address_of(endpoint: str) -> str:
    url = urlsplit(endpoint.strip() if "://" in endpoint else f"http://{endpoint.strip()}")
    if url.scheme not in ("http", "https") or not url.hostname or not url.port or url.path not in ("", "/"):
        raise ValueError(f"endpoint {endpoint!r} is not host:port")
    return url.netloc


def _open(connection: HTTPConnection, longest: float | None) -> None:
    """Connect in a thread, since the look-up of a name obeys no timeout."""
    opened: futures.Future[None] = futures.Future()

    def connect() -> None:
        try:
            connection.connect()
        except Exception as error:
            opened.set_exception(error)
        else:
            opened.set_result(None)

    ended = threading.Event()
    opened.add_done_callback(lambda _: ended.set())
    start(connect)
    if not wait(ended, longest or math.inf):
        opened.add_done_callback(lambda _: connection.close())
        raise TimeoutError("timed out")
    opened.result()


def _hung_up(idle: HTTPConnection) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(idle.sock, selectors.EVENT_READ)
        return bool(selector.select(0))
