"""A request that is still leaving over a thin link is no sign of a silent replica."""

import math
import select
import socket
import struct
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPResponse

from ._background import now

if sys.platform == "linux":
    import fcntl
    import termios

PIECE = 16 << 10  # which a socket that is writable takes at once
LOOK_EVERY = 0.02  # seconds


class Departure:
    """Lets a socket's timeout count from when bytes last left it, and never past a deadline."""

    def __init__(self, link: socket.socket, deadline: float = math.inf) -> None:
        self._link, self._deadline = link, deadline
        self._patience = link.gettimeout() or 0.0
        self._moved = now()

    def pieces(self, body: bytes) -> Iterator[bytes]:
        """Yield each piece of a body once the socket has room for it."""
        for start in range(0, len(body), PIECE):
            if start:
                self._wait(for_room=True)
            yield body[start : start + PIECE]

    def await_end(self) -> None:
        """Wait until all has left, or nothing does any more. The socket then has what remains of its timeout."""
        self._wait(for_room=False)

    def _wait(self, *, for_room: bool) -> None:
        held = _unacknowledged(self._link)
        while held and now() < min(self._moved + self._patience, self._deadline):
            poll = select.poll()
            poll.register(self._link, select.POLLOUT if for_room else select.POLLIN)
            events = sum(found for _, found in poll.poll(1000 * LOOK_EVERY))
            before, held = held, _unacknowledged(self._link)
            if held < before:
                self._moved = now()
            if events & ~select.POLLIN:
                break
            if events and held:  # What has come is TLS's own, or a refusal, which can wait.
                time.sleep(LOOK_EVERY)
        if not held:
            self._moved = now()
        self._link.settimeout(max(min(self._moved + self._patience, self._deadline) - now(), 0.001))

    def end(self) -> None:
        """Give the socket its whole timeout again, for the rest of the reply."""
        with suppress(OSError):
            self._link.settimeout(self._patience)


class TimelyResponse(HTTPResponse):
    """A gateway sends interim replies while a long call crosses its link. They show life, but put off no deadline."""

    def __init__(self, deadline: float, link: socket.socket, debuglevel: int = 0, method: str | None = None) -> None:
        super().__init__(link, debuglevel, method)
        self._link, self._deadline, self._begun = link, deadline, False

    def _read_status(self) -> tuple[str, int, str]:
        if self._begun:
            if now() >= self._deadline:
                raise TimeoutError("timed out")
            self._link.settimeout(max(min(self._link.gettimeout() or math.inf, self._deadline - now(), 3600), 0.001))
        self._begun = True
        return super()._read_status()  # type: ignore[misc, no-any-return]


def drop_unsent(link: socket.socket | None) -> None:
    """Once closed, a socket would go on sending, and take the link from the next attempt."""
    if link and _unacknowledged(link):
        with suppress(OSError):
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def _unacknowledged(link: socket.socket) -> int:
    """How many of the bytes that were written the kernel still holds, if that can be told."""
    if sys.platform == "linux":
        with suppress(OSError, ValueError):
            return int(struct.unpack("i", fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)))[0])
    return 0
