"""The last known value of a key.

The value always comes from a read, and the watch only says when to read. A watch's news may have waited in a buffer
for any time, whereas a read's answer was current at some moment after it was asked for.
"""

import math
import os
import threading
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from ._background import Inheritable, call_back, event_like, log, now, start, wait
from ._errors import Error, Unavailable
from ._transport import Transport
from ._values import Stamp, bytes_field, bytes_of, stamp_of, to_bytes
from ._watch import watch

SAVE_EVERY = 600  # seconds between saves of a value that has not changed, to spare flash memory


@dataclass(frozen=True)
class LastKnown:
    """What a key held when the group last answered. It may have changed since."""

    value: bytes | None
    """None if the key did not exist."""
    stamp: Stamp
    age: float
    """It was current at most so many seconds ago. Infinite if the clock is behind the time in the file."""


@dataclass(frozen=True)
class Sighting:
    value: bytes | None
    stamp: Stamp
    wall_time: float
    steady_time: float


class Follower(Inheritable):
    """Keeps up with one key. `Client.follow` makes one."""

    def __init__(
        self,
        transport: Transport,
        key: str,
        on_change: Callable[[bytes | None], object] | None,
        file: Path | None,
        refresh: float,
    ) -> None:
        if not refresh > 0:
            raise ValueError("refresh must be above zero")
        self._transport = transport
        self._key = key
        self._span = bytes_field("key", key)
        self._on_change = on_change
        self._file = file
        self._refresh = refresh
        self._sighting = _load(file, key) if file else None
        self._due = threading.Event()
        self._closed = threading.Event()
        self._told: tuple[bytes | None, str | None] | None = None
        self._saved_at = -math.inf
        self._survive_forks()
        start(self._read)
        start(self._watch)

    def _part_from_parent(self) -> list[Callable[[], None]]:
        self._due, self._closed = threading.Event(), event_like(self._closed)
        return [self._read, self._watch]

    def last_known(self) -> LastKnown | None:
        """Return at once what the key last held, with its age. None if it has never been read."""
        if not (seen := self._sighting):
            return None
        return LastKnown(seen.value, seen.stamp, max(now() - seen.steady_time, time.time() - seen.wall_time))

    def close(self) -> None:
        """Stop following. Closing the client does so too."""
        self._closed.set()
        self._due.set()

    @property
    def _open(self) -> bool:
        return not self._closed.is_set() and not self._transport.closed.is_set()

    def _watch(self) -> None:
        while self._open:
            with suppress(Error):  # The reads meet the same refusal, and log it.
                for _ in watch(self._transport, self._span, Stamp(), self._closed.is_set):
                    self._due.set()
            wait(self._closed, self._refresh)

    def _read(self) -> None:
        while self._open:
            self._due.clear()
            try:
                reply, sent = self._transport.timed_call("get", self._span, self._transport.timeout)
                if not self._open:
                    return
                value = bytes_of(reply, "value") if reply["found"] else None
                self._sighting = Sighting(value, stamp_of(reply), time.time() - (now() - sent), sent)
                if self._told != (value, reply.get("modified")):
                    self._told, self._saved_at = (value, reply.get("modified")), -math.inf
                    call_back(self._on_change, value)
                if self._file and sent - self._saved_at >= SAVE_EVERY:
                    _save(self._file, self._key, self._sighting)
                    self._saved_at = sent
            except (Error, OSError) as error:
                if self._open:
                    log.warning("following %r: %s", self._key, error)
                if isinstance(error, Unavailable):
                    continue
            wait(self._due, self._refresh)


# The file is "CRC EPOCH INDEX UNIX_SECONDS FOUND\nVALUE", in every language's client.
def _checksum(key: str, record: bytes) -> bytes:
    return b"%08x " % zlib.crc32(record, zlib.crc32(to_bytes(key)))


def _save(file: Path, key: str, seen: Sighting) -> None:
    record = b"%d %d %d %d\n%b" % (*seen.stamp, seen.wall_time, seen.value is not None, seen.value or b"")
    draft = file.with_name(f"{file.name}.new{os.getpid()}")  # Parent and child may save at once.
    try:
        with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as out:
            out.write(_checksum(key, record) + record)
            out.flush()
            os.fsync(out.fileno())
        draft.replace(file)
    finally:
        draft.unlink(missing_ok=True)


def _load(file: Path, key: str) -> Sighting | None:
    try:
        content = file.read_bytes()
    except FileNotFoundError:
        return None
    except OSError as error:
        log.warning("following %r: %s", key, error)
        return None
    if content[:9] != _checksum(key, content[9:]):
        log.warning("following %r: %s is damaged, or another key's", key, file)
        return None
    head, _, value = content[9:].partition(b"\n")
    epoch, index, wall_time, found = map(int, head.split())
    age = time.time() - wall_time
    return Sighting(value if found else None, Stamp(epoch, index), wall_time, now() - age if age >= 0 else -math.inf)
