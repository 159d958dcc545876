"""Leases that renew themselves, and the locks that they hold."""

import math
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from typing import TypeVar

from ._background import Inheritable, call_back, event_like, now, start, wait
from ._errors import Error, Refused, Unavailable
from ._transport import LateAnswer, Transport
from ._values import Json, Stamp, bytes_field, bytes_of
from ._watch import watch

# Replicas start their timers after a renewal was sent. This allows for their clocks running 5% fast.
SURE_SHARE = 0.95
LOCK_POLL = 0.5  # seconds
WATCH_AFTER = 0.25  # seconds; this spares brief holds the cost of a watch
MAX_WATCHED = 16  # in a process, since each takes a connection

AnyLease = TypeVar("AnyLease", bound="Lease")

_watched: set["Lock"] = set()


class Lease(Inheritable):
    """A lease that a thread renews three times in each TTL. `Client.lease` makes one, and `with` releases it."""

    def __init__(self, transport: Transport, ttl: int, on_lost: Callable[[], object] | None = None) -> None:
        granted, sent = transport.timed_call("lease/grant", {"ttl": str(ttl)}, transport.timeout)
        self.id = int(granted["lease"])
        self.ttl = int(granted["ttl"])
        self._transport = transport
        self._on_lost = on_lost
        self._released = threading.Event()
        self._ended = threading.Event()
        self._mutex = threading.RLock()
        self._renewed = sent
        self._fence: Json = {}
        self._inherited = False
        self._survive_forks()
        start(self._keep)
        start(self._report_loss)

    def _part_from_parent(self) -> list[Callable[[], None]]:
        """The parent may release it at any moment, so the child is sure of no time."""
        self._released, self._mutex = event_like(self._released), threading.RLock()
        self._inherited, self._renewed = True, -math.inf
        return [self._report_loss] if self._on_lost else []

    @property
    def remaining(self) -> float:
        """For how many seconds it cannot run out. This reads the clock, so it is right even just after a pause.

        Once it is zero it stays so. If another client revokes the lease, that shows at the next renewal, and for a
        lock as soon as its watch tells.
        """
        with self._mutex:
            return 0 if self._released.is_set() else max(self._renewed + SURE_SHARE * self.ttl - now(), 0)

    @property
    def held(self) -> bool:
        """Whether any time remains."""
        return self.remaining > 0

    def release(self) -> None:
        """End it, and delete its keys. If the group does not answer, they go when it runs out."""
        self._released.set()
        if self._inherited:
            return
        with suppress(Error):
            self._transport.timed_call("lease/revoke", {"lease": str(self.id)}, min(self.ttl, self._transport.timeout))

    def __enter__(self: AnyLease) -> AnyLease:
        return self

    def __exit__(self, *exception: object) -> None:
        self.release()

    def _keep(self) -> None:
        while not wait(self._released, self._renewed + self.ttl / 3 - now()) and self._renew():
            pass
        self._ended.set()

    def _report_loss(self) -> None:
        """This has its own thread, since each step of a renewal may take all the time that was left."""
        while (left := self.remaining) and not wait(self._ended, left):
            pass
        with self._mutex:
            self._renewed = -math.inf
        on_lost, self._on_lost = self._on_lost, None
        if not self._released.is_set():
            call_back(on_lost)

    def _renew(self) -> bool:
        fence = self._fence

        def take(sent: float) -> bool:
            with self._mutex:
                # A renewal that set out before the lock was won does not show that its key is still there.
                if self.held and fence is self._fence:
                    self._renewed = max(self._renewed, sent)
                return self.held

        renewal = {"lease": str(self.id)} | fence
        try:
            return take(self._transport.timed_call("lease/renew", renewal, self.remaining, late=LateAnswer(take))[1])
        except Error:
            return False


class Lock(Lease):
    """A lease that holds a lock. `Client.lock` makes one, and `with` releases it."""

    token: int
    """The fencing token: each holder's is above that of all before it, across epochs too."""

    def _acquire(self, claim: Json, longest: float, on_lost: Callable[[], object] | None) -> None:
        deadline = now() + longest
        while self.held:
            wait_ms = int(1000 * max(min(deadline - now(), LOCK_POLL), 0))
            fields = claim | {"lease": str(self.id), "wait_ms": str(wait_ms)}
            reply, sent = self._transport.timed_call("lock", fields, self._transport.timeout + LOCK_POLL)
            with self._mutex:
                if reply["held"] and self.held:
                    self.token = int(reply["token"])
                    self._fence = {"fence": bytes_field("key", bytes_of(reply, "key")) | {"token": reply["token"]}}
                    self._renewed = min(self._renewed, sent)
                    self._on_lost = on_lost
                    start(self._end_on_deletion, bytes_of(reply, "key"))
                    return
            if not reply["held"] and now() >= deadline:
                raise Refused("locked", "the lock is held by another")
        raise Unavailable("the lease lapsed while it waited for the lock")

    def _end_on_deletion(self, key: bytes) -> None:
        """If the watch fails, the next renewal still finds the key gone."""
        if wait(self._released, WATCH_AFTER) or len(_watched) >= MAX_WATCHED:
            return
        _watched.add(self)
        changes = watch(self._transport, bytes_field("key", key), Stamp(), lambda: not self.held)
        with suppress(Error), closing(changes):
            if any(not change.entries for change in changes):
                with self._mutex:
                    self._renewed = -math.inf
                self._ended.set()
        _watched.discard(self)

    def _part_from_parent(self) -> list[Callable[[], None]]:
        _watched.discard(self)
        return super()._part_from_parent()

    def _write_fence(self) -> Json:
        """A restore can bring back the key of a hold that is over, so that hold gives a token which no key has."""
        return self._fence if self.held else {"fence": self._fence["fence"] | {"token": "1"}}
