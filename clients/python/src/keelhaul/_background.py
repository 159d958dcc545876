"""The clock, the threads that work between calls, and what becomes of them at a fork."""

import logging
import os
import sys
import sysconfig
import threading
import time
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import ParamSpec

log = logging.getLogger("keelhaul")

P = ParamSpec("P")

# Without this function, which Python 3.10 never uses, the timeouts of module threading go by the wall clock.
STEADY_TIMEOUTS = sys.platform == "win32" or bool(sysconfig.get_config_var("HAVE_SEM_CLOCKWAIT"))
TIME_TO_EXEC = 0.1  # seconds

# A fork waits for this. Hold it around work that takes locks which a child cannot replace, and never for the network.
no_fork = threading.RLock()
_this_thread = threading.local()
_ending: list[Path] = []  # where Linux shows the threads that have done their work


def now() -> float:
    """Seconds on a clock that cannot be set. On Linux it runs on while the machine is suspended."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.monotonic()


def wait(event: threading.Event, seconds: float) -> bool:
    """Event.wait, by the clock of `now`."""
    deadline = now() + seconds
    while not event.is_set() and (left := deadline - now()) > 0:
        if STEADY_TIMEOUTS:
            event.wait(min(left, 1))
        else:
            time.sleep(min(left, 0.01))
    return event.is_set()


def event_like(inherited: threading.Event) -> threading.Event:
    """Copy an event whose mutex a thread of the parent may have held."""
    event = threading.Event()
    if inherited.is_set():
        event.set()
    return event


def start(work: Callable[P, None], *args: P.args, **kwargs: P.kwargs) -> None:
    def run() -> None:
        _this_thread.work = work
        try:
            work(*args, **kwargs)
        finally:
            with no_fork:
                _ending[:] = [*filter(os.path.exists, _ending), Path(f"/proc/self/task/{threading.get_native_id()}")]

    threading.Thread(target=run, name=f"keelhaul {work.__qualname__}", daemon=True).start()


def call_back(callback: Callable[P, object] | None, *args: P.args, **kwargs: P.kwargs) -> None:
    """Run a user's callback, whose failure must not end the thread that owes it the next call."""
    try:
        if callback:
            callback(*args, **kwargs)
    except Exception:
        log.exception("a callback failed")


class Inheritable:
    """Has mutexes, sockets or threads, none of which a child of a fork can use."""

    def _survive_forks(self) -> None:
        _inheritable.add(self)

    def _part_from_parent(self) -> list[Callable[[], None]]:
        """Replace the mutexes and drop the sockets. Return the work for the child's own threads."""
        raise NotImplementedError


_inheritable: weakref.WeakSet[Inheritable] = weakref.WeakSet()


def _before_fork() -> None:
    """OpenSSL takes a lock in a thread's very last moment, after all of Python's code."""
    no_fork.acquire()
    deadline = now() + 1
    while any(map(os.path.exists, _ending)) and now() < deadline:
        time.sleep(0.001)


def _after_fork() -> None:
    going_on = getattr(_this_thread, "work", None)  # if a callback has forked
    works = [work for one in list(_inheritable) for work in one._part_from_parent() if work != going_on]

    def resume() -> None:
        time.sleep(TIME_TO_EXEC)  # A child that only starts another program should run no callback.
        for work in works:
            start(work)

    if works:
        start(resume)


if sys.platform != "win32":
    os.register_at_fork(before=_before_fork, after_in_parent=no_fork.release, after_in_child=no_fork.release)
    os.register_at_fork(after_in_child=_after_fork)
