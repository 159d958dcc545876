"""What can be asked of a group."""

import math
import os
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from ._epochs import Announcer, EpochChange
from ._errors import Refused
from ._follow import Follower
from ._leader import Leader, leader_of, watch_leader
from ._lease import Lease, Lock
from ._tls import Credentials, File
from ._transport import Kind, Transport
from ._values import Change, Entry, Json, Result, Stamp, bytes_field, entry_of, stamp_of
from ._watch import watch


def _path(file: File | None) -> Path | None:
    """A path that outlasts a change of directory, as when the program becomes a daemon."""
    return Path(file).absolute() if file else None


@dataclass
class _Sequences:
    """What a producer's next write must follow."""

    known: int = 0
    # A program may ask for its sequence and not go back, so this holds until a write goes back, or is refused.
    written: int = 0


class Client:
    """Talks to one group. Threads may share it, and its callbacks run in threads of its own.

    A call moves from replica to replica until it is answered, or raises `Refused`, `Unavailable` or `UnknownOutcome`.
    It is never answered from a state older than one that the client has seen.

    Every write takes a `sequence` and a `fence`. With a sequence it applies once, however often it is repeated, even by
    a later run of the program. Have one such write under way at a time, each with a higher sequence than the last.
    A write may name its own `producer`, so that one process can speak for many devices. Each has its own sequence.
    With a lock as its fence, a write is refused as "fenced" unless the group finds that lock still held.

    After a fork, the client, its watches and its followers go on in both processes. Leases and locks stay the parent's:
    to the child they are lost, and it cannot release them.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str] | None = None,
        *,
        ca: File | None = None,
        cert: File | None = None,
        key: File | None = None,
        group: str | None = None,
        members_file: File | None = None,
        only_endpoints: bool = False,
        producer: str | None = None,
        timeout: float = 10,
        heartbeat: float = 5,
        on_epoch: Callable[[EpochChange], object] | None = None,
    ) -> None:
        """Make a client, which connects when it is first used.

        Each of the first six arguments that is left out comes from its own variable: $KEELHAUL_ENDPOINTS,
        $KEELHAUL_CACERT, $KEELHAUL_CERT, $KEELHAUL_KEY, $KEELHAUL_GROUP and $KEELHAUL_MEMBERS_FILE. Beside endpoints,
        "" means none. The last variable is not for a client that sets the first aside.

        Args:
            endpoints: Every replica's host:port, in a list or with commas. The client learns the addresses of new
                members, or from a gateway the others.
            ca: The certificate of the group's authority. With none of the three files, connections are plain text.
            cert: The client's certificate.
            key: Its private key.
            group: The group's id, as `keelhaul init` prints it. The client then uses no other. Without it, the client
                belongs to the group that most endpoints are of, among those that TLS trusts.
            members_file: Where those addresses outlive the program, with the id of their group. It counts only with
                the same endpoints and group. Its failures go to the logger "keelhaul".
            only_endpoints: Learn no addresses, which spares a client behind a proxy its attempts at them. It is off so
                that a client outlives its first replicas. See journal/clients/clients-follow-their-group.md.
            producer: The name under which the group remembers this controller's latest sequence.
            timeout: Seconds after which a call gives up.
            heartbeat: Seconds, from 0.5 to 60, for which a quiet watch hears nothing. It leaves a replica that hangs
                0.7 s after that, or as soon as a call finds it silent.
            on_epoch: Called shortly after the first reply from a new epoch. It may use the client.
        """
        named, listed = endpoints is not None, os.environ.get("KEELHAUL_ENDPOINTS")
        if endpoints is None and not (endpoints := listed):
            raise ValueError("give endpoints, or set KEELHAUL_ENDPOINTS")

        def setting(given: File | None, variable: str) -> str:
            return "" if named and given == "" else os.fspath(given or os.environ.get(f"KEELHAUL_{variable}", ""))

        group = setting(group, "GROUP")
        credentials = Credentials(*map(_path, (setting(ca, "CACERT"), setting(cert, "CERT"), setting(key, "KEY"))))
        # The file holds one client's addresses. If there is a variable for the endpoints too, it is that client's.
        file = _path(members_file if named and listed else setting(members_file, "MEMBERS_FILE"))
        self._transport = Transport(endpoints, group, credentials, timeout, heartbeat, file, only_endpoints)
        self._producer = producer
        self._sequences: dict[str, _Sequences] = {}
        self._announcer = Announcer(self._transport, on_epoch) if on_epoch else None

    def close(self) -> None:
        """End every watch, and stop renewing leases, which then run out."""
        self._transport.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def stamp(self) -> Stamp:
        """The newest stamp that the client has seen."""
        return self._transport.stamp

    def get(self, key: str) -> Entry | None:
        """Read what a key holds now. None if it does not exist."""
        reply = self._transport.call("get", bytes_field("key", key))
        return entry_of(reply) if reply["found"] else None

    def list(self, prefix: str) -> Iterator[Entry]:
        """Yield the keys that begin with a prefix, in order, as they were at one moment."""
        page: Json = {}
        epoch = None
        while True:
            reply = self._transport.call("list", bytes_field("prefix", prefix) | page)
            if (epoch := epoch or reply["epoch"]) != reply["epoch"]:
                raise Refused("compacted", "a new epoch opened during the list")
            entries = [entry_of(entry) for entry in reply["entries"]]
            yield from entries
            if not reply["more"]:
                return
            page = {"at": page.get("at", reply["index"])} | bytes_field("after_key", entries[-1].key)

    def put(
        self,
        key: str,
        value: str | bytes,
        *,
        lease: Lease | None = None,
        sequence: int | None = None,
        producer: str | None = None,
        fence: Lock | None = None,
    ) -> Result:
        """Write a key, which ends with the lease if one is given."""
        return self._write("put", bytes_field("key", key) | _content(value, lease), sequence, producer, fence)

    def compare_and_set(
        self,
        key: str,
        modified: int,
        value: str | bytes,
        *,
        lease: Lease | None = None,
        sequence: int | None = None,
        producer: str | None = None,
        fence: Lock | None = None,
    ) -> Result:
        """Write a key if its `Entry.modified` is still this; 0 means that it must not exist. See `Result.succeeded`."""
        fields = bytes_field("key", key) | {"modified": str(modified)} | _content(value, lease)
        return self._write("compare-and-set", fields, sequence, producer, fence)

    def put_many(
        self,
        values: Mapping[str, str | bytes],
        *,
        delete: Iterable[str] = (),
        if_modified: Mapping[str, int] | None = None,
        lease: Lease | None = None,
        sequence: int | None = None,
        producer: str | None = None,
        fence: Lock | None = None,
    ) -> Result:
        """Write some keys and delete others, from 1 to 1,000 in all, at one index. A watch gets one change.

        Nothing changes unless each key of `if_modified` still has that `Entry.modified`. See `Result.succeeded`.
        """
        if isinstance(delete, str | bytes):
            raise TypeError("delete must be a list of keys")
        fields = _lease_field(lease) | {
            "put": [bytes_field("key", key) | bytes_field("value", value) for key, value in values.items()],
            "delete": [bytes_field("key", key) for key in delete],
            "if": [bytes_field("key", key) | {"modified": str(index)} for key, index in (if_modified or {}).items()],
        }
        return self._write("put-many", fields, sequence, producer, fence)

    def delete(
        self, key: str, *, sequence: int | None = None, producer: str | None = None, fence: Lock | None = None
    ) -> Result:
        """Delete a key."""
        return self._write("delete", bytes_field("key", key), sequence, producer, fence)

    def add(
        self,
        key: str,
        delta: int,
        *,
        sequence: int | None = None,
        producer: str | None = None,
        fence: Lock | None = None,
    ) -> Result:
        """Add to a key that holds a decimal number of 64 bits, or is missing. See `Result.counter`."""
        return self._write("add", bytes_field("key", key) | {"delta": str(delta)}, sequence, producer, fence)

    def last_sequence(self, producer: str | None = None) -> int:
        """Return the producer's latest sequence that has applied, or 0. A write with the next may be on its way.

        If the group has lost the latest that this client knew, writes are refused as "sequence_lost" until this call.
        """
        field, sequences = self._producer_named(producer)
        producers = self._transport.call("producer/list", field)["producers"]
        sequences.known = int(producers[0]["sequence"]) if producers else 0
        sequences.written = max(sequences.written, sequences.known)
        return sequences.known

    def lease(self, ttl: int = 10, *, on_lost: Callable[[], object] | None = None) -> Lease:
        """Get a lease of so many seconds, and keep it. `on_lost` is called if it may have ended unreleased."""
        return Lease(self._transport, ttl, on_lost)

    def lock(
        self,
        name: str,
        ttl: int = 10,
        *,
        value: str | bytes = b"",
        wait: float = math.inf,
        on_lost: Callable[[], object] | None = None,
    ) -> Lock:
        """Queue for a lock, which outlives a dead holder by `ttl`. After `wait` seconds it is refused as "locked".

        While it is held, `leader` shows anybody its `value`, such as the holder's name or address.
        """
        claim = bytes_field("name", name) | (bytes_field("value", value) if value != b"" else {})
        lock = Lock(self._transport, ttl)
        try:
            lock._acquire(claim, wait, on_lost)
        except BaseException:
            lock.release()
            raise
        return lock

    def leader(self, name: str) -> Leader | None:
        """Read who holds a lock. None if it is free, or the next holder is waiting out a new epoch."""
        return leader_of(self._transport.call("leader", bytes_field("name", name)))

    def watch_leader(self, name: str) -> Generator[Leader | None, None, None]:
        """Yield `leader`: at once, and after each change. It skips a holder that has gone, and ends as `watch` does."""
        return watch_leader(self._transport, name)

    def watch(self, key: str, *, prefix: bool = False, after: Stamp | None = None) -> Generator[Change, None, None]:
        """Yield every change to a key or a prefix, once each and in order, through any outage.

        It begins with a snapshot, unless it is to go on `after` a stamp. Another snapshot comes whenever it cannot go
        on: it fell behind the group's history, or a new epoch may have lost what it has yielded.

        It raises `Refused` if it is "denied", or once most endpoints have shut the client out for 10 s.
        """
        span = bytes_field("prefix" if prefix else "key", key)
        return watch(self._transport, span, after or Stamp())

    def follow(
        self,
        key: str,
        on_change: Callable[[bytes | None], object] | None = None,
        *,
        file: File | None = None,
        refresh: float = 10,
    ) -> Follower:
        """Keep up with a key, such as a setpoint. Failures go to the logger "keelhaul", and it keeps trying.

        Args:
            key: The key.
            on_change: Gets the value, or None if the key does not exist: when it is first read, and after a change.
                It skips values that have been replaced already, and never gets one from the file.
                It is not called for a key that an epoch may have lost: see `LastKnown.lost`.
            file: Where `Follower.last_known` outlives the program.
            refresh: Seconds between reads of a key that does not change, and so the usual bound on its age.
        """
        return Follower(self._transport, key, on_change, _path(file), refresh)

    def _producer_named(self, name: str | None) -> tuple[Json, _Sequences]:
        if not (name := self._producer if name is None else name):
            raise ValueError("a sequence needs a producer")
        return bytes_field("producer", name), self._sequences.setdefault(name, _Sequences())

    def _write(self, name: str, fields: Json, sequence: int | None, producer: str | None, fence: Lock | None) -> Result:
        if sequence is not None:
            field, sequences = self._producer_named(producer)
            follows = max(sequences.known, min(sequences.written, sequence - 1))
            fields |= field | {"sequence": str(sequence), "follows": str(follows)}
        elif producer is not None:
            raise ValueError("a write that names a producer needs a sequence")
        if fence is not None:
            if not isinstance(fence, Lock):
                raise TypeError("fence must be a Lock")
            fields |= fence._write_fence()
        try:
            reply = self._transport.call(name, fields, Kind.PLAIN_WRITE if sequence is None else Kind.NUMBERED_WRITE)
        except Refused as refusal:
            if refusal.code == "sequence_lost":
                sequences.known, sequences.written = follows, 0
            raise
        if sequence is not None:
            sequences.known = sequences.written = sequence
        return Result(
            stamp=stamp_of(reply.get("first", reply)),
            duplicate=reply["duplicate"],
            succeeded=reply.get("succeeded", reply.get("deleted") != "0"),
            counter=int(reply["value"]) if name == "add" else 0,
        )


def _content(value: str | bytes, lease: Lease | None) -> Json:
    return bytes_field("value", value) | _lease_field(lease)


def _lease_field(lease: Lease | None) -> Json:
    return {"lease": str(lease.id)} if lease else {}
