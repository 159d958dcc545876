"""What calls return, and its form in JSON."""

import base64
from dataclasses import dataclass
from typing import Any, NamedTuple

Json = dict[str, Any]


class Stamp(NamedTuple):
    """Where a group stood. A later stamp compares as greater."""

    epoch: int = 0
    """Rises at each reset, the only way that confirmed data can be lost."""
    index: int = 0  # type: ignore[assignment]  # It hides tuple.index.
    """Rises by one for each request that changes a key, and jumps at a new epoch."""


@dataclass(frozen=True)
class Entry:
    """A key and what it holds."""

    key: str
    value: bytes
    modified: int
    """The index of its last write, for `Client.compare_and_set`."""


@dataclass(frozen=True)
class Result:
    """The answer to a write."""

    stamp: Stamp
    """Where the group stood once the write had applied. A duplicate has the stamp of the first answer."""
    duplicate: bool
    """Whether its sequence had applied before. The other fields are then those of the first answer."""
    succeeded: bool
    """False if a compare-and-set or a `put_many` found a key changed, or a delete found no key."""
    counter: int
    """The sum, after an add."""


@dataclass(frozen=True)
class Change:
    """What one request did to the watched keys, or a snapshot of them."""

    stamp: Stamp
    snapshot: bool
    """Whether `entries` are all the watched keys that exist. Forget any others."""
    entries: list[Entry]
    deleted: list[str]


def to_bytes(data: str | bytes) -> bytes:
    return data.encode(errors="surrogateescape") if isinstance(data, str) else data


def bytes_field(name: str, data: str | bytes) -> Json:
    if not isinstance(data, str | bytes | bytearray):
        raise TypeError(f"{name} must be str or bytes, not {type(data).__name__}")
    raw = to_bytes(data)
    if raw.isascii() and (text := raw.decode()).isprintable():
        return {name: text}
    return {f"{name}_base64": base64.b64encode(raw).decode()}


def stamp_field(name: str, stamp: Stamp) -> Json:
    return {name: {"epoch": str(stamp.epoch), "index": str(stamp.index)}} if stamp.epoch else {}


def bytes_of(fields: Json, name: str) -> bytes:
    return to_bytes(fields[name]) if name in fields else base64.b64decode(fields.get(f"{name}_base64", ""))


def key_of(fields: Json) -> str:
    return bytes_of(fields, "key").decode(errors="surrogateescape")


def stamp_of(fields: Json, prefix: str = "") -> Stamp:
    return Stamp(int(fields.get(f"{prefix}epoch", 0)), int(fields.get(f"{prefix}index", 0)))


def entry_of(fields: Json) -> Entry:
    return Entry(key_of(fields), bytes_of(fields, "value"), int(fields["modified"]))
