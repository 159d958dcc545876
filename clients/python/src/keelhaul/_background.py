"""The clock, the threads that work between calls, and what becomes of them at a fork."""

import logging
import os
import sys
import sysconfig
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import ParamSpec

log = logging.getLogger("keelhaul")

P = ParamSpec("P")

# Without this function, which Python 3.10 never uses, the timeouts of module threading go by the wall clock.
STEADY_TIMEOUTS = sys.platform == "win32" or bool(sysconfig.get_config_var("HAVE_SEM_CLOCKWAIT"))
TIME_TO_EXEC = 0.1  # seconds
TIME_TO_END = 1  # seconds

_forking = threading.RLock()
_BOOTTIME: int = getattr(time, "CLOCK_BOOTTIME", 7)  # Linux has it, but some builds of Python lack the name

_this_thread = threading.local()
_delaying: set[int] = set()  # the threads that are inside `no_fork`
_ending: dict[Path, float] = {}  # where Linux shows each thread that has done its work, and until when a fork waits


def now() -> float:
    """Seconds on a clock that cannot be set. On Linux it runs on while the machine is suspended."""
    if sys.platform == "linux":
        return time.clock_gettime(_BOOTTIME)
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


@contextmanager
def no_fork() -> Iterator[None]:
    """Make a fork wait. It is for work that takes locks which a child cannot replace, and never for the network."""
    thread = threading.get_ident()
    if thread in _delaying:
        yield
        return
    mind_this_threads_end()
    try:
        with _forking:
            _delaying.add(thread)
        yield
    finally:
        _delaying.discard(thread)


def mind_this_threads_end() -> None:
    """In a thread that has used it, OpenSSL takes a lock at the very last moment, after all of Python's code."""
    if not hasattr(_this_thread, "life"):
        _this_thread.life = _Life()
        weakref.finalize(_this_thread.life, _note_end, threading.get_ident())


class _Life:
    """Is freed as its thread ends."""


def _note_end(thread: int) -> None:
    if thread == threading.get_ident():  # and not a child, which frees what the parent's other threads had
        with _forking:
            _forget_the_ended()
            _ending[Path(f"/proc/self/task/{threading.get_native_id()}")] = now() + TIME_TO_END


def _forget_the_ended() -> None:
    for path, until in list(_ending.items()):
        if now() > until or not path.exists():
            del _ending[path]


def start(work: Callable[P, None], *args: P.args, **kwargs: P.kwargs) -> None:
    def run() -> None:
        _this_thread.work = work
        mind_this_threads_end()
        work(*args, **kwargs)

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
    _forking.acquire()
    _forget_the_ended()
    while _ending or _delaying - {threading.get_ident()}:
        time.sleep(0.001)
        _forget_the_ended()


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
    os.register_at_fork(before=_before_fork, after_in_parent=_forking.release, after_in_child=_forking.release)
    os.register_at_fork(after_in_child=_after_fork)
