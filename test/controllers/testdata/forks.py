"""Forks at awkward moments. The argument names the case, which fails by raising."""

import ctypes
import os
import queue
import signal
import ssl
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path

import keelhaul

PATIENCE = 60  # seconds


def expect(holds: object, trouble: str) -> None:
    if not holds:
        raise RuntimeError(trouble)


def in_child(work: Callable[[], object]) -> None:
    if child := os.fork():
        expect(os.waitpid(child, 0)[1] == 0, "a child failed, or hung")
        return
    signal.alarm(PATIENCE)
    try:
        work()
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def daemon(kh: keelhaul.Client) -> None:
    """It closes every descriptor, opens files that take their numbers, and forks again."""
    changes = kh.watch("k")
    next(changes)

    def first() -> None:
        os.closerange(3, 64)
        with tempfile.TemporaryFile() as file:
            copies = [os.dup(file.fileno()) for _ in range(64)]

            def second() -> None:
                kh.put("k", "1")
                expect(next(changes).entries[0].value == b"1", "the watch missed a change")
                expect(all(os.path.sameopenfile(copy, file.fileno()) for copy in copies), "a file was taken away")

            in_child(second)

    in_child(first)


def callback(kh: keelhaul.Client) -> None:
    """A child that is forked in a callback must not apply an older value after a newer one."""
    parent = os.getpid()
    children: queue.SimpleQueue[int] = queue.SimpleQueue()
    applied: list[bytes] = []

    def apply(value: bytes | None) -> None:
        if value is None:
            children.put(os.fork())
            if os.getpid() != parent:
                signal.alarm(PATIENCE)
                kh.put("k", "1")
        elif os.getpid() != parent:
            if value == b"1":
                kh.put("k", "2")
                time.sleep(2)
            applied.append(value)
            if len(applied) == 2:
                os._exit(applied != [b"1", b"2"])

    kh.follow("k", apply, refresh=0.2)
    expect(os.waitpid(children.get(), 0)[1] == 0, "the child applied values out of order")


def certificates(kh: keelhaul.Client) -> None:
    """A thread that is inside OpenSSL at the fork may leave its locks taken. A pipe keeps one there."""
    written = threading.Event()
    with tempfile.TemporaryDirectory() as folder:
        pipe = Path(folder, "ca.crt")
        os.mkfifo(pipe)
        threading.Thread(target=lambda: keelhaul.Client(ca=pipe)).start()
        writer = pipe.open("wb")

        def write() -> None:
            written.set()
            with writer:
                writer.write(Path(os.environ["KEELHAUL_CACERT"]).read_bytes())

        threading.Timer(1, write).start()
        in_child(lambda: expect(written.is_set() and not kh.get("k"), "it forked while a thread was in OpenSSL"))


def record(direction: str, kh: keelhaul.Client) -> None:
    """OpenSSL reports each record from inside the call that reads or writes it, which keeps a thread there."""
    entered, left = threading.Event(), threading.Event()
    wrap = ssl.SSLContext.wrap_socket

    def linger(_socket: object, way: str, *_: object) -> None:
        if threading.current_thread() is caller and way == direction and not entered.is_set():
            entered.set()
            time.sleep(1)
            left.set()

    def wrap_and_report(context: ssl.SSLContext, *args: object, **options: object) -> ssl.SSLSocket:
        context._msg_callback = linger
        return wrap(context, *args, **options)

    ssl.SSLContext.wrap_socket = wrap_and_report
    caller = threading.Thread(target=kh.get, args=["k"])
    caller.start()
    expect(entered.wait(PATIENCE), "no record passed")
    in_child(lambda: expect(left.is_set() and not kh.get("k"), "it forked while a thread was in OpenSSL"))
    caller.join()


def ending(kh: keelhaul.Client) -> None:
    """OpenSSL cleans up after a thread by the destructor of a key. This one sleeps there, for half a second."""
    libc, key = ctypes.CDLL(None), ctypes.c_uint()
    libc.pthread_key_create(ctypes.byref(key), libc.usleep)
    done: list[float] = []

    def call() -> None:
        kh.get("k")
        libc.pthread_setspecific(key, ctypes.c_void_p(500_000))
        done.append(time.monotonic())

    caller = threading.Thread(target=call)
    caller.start()
    caller.join()
    in_child(lambda: expect(time.monotonic() - done[0] >= 0.5, "it forked while the program's thread was ending"))


cases = {
    "daemon": daemon,
    "callback": callback,
    "certificates": certificates,
    "read": partial(record, "read"),
    "write": partial(record, "write"),
    "ending": ending,
}
with keelhaul.Client(timeout=PATIENCE) as client:
    cases[sys.argv[1]](client)
