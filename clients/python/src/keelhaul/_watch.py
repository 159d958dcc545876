"""A watch: one stream after another, each going on where the last one stopped."""

import itertools
import zlib
from collections.abc import Callable, Generator, Iterator
from contextlib import closing, contextmanager, nullcontext
from socket import socket as Socket

from ._background import now
from ._errors import Unavailable
from ._route import TROUBLES, Damaged, Declined, Route, ShutOut
from ._tls import SecureConnection
from ._transport import Request, Transport, parsed, refusal_of
from ._values import Change, Json, Stamp, entry_of, key_of, stamp_field, stamp_of

BEAT, SILENCE = 0.5, 1.2  # seconds; a replica says something at each beat, until a watch is current and hears less
QUIET = 4  # lines without news, by which a stream has caught up. Lines then come on time, however slow the path.
MAX_LINE = 16 << 20


def watch(
    transport: Transport, span: Json, after: Stamp, stopped: Callable[[], bool] = lambda: False
) -> Generator[Change, None, None]:
    route = Route(transport)
    span = span | {"heartbeat_ms": str(int(1000 * transport.heartbeat))}
    while not stopped() and not transport.closed.is_set():
        if route.refusal and route.refusal_has_lasted:
            raise route.refusal
        if not transport.find_group(route, now() + transport.timeout):
            continue
        address = transport.home
        request = Request("watch", span | stamp_field("after", after), transport.stamp)
        items: list[Json] = []
        try:
            for line in _lines(transport, route, address, request):
                if stopped() or transport.closed.is_set():
                    break
                if line["type"] == "error":
                    if line["error"] not in ("compacted", "epoch"):
                        raise Declined(refusal_of(line))  # If it is for good, the next replica will refuse the watch.
                    after = Stamp()
                    break
                stamp, snapshot = stamp_of(line), line["type"] == "state"
                if snapshot and stamp < request.seen:
                    raise Damaged("the snapshot is older than a reply that the client has seen")
                transport.check_site(line)
                route.answered()
                transport.heard_from(address, line)
                items += line.get("entries" if snapshot else "events", ())
                if line.get("more"):
                    continue
                after = max(after, stamp)
                transport.observe(stamp, line.get("seal"))
                if snapshot or items:
                    last = {key_of(item): item for item in items}  # a request can put and delete a key
                    entries = [entry_of(item) for item in last.values() if item.get("type") != "delete"]
                    deleted = [key for key, item in last.items() if item.get("type") == "delete"]
                    items = []
                    yield Change(stamp, snapshot, entries, deleted)
        except TROUBLES as trouble:
            route.failed(address, trouble)
    raise Unavailable("the client is closed")


def _lines(transport: Transport, route: Route, address: str, request: Request) -> Iterator[Json]:
    with closing(transport.connect(address, route.patience(SILENCE))) as connection:
        socket = connection.sock
        socket.settimeout(route.patience(SILENCE))
        if isinstance(connection, SecureConnection):
            connection.sock.overtime = transport.handshakes.grace
        response = transport.send(connection, request)
        if response.status != 200:
            refusal = refusal_of(transport.receive(request, response, now() + transport.timeout))
            raise ShutOut(refusal.code, refusal.args[1]) if refusal.code == "revoked" else refusal
        quiet, current = 0, False
        for number in itertools.count(1):
            hush = transport.heartbeat - BEAT if current else 0
            socket.settimeout(hush + (SILENCE if quiet >= QUIET else route.patience(SILENCE)))
            with _listening(transport, socket, address) if current else nullcontext():
                text = response.readline(MAX_LINE).removesuffix(b"\n")
            head, _, rest = text.partition(b",")
            if head != b'{"crc":"%08x"' % zlib.crc32(rest) or (line := parsed(text))["n"] != str(number):
                raise Damaged("a line of the watch is damaged or missing")
            quiet += not line.get("entries") and not line.get("events")
            current |= line["type"] == "heartbeat"
            yield line


@contextmanager
def _listening(transport: Transport, link: Socket, address: str) -> Iterator[None]:
    with transport.news:
        if transport.closed.is_set():
            raise Declined("the client is closed")
        transport.listening[link] = address, now()
    try:
        yield
    finally:
        with transport.news:
            transport.listening.pop(link, None)
