"""Notice of a new epoch, and of what it may have lost."""

from collections.abc import Callable
from dataclasses import dataclass

from ._background import Inheritable, call_back, start, wait
from ._errors import Error
from ._transport import Transport
from ._values import Json, Stamp, bytes_of, stamp_of, to_bytes


@dataclass(frozen=True)
class EpochChange:
    """The group has been through a blackout, a restore or a reset."""

    before: Stamp
    """The last stamp that the client saw before it."""
    after: Stamp
    epochs: list[Json]
    """The group's records of the epochs in between, as the HTTP API gives them."""

    def may_have_lost(self, key: str, written: Stamp) -> bool:
        """Whether a write to a key without a lease, confirmed with this stamp, may be gone."""
        if written.epoch >= self.after.epoch:
            return False
        if written.epoch < self.before.epoch:  # The records begin after it.
            return True
        reached = self.before.epoch
        for epoch in self.epochs:
            kept = stamp_of(epoch, "previous_")
            if kept.epoch != reached:  # A record is lost, and anything may have gone with it.
                return True
            reached = stamp_of(epoch).epoch
            in_lost_span = any(_contains(span, to_bytes(key)) for span in epoch.get("lost_keys", ()))
            if written.epoch < reached and (in_lost_span or kept.epoch < written.epoch or kept.index < written.index):
                return True
        return reached != self.after.epoch


def _contains(span: Json, key: bytes) -> bool:
    end = bytes_of(span, "end")
    return bytes_of(span, "start") <= key and (not end or key < end)


class Announcer(Inheritable):
    """Tells of every change of epoch, until the client is closed."""

    def __init__(self, transport: Transport, on_epoch: Callable[[EpochChange], object]) -> None:
        self._transport = transport
        self._on_epoch = on_epoch
        self._told = 0
        self._survive_forks()
        start(self._announce)

    def _part_from_parent(self) -> list[Callable[[], None]]:
        return [self._announce]

    def _untold(self) -> Stamp | None:
        return next((stamp for stamp in self._transport.epochs_left if stamp.epoch >= self._told), None)

    def _announce(self) -> None:
        transport = self._transport
        while True:
            with transport.news:
                transport.news.wait_for(lambda: self._untold() or transport.closed.is_set())
            if transport.closed.is_set() or not (before := self._untold()):
                return
            try:
                change = change_since(transport, before)
            except Error:
                wait(transport.closed, 1)
                continue
            self._told = change.after.epoch
            call_back(self._on_epoch, change)


def change_since(transport: Transport, before: Stamp) -> EpochChange:
    reply = transport.call("epochs", {"after": str(before.epoch)})
    return EpochChange(before, stamp_of(reply), reply["epochs"])
