"""Who holds a lock. The answer always comes from a read, and a watch of the lock's queue only says when to read."""

from collections.abc import Generator
from contextlib import closing
from dataclasses import dataclass

from ._background import wait
from ._errors import Unavailable
from ._transport import Transport
from ._values import Json, Stamp, bytes_field, bytes_of, stamp_of, to_bytes
from ._watch import watch

ASK_AGAIN = 0.5  # seconds


@dataclass(frozen=True)
class Leader:
    """A lock's holder, as the group sees it. One that has died leads until its TTL has run out."""

    value: bytes
    """What it gave `Client.lock`."""
    token: int


def leader_of(reply: Json) -> Leader | None:
    return Leader(bytes_of(reply, "value"), int(reply["token"])) if reply["found"] else None


def watch_leader(transport: Transport, name: str) -> Generator[Leader | None, None, None]:
    told: list[Leader | None] = []
    read = Stamp()
    with closing(watch(transport, bytes_field("prefix", to_bytes(name) + b"/"), Stamp())) as changes:
        for change in changes:
            while change.stamp > read and not transport.closed.is_set():
                try:
                    reply = transport.call("leader", bytes_field("name", name))
                except Unavailable:
                    wait(transport.closed, ASK_AGAIN)
                    continue
                if told != [leader_of(reply)]:
                    told = [leader_of(reply)]
                    yield told[0]
                if reply.get("settling"):
                    wait(transport.closed, ASK_AGAIN)
                else:
                    read = stamp_of(reply)
