"""A handshake that is slower than it has been shows a full link, which one more handshake would only fill further."""

import math

from ._background import now

JITTER = 0.1  # seconds of delay that show nothing
GRACE_PER_DELAY = 20  # A full link also loses packets, and TCP waits twice as long after each loss.
LONGEST = 30  # seconds that a grace can have, and for which a handshake tells of the link


class Yielded(Exception):
    """A connection was given up before its handshake, to leave a full link to an attempt that is still open."""


class Handshakes:
    """Turns their delays into a grace: seconds of silence for which a connection is not given up."""

    def __init__(self) -> None:
        self._quickest = {False: math.inf, True: math.inf}
        self._latest = 0.0, -math.inf

    def note(self, took: float, *, whole: bool) -> float:
        """Take the time until TCP had connected, or until TLS had too. Return the grace of that connection."""
        self._quickest[whole] = quickest = min(self._quickest[whole], took)
        grace = min(GRACE_PER_DELAY * max(took - quickest - JITTER, 0), LONGEST)
        self._latest = grace, now()
        return grace

    def grace(self, left: float = math.inf) -> float:
        """That of a connection which has been used before. It leaves a call time for another replica."""
        grace, noted = self._latest
        return min(grace, left / 2) if now() - noted < LONGEST else 0
