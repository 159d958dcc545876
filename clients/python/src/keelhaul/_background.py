"""The clock, and the threads that work between calls."""

import logging
import sys
import threading
import time
from collections.abc import Callable
from typing import ParamSpec

log = logging.getLogger("keelhaul")

P = ParamSpec("P")


def now() -> float:
    """Seconds on a clock that cannot be set. On Linux it runs on while the machine is suspended."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.monotonic()


def start(work: Callable[[], None]) -> None:
    threading.Thread(target=work, name=f"keelhaul {work.__qualname__}", daemon=True).start()


def call_back(callback: Callable[P, object] | None, *args: P.args, **kwargs: P.kwargs) -> None:
    """Run a user's callback, whose failure must not end the thread that owes it the next call."""
    try:
        if callback:
            callback(*args, **kwargs)
    except Exception:
        log.exception("a callback failed")
