"""Gets one call answered by some replica: connections, checksums, failover and rising stamps."""

import base64
import encodings.idna  # noqa: F401 - or the first look-up would, and a fork might leave that import locked
import enum
import hashlib
import json
import math
import os
import re
import selectors
import socket
import ssl
import sys
import threading
import weakref
from collections.abc import Callable, Iterator, Sequence
from concurrent import futures
from contextlib import contextmanager, suppress
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse
from pathlib import Path

from ._background import Inheritable, event_like, mind_this_threads_end, now, start, wait
from ._departures import Departure, TimelyResponse, drop_unsent
from ._endpoints import Answer, Census, addresses_of, group_of
from ._errors import Refused, Unavailable, UnknownOutcome
from ._handshakes import Handshakes, Yielded
from ._hosts import Connection, Hosts
from ._roster import Roster, succession_of
from ._route import TROUBLES, Busy, Crowded, Damaged, Declined, Overdue, Pace, Route, ShutOut
from ._tls import Credentials, SecureConnection, explained
from ._values import Json, Stamp, stamp_field, stamp_of

MAX_REQUEST = 4 << 20
SLOWEST_LINK = 64 << 10  # bytes a second
# Silence after a larger request may be that of a thin link. So a small one first finds a replica that answers.
LARGE_REQUEST = SLOWEST_LINK
CENSUS_PATIENCE = 4  # seconds; nothing is known of the path yet, and to wait for one endpoint holds up no other
# A client that is shut out learns so after it has sent. With fewer seconds left, it could end a write in doubt.
LAST_TRY = 2
GROUP = "Keelhaul-Group"
LAST_EPOCH = (1 << 63) - 1
BASE64 = re.compile(r"[A-Za-z0-9+/=]+")  # A seal with other bytes could spoil every request that shows it.


# An overload does not ration the repeats of these calls.
INSISTENT_CALLS = ("lease/renew", "lease/revoke", "lock")
# A reply is judged by its error, since no checksum covers its status. Only damage can make a path or a method wrong.
DECLINING_ERRORS = ("unavailable", "behind", "busy", "no_such_call", "not_post")
DOUBTFUL_ERRORS = ("unknown", "internal")


class Kind(enum.Enum):
    """What a second copy of a request would do."""

    HARMLESS = enum.auto()
    NUMBERED_WRITE = enum.auto()
    PLAIN_WRITE = enum.auto()


class Request:
    """One attempt's request."""

    def __init__(self, name: str, fields: Json, seen: Stamp, deadline: float = math.inf) -> None:
        mind_this_threads_end()  # hashlib uses OpenSSL too
        self.path = f"/keelhaul/v1/{name}"
        self.seen, self.deadline = seen, deadline
        self.on_old_connection = False
        self.may_be_late = False  # whether its reply is of use after the call has moved on
        self.body = json.dumps(fields | stamp_field("seen", seen), separators=(",", ":")).encode()
        self.digest = hashlib.sha256(self.body).digest()
        if len(self.body) > MAX_REQUEST:
            raise Refused("too_large", f"the request has over {MAX_REQUEST} bytes")


class LateAnswer:
    """Keeps a call's attempts open when it moves on. A path that has slowed down may leave no time to connect anew."""

    def __init__(self, take: Callable[[float], object] = lambda began: None) -> None:
        self.take = take  # gets when the attempt began, as soon as it has succeeded
        self.answer: tuple[Json, float] | None = None
        self.kept = 0
        self.ended = threading.Event()  # set once one that was kept has ended
        self._awaited = False

    @property
    def has_priority(self) -> bool:
        """On a full link, a call waits once for what it has kept, before it makes a handshake."""
        return self.kept > 0 and not self._awaited and not self.ended.is_set()

    def await_end(self, seconds: float) -> None:
        self._awaited = True
        wait(self.ended, seconds)


class Transport(Inheritable):
    def __init__(
        self,
        endpoints: str | Sequence[str],
        group: str,
        credentials: Credentials,
        timeout: float,
        heartbeat: float,
        members_file: Path | None,
        only_endpoints: bool,
    ) -> None:
        addresses = addresses_of(endpoints)
        if not addresses or not timeout > 0:
            raise ValueError("a client needs an endpoint, and a timeout above zero")
        if not 0.5 <= heartbeat <= 60:
            raise ValueError("heartbeat must be from 0.5 to 60 seconds")
        self.heartbeat = heartbeat
        # The watches that are current, each with its replica and the time of its last line.
        self.listening: dict[socket.socket, tuple[str, float]] = {}
        self._silent: dict[str, float] = {}  # since when, for the replicas that calls have left since the last answer
        group = group_of(group.strip()) if group.strip() else ""
        self._roster = Roster(addresses, group, None if only_endpoints else members_file)
        self._hosts = Hosts()
        self._learns = not only_endpoints
        self.pace = Pace()
        self.handshakes = Handshakes()
        self.timeout = timeout
        self.closed = threading.Event()
        self.stamp = Stamp()
        # The last stamp of each epoch that the client has left. `news` is notified when it grows, and at `close`.
        self.epochs_left: list[Stamp] = []
        self.news = threading.Condition()

        secure = credentials != Credentials(None, None, None) or "https://" in "".join(endpoints)
        self._credentials = credentials if secure else None
        if secure:
            credentials.load()
        self._idle: list[HTTPConnection] = []  # all to home
        self._used: weakref.WeakSet[socket.socket] = weakref.WeakSet()
        self._witness: dict[str, str] = {}  # headers that show a replica what the client has seen
        if self._roster.group:
            self._witness[GROUP] = self._roster.group
        self._survive_forks()

    def _part_from_parent(self) -> list[Callable[[], None]]:
        self.closed, self.news = event_like(self.closed), threading.Condition()
        self.listening = {}
        while self._idle:
            self._idle.pop().close()
        # A watch may still use or close the others, when their numbers have become those of the program's files.
        for used in list(self._used):
            with suppress(OSError):
                os.close(used.detach())
            with suppress(OSError):
                used.shutdown(socket.SHUT_RDWR)  # This fails, but drops TLS's own copy of the number.
        return []

    @property
    def home(self) -> str:
        """The replica that gets every request, until it fails one."""
        return self._roster.home

    @property
    def addresses(self) -> list[str]:
        """The endpoints that stand for the group."""
        return self._roster.usual

    @property
    def guesses(self) -> int:
        """If home may be out of this client's reach for good, how many such endpoints there are."""
        return self._roster.guesses

    def check_site(self, reply: Json) -> None:
        if self._roster.rules_out(reply):
            raise Damaged("a reserve has taken its site's place")

    def heard_from(self, address: str, reply: Json) -> None:
        """Take note of an answer, or a line of a watch, that has been checked."""
        with self.news:
            if GROUP in self._witness:
                members = reply.get("members") if self._learns else None
                self._roster.answered(address, self._witness[GROUP], succession_of(reply), members)

    def leave(self, address: str) -> None:
        with self.news:
            self._hosts.leave(address)
            if address == self.home:
                self._roster.move_on()
                while self._idle:
                    self._idle.pop().close()

    def _wake_watches(self, doubted: Callable[[str, float], bool]) -> None:
        """End the streams that should not wait for their next heartbeat."""
        with self.news:
            for link, last_line in self.listening.items():
                if doubted(*last_line):
                    with suppress(OSError):
                        socket.socket.shutdown(link, socket.SHUT_RDWR)  # TLS's own is for the thread that reads.

    def _met_silence(self, address: str, since: float) -> None:
        with self.news:
            self.leave(address)
            self._silent[address] = since

    def _blame_the_silent(self) -> None:
        """An answer shows that a silence was the replica's, unless the link is full."""
        with self.news:
            if self._silent and not self.handshakes.grace():
                self._wake_watches(lambda at, heard: heard < self._silent.get(at, -math.inf))
            self._silent.clear()

    def close(self) -> None:
        with self.news:
            self.closed.set()
            self._wake_watches(lambda at, heard: True)
            self.leave(self.home)
            self.news.notify_all()

    def call(self, name: str, fields: Json, kind: Kind = Kind.HARMLESS) -> Json:
        deadline = now() + self.timeout
        if kind is Kind.NUMBERED_WRITE and len(self.addresses) > 1 and len(json.dumps(fields)) > LARGE_REQUEST:
            self.call("epochs", {"after": str(LAST_EPOCH)})
        return self.timed_call(name, fields, deadline - now(), kind)[0]

    def timed_call(
        self, name: str, fields: Json, timeout: float, kind: Kind = Kind.HARMLESS, late: LateAnswer | None = None
    ) -> tuple[Json, float]:
        """Return the reply, and when the attempt that got it began."""
        deadline = now() + timeout
        route = Route(self)
        in_doubt = False  # whether a copy of a write may apply
        asked_wait = int(fields.get("wait_ms", 0)) / 1000
        while now() < deadline and not self.closed.is_set():
            if (late and late.answer) or (route.refusal and deadline - now() < LAST_TRY):
                break
            if not self.find_group(route, deadline):
                continue
            request = Request(name, fields, self.stamp, deadline)
            request.may_be_late = late is not None
            address, connection, sent, began = self.home, None, None, now()
            try:
                left = max(deadline - began, 0.001)
                patience = route.patience(1 + len(request.body) / SLOWEST_LINK, left)
                connection = self.connect(address, min(patience, left), left, yields=bool(late and late.has_priority))
                patience, left = connection.sock.gettimeout() or patience, max(deadline - now(), 0.001)
                # A plain write cannot go elsewhere, so it may as well wait.
                connection.sock.settimeout(left if kind is Kind.PLAIN_WRITE else min(patience + asked_wait, left))
                sent = now()
                response = self.send(connection, request)
                waited = now() - sent
                reply = self.receive(request, response, deadline)
            except Yielded:
                if late:
                    late.await_end(self.handshakes.grace(deadline - now()))
                continue
            except TROUBLES as trouble:
                if connection and late and sent and isinstance(trouble, Overdue):
                    late.kept += 1
                    start(self._await_late, late, address, connection, request, began, sent)
                elif connection:
                    self._release(address, connection, sound=isinstance(trouble, Crowded))
                in_doubt |= sent is not None and kind is not Kind.HARMLESS and not isinstance(trouble, Declined)
                if isinstance(trouble, TimeoutError):
                    self._met_silence(address, began)
                route.failed(address, trouble, deadline - now(), rationed=name not in INSISTENT_CALLS)
                if in_doubt and kind is Kind.PLAIN_WRITE:
                    break
                continue
            self._release(address, connection, sound=True)
            route.answered(None if asked_wait or len(request.body) > LARGE_REQUEST else waited)
            self.heard_from(address, reply)
            self._blame_the_silent()
            if late:
                late.answer = reply, began  # which ends the waits of earlier attempts
            if "error" not in reply:
                return reply, began
            if in_doubt:
                raise UnknownOutcome(f"the write may yet apply, though a copy was refused: {refusal_of(reply)}")
            raise refusal_of(reply)
        if late and late.answer:
            return late.answer
        if in_doubt:
            raise UnknownOutcome(f"the write may or may not apply: {route.cause}")
        if self.closed.is_set():
            raise Unavailable("the client is closed")
        raise route.refusal or Unavailable(f"no answer from the group: {route.cause}")

    def _await_late(
        self, late: LateAnswer, address: str, connection: HTTPConnection, request: Request, began: float, sent: float
    ) -> None:
        """A replica that gives the first answer after all becomes home again, with its connection."""
        has_begun = sound = False
        with suppress(*TROUBLES):
            while not (has_begun or late.answer or self.closed.is_set()) and now() < request.deadline:
                has_begun = _is_readable(connection.sock, 0.1)
            if has_begun:
                connection.sock.settimeout(max(request.deadline - now(), 0.001))
                reply = self.receive(request, connection.getresponse(), request.deadline)
                if sound := "error" not in reply:
                    self.pace.learn(now() - sent, at_once=False)
                    late.take(began)
                    with self.news:
                        self.leave(self.home)
                        self._roster.return_to(address)
                        self._silent.pop(address, None)
                    late.answer = reply, began
        self._release(address, connection, sound=sound)
        late.ended.set()

    def find_group(self, route: Route, deadline: float) -> bool:
        """Try once to learn which group the client belongs to, unless it knows, or has no choice."""
        if GROUP in self._witness or len(self.addresses) == 1:
            return True
        patience = min(route.patience(CENSUS_PATIENCE), max(deadline - now(), 0.001))
        census = Census(self.addresses, lambda address: self._ask_for_group(address, patience))
        if not (group := census.take(self.home, deadline)):
            for address, trouble in census.troubles.items():
                route.failed(address, trouble, deadline - now())
            return False
        with self.news:
            self._witness.setdefault(GROUP, group)
            while self.home not in census.answers or census.answers[self.home].group != group:
                self.leave(self.home)
        return True

    def _ask_for_group(self, address: str, patience: float) -> Answer:
        """A replica names its group to all that it lets in, and needs no leader to say that there is no such call."""
        connection, sound = self.connect(address, patience), False
        try:
            request, sent = Request("group", {}, Stamp()), now()
            response = self._post(connection, request, {})
            try:
                self.receive(request, response, now() + patience)
            except Declined:
                if GROUP not in response.headers:  # as from a port that is full
                    raise
            if not (group := response.headers[GROUP]):
                raise Damaged("it names no group")
            self.pace.learn(now() - sent, at_once=False)
            sound = True
            return Answer(group, response.headers.get("Keelhaul-Members", ""))
        finally:
            self._release(address, connection, sound=sound)

    def connect(
        self, address: str, patience: float, longest: float | None = None, *, yields: bool = False
    ) -> HTTPConnection:
        """Return a connection that gives up after so many seconds of silence, or more if the link is full."""
        with self.news:
            while self._idle and address == self.home:
                connection = self._idle.pop()
                if not _is_readable(connection.sock, 0):  # or it has hung up
                    connection.sock.settimeout(max(patience, self.handshakes.grace(longest or math.inf)))
                    return connection
                connection.close()
        try:  # The files are read each time, so that a renewed certificate needs no restart.
            context = self._credentials.load() if self._credentials else None
        except OSError as error:
            raise ShutOut("certificate", str(error)) from error
        if context:
            connection = SecureConnection(address, patience, self._hosts, context, self.handshakes)
            connection.yields = yields
        else:
            connection = Connection(address, patience, self._hosts)
        try:
            _open(connection, longest)
        except OSError as error:
            raise explained(error, has_met_group=GROUP in self._witness) from None
        return connection

    def _release(self, address: str, connection: HTTPConnection, *, sound: bool) -> None:
        with self.news:
            if sound and connection.sock and address == self.home and not self.closed.is_set():
                self._idle.append(connection)
            else:
                drop_unsent(connection.sock)
                connection.close()

    def send(self, connection: HTTPConnection, request: Request) -> HTTPResponse:
        response = self._post(connection, request, self._witness)
        group = response.headers[GROUP]
        with self.news:
            # Replicas of another group decline every request but those that set out before the first reply.
            if response.status == 200 and group and group != self._witness.setdefault(GROUP, group):
                raise Damaged("it belongs to another group")
        return response

    def _post(self, connection: HTTPConnection, request: Request, witness: dict[str, str]) -> HTTPResponse:
        link = connection.sock
        with self.news:
            headers = witness | {"Content-Digest": _digest_header(request.body), "Show-Life": "1"}
            if self._learns:
                headers["Members-Known"] = f"{self._roster.checksum:x}"
            request.on_old_connection = link in self._used
            self._used.add(link)
        departure = Departure(link, request.deadline)
        connection.response_class = partial(TimelyResponse, request.deadline)  # type: ignore[assignment]
        try:
            try:
                connection.putrequest("POST", request.path, skip_accept_encoding=True)
                for name, value in (headers | {"Content-Length": str(len(request.body))}).items():
                    connection.putheader(name, value)
                with _in_one_packet(link):
                    connection.endheaders(departure.pieces(request.body))
            except (ConnectionError, ssl.SSLError):
                link.recv(1)  # which raises the alert, if the replica sent one before it hung up
                raise
            departure.await_end()
            if request.may_be_late and not _is_readable(link, link.gettimeout()):
                raise Overdue("timed out")
            response = connection.getresponse()
            departure.end()
        except OSError as error:
            raise explained(error, has_met_group=GROUP in headers) from None
        group = response.headers[GROUP]
        if group and GROUP not in headers and response.headers[f"{GROUP}-Digest"] != _digest_header(group.encode()):
            raise Damaged("the group's name is damaged")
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
        self.check_site(reply)
        if "epoch" in reply and stamp_of(reply) < request.seen:
            raise Damaged("the reply is older than one that the client has seen")
        if reply.get("error") == "other_group":
            raise ShutOut("other_group", "it belongs to another group than this client")
        if reply.get("error") in DECLINING_ERRORS or reply.get("field") == "Content-Digest":
            declined = Busy if reply["error"] == "busy" else Crowded if reply.get("retry") == "soon" else Declined
            raise declined(refusal_of(reply))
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


@contextmanager
def _in_one_packet(link: socket.socket) -> Iterator[None]:
    """http.client sends the head and the body apart, which costs two more packets."""
    if sys.platform == "linux":
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    yield
    if sys.platform == "linux":
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


def _is_readable(link: socket.socket, within: float | None) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(link, selectors.EVENT_READ)
        return bool(selector.select(within))
