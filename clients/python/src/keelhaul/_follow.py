"""The last known value of a key.

The value always comes from a read, and the watch only says when to read. A watch's news may have waited in a buffer
for any time, whereas a read's answer was current at some moment after it was asked for.
"""

import math
import random
import threading
import time
import zlib
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from ._background import Inheritable, call_back, event_like, log, now, start, wait
from ._epochs import change_since
from ._errors import Error, Unavailable
from ._roster import replace_file
from ._transport import LateAnswer, Transport
from ._values import Json, Stamp, bytes_field, bytes_of, stamp_of, to_bytes
from ._watch import watch

WATCH_AGAIN = 10  # seconds after a refusal
SAVE_EVERY = 600  # seconds between saves of a value that has not changed, to spare flash memory
DOUBLINGS = 3  # of the time between reads that fail, from a second


@dataclass(frozen=True)
class LastKnown:
    """What a key held when the group last answered. It may have changed since."""

    value: bytes | None
    """None if the key did not exist."""
    stamp: Stamp
    age: float
    """It was current at most so many seconds ago. Infinite if the clock is behind the time in the file."""
    lost: bool = False
    """The group no longer has the key, and a new epoch may have lost it. The age then keeps growing."""


@dataclass(frozen=True)
class Sighting:
    value: bytes | None
    stamp: Stamp
    wall_time: float
    steady_time: float
    lost: bool = False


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
        self._deleted = Stamp()  # the latest deletion that the watch has shown
        self._watch_after = Stamp()
        self._lost_in = 0  # the latest epoch in which the key was found lost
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
        return LastKnown(seen.value, seen.stamp, max(now() - seen.steady_time, time.time() - seen.wall_time), seen.lost)

    def close(self) -> None:
        """Stop following. Closing the client does so too."""
        self._closed.set()
        self._due.set()

    @property
    def _open(self) -> bool:
        return not self._closed.is_set() and not self._transport.closed.is_set()

    def _watch(self) -> None:
        while self._open:
            self._watch_from(self._watch_after)

    def _watch_from(self, after: Stamp) -> None:
        def outdated() -> bool:
            return not self._open or after != self._watch_after

        try:
            for change in watch(self._transport, self._span, after, outdated):
                if change.deleted:
                    self._deleted = change.stamp
                self._due.set()
        except Error as error:
            if not outdated():
                log.warning("following %r: %s", self._key, error)
                wait(self._closed, min(self._refresh, WATCH_AGAIN))

    def _is_lost(self, seen: Sighting, missing: Stamp) -> bool:
        """Whether a key that is now missing may have gone without a deletion. If so, have the watch look for one."""
        if self._deleted > seen.stamp or self._deleted.epoch == missing.epoch:
            return False
        if seen.lost and self._lost_in == missing.epoch:
            return True
        in_doubt = seen.lost or missing < seen.stamp
        if not in_doubt and missing.epoch == seen.stamp.epoch:
            return False
        change = change_since(self._transport, seen.stamp)
        if not in_doubt and not change.may_have_lost(self._key, seen.stamp):
            return False
        # History goes back across roll calls, and across no other epoch.
        if starts := change.epochs[:1] + [epoch for epoch in change.epochs if not epoch.get("roll_call")]:
            self._watch_after = stamp_of(starts[-1])
        self._lost_in = missing.epoch
        log.warning("following %r: a new epoch may have lost it, so its last known value stays", self._key)
        return True

    def _take(self, reply: Json, sent: float) -> Sighting:
        old, stamp = self._sighting, stamp_of(reply)
        value = bytes_of(reply, "value") if reply["found"] else None
        if value is None and old and old.value is not None and self._is_lost(old, stamp):
            seen = replace(old, lost=True)
        else:
            seen = Sighting(value, stamp, time.time() - (now() - sent), sent)
        self._sighting = seen
        if old and old.lost != seen.lost:
            self._saved_at = -math.inf
        if not seen.lost and self._open and self._told != (value, reply.get("modified")):
            self._told, self._saved_at = (value, reply.get("modified")), -math.inf
            call_back(self._on_change, value)
        return seen

    def _read(self) -> None:
        failures = 0
        while self._open:
            self._due.clear()
            began, pause = now(), self._refresh
            try:
                reply, sent = self._transport.timed_call("get", self._span, self._transport.timeout, late=LateAnswer())
                if not self._open:
                    return
                seen, failures = self._take(reply, sent), 0
                if self._file and sent - self._saved_at >= SAVE_EVERY:
                    _save(self._file, self._key, seen)
                    self._saved_at = sent
            except (Error, OSError) as error:
                if self._open:
                    log.warning("following %r: %s", self._key, error)
                if isinstance(error, Unavailable):
                    # A call that has used up its time has waited enough, unless that was short.
                    failures = min(failures + 1, DOUBLINGS)
                    pause = began + min(2**failures * random.uniform(0.5, 1), self._refresh) - now()
            wait(self._due, pause)


# The file is "CRC EPOCH INDEX UNIX_SECONDS STATE\nVALUE", in every language's client.
# STATE is 0 for no key, 1 for a value, and 2 for a value that is lost.
def _checksum(key: str, record: bytes) -> bytes:
    return b"%08x " % zlib.crc32(record, zlib.crc32(to_bytes(key)))


def _save(file: Path, key: str, seen: Sighting) -> None:
    state = 0 if seen.value is None else 2 if seen.lost else 1
    record = b"%d %d %d %d\n%b" % (*seen.stamp, seen.wall_time, state, seen.value or b"")
    replace_file(file, _checksum(key, record) + record)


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
    epoch, index, wall_time, state = map(int, head.split())
    age = time.time() - wall_time
    return Sighting(
        value if state else None, Stamp(epoch, index), wall_time, now() - age if age >= 0 else -math.inf, state == 2
    )
