"""Where a call or a watch goes next, how long it waits there, and when a refusal has become the group's."""

import math
import random
from http.client import HTTPException
from typing import TYPE_CHECKING

from ._background import now, wait
from ._errors import Refused

if TYPE_CHECKING:
    from ._transport import Transport

LASTING = 10  # seconds, in which a certificate may be renewed
STAY = 0.7  # seconds for which a call stays with a replica that has no room, since to leave costs the group a handshake
SHORTEST_PAUSE = 0.03
LAST_REPEAT = 0.5  # seconds that a refused call needs for another try, besides the usual wait


class Damaged(Exception):
    """A reply cannot be believed."""


class Overdue(TimeoutError):
    """No reply has begun, and the connection can still take one."""


class Declined(Exception):
    """A replica did not run the request, and never will."""


class Crowded(Declined):
    """A replica had no room just then. The others probably have none either."""


class Busy(Crowded):
    """The group is overloaded, so another replica would be no better."""


class ShutOut(Declined):
    """A replica will not deal with this client. If most say so, that is the group's refusal."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


# What ends an attempt, and not its call.
TROUBLES = (OSError, HTTPException, Damaged, Declined)


# If each client repeats only one call for every ten that are answered, an overloaded group gets at most a tenth more.
SPARE_RETRIES, ANSWERS_PER_RETRY = 3, 10


class Pace:
    """What a client has learnt of how long answers take, and of overloads."""

    def __init__(self) -> None:
        self.usual = 0.0
        self.silences = 0  # attempts that have timed out since the last answer
        self.owed_answers = 0  # for the calls that it has repeated in an overload
        self._last = math.inf

    def may_repeat(self) -> bool:
        """Whether a call that was refused as busy may be sent again soon, which this then counts."""
        if self.owed_answers > (SPARE_RETRIES - 1) * ANSWERS_PER_RETRY:
            return False
        self.owed_answers += ANSWERS_PER_RETRY
        return True

    def learn(self, waited: float, *, at_once: bool) -> None:
        """One long wait may have been an election, so it takes two."""
        self.usual, self._last = waited if at_once else min(waited, self._last), waited


def _backoff(failures: int) -> float:
    return random.uniform(SHORTEST_PAUSE, 2 * SHORTEST_PAUSE) * (1 << min(failures, 4))


class Route:
    """Takes one call or watch round the replicas, more patiently each time round."""

    def __init__(self, transport: "Transport") -> None:
        self._transport = transport
        self._failures = self._pauses = self._waits = 0
        self._began = now()
        self._silences = transport.pace.silences
        self._refusers: set[str] = set()
        self._shut_out_since = math.inf
        self.refusal_has_lasted = False
        self.cause = "timed out"
        # Set while most replicas shut the client out.
        self.refusal: Refused | None = None

    @property
    def _majority(self) -> int:
        return len(self._transport.addresses) // 2 + 1

    @property
    def _rounds(self) -> int:
        return self._failures // len(self._transport.addresses)

    def patience(self, at_first: float, left: float = math.inf) -> float:
        """A minority may hang. After a silent majority the path may be to blame, so the next replica gets longer."""
        suspects_path = self._silences % (self._majority + 1) == self._majority
        doublings = min(max(self._rounds, 2 * suspects_path), 3)
        if guesses := self._transport.guesses:
            # A wait there keeps a client from its tunnel, so it grows only with rounds of the guesses.
            doublings = min(self._failures // (len(self._transport.addresses) + 2 * guesses), 3)
        usual = self._transport.pace.usual
        learnt = min(3 * usual, 7, max(usual, left / 3))  # which leaves time for another replica
        return (at_first + learnt) * (1 << doublings)

    def answered(self, waited: float | None = None) -> None:
        """Give the wait only if it was for the path and the group alone."""
        if waited is not None:
            self._transport.pace.learn(waited, at_once=self._silences >= self._majority)
        self._transport.pace.owed_answers = max(self._transport.pace.owed_answers - 1, 0)
        self._failures = self._pauses = self._silences = self._transport.pace.silences = 0
        self._refusers, self._shut_out_since, self.refusal = set(), math.inf, None

    def failed(self, address: str, trouble: Exception, left: float = math.inf, *, rationed: bool = False) -> None:
        """Move on or pause, as the trouble calls for. An overload lets only few rationed calls be repeated soon."""
        self.cause = f"{address}: {trouble}"
        self._count_refusers(address, trouble)
        if isinstance(trouble, TimeoutError):
            self._silences = self._transport.pace.silences = self._silences + 1
        rounds, pause = self._rounds, 0.0
        if isinstance(trouble, Busy):
            self._failures += len(self._transport.addresses)
            pause = self._pause_in_overload(rounds, left, rationed=rationed)
        elif isinstance(trouble, Crowded) and now() - self._began < STAY:
            pause, self._pauses = _backoff(self._pauses), self._pauses + 1
        else:
            self._failures += 1
            self._transport.leave(address)
            pause = _backoff(rounds) if self._rounds > rounds else 0
        if pause > 0:
            wait(self._transport.closed, min(pause, left))

    def _pause_in_overload(self, rounds: int, left: float, *, rationed: bool) -> float:
        if not rationed:  # A lease's renewal must have several more tries.
            return min(4 * _backoff(rounds), max(left / 4, 0.05))
        # The last try leaves time for its answer. A later one would only put a write's outcome in doubt.
        spare = left - min(LAST_REPEAT + self._transport.pace.usual, (now() - self._began + left) / 2)
        if spare < SHORTEST_PAUSE:
            return left
        if self._transport.pace.may_repeat():
            return min(4 * _backoff(rounds), spare)
        self._waits += 1
        return min(random.uniform(0.5, 1) * min(1.5 * (1 << self._waits), 8), spare)

    def _count_refusers(self, address: str, trouble: Exception) -> None:
        if isinstance(trouble, ShutOut):
            self._refusers.add(address)
        elif isinstance(trouble, Declined):  # It has let the client in.
            self._refusers.discard(address)
        self._refusers.intersection_update(self._transport.addresses)
        if len(self._refusers) < self._majority:
            self.refusal, self._shut_out_since = None, math.inf
        elif isinstance(trouble, ShutOut):
            self.refusal, self._shut_out_since = Refused(trouble.code, self.cause), min(self._shut_out_since, now())
            self.refusal_has_lasted = now() - self._shut_out_since >= LASTING
