"""The list of endpoints, and the one group that it stands for."""

import math
import re
import threading
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from urllib.parse import urlsplit

from ._background import now, start, wait
from ._errors import Refused
from ._route import TROUBLES

SEPARATORS = re.compile("[, \t\r\n\u00a0\ufeff]+")
HEAD_START = 1  # seconds for which only home is asked
LATECOMERS = 0.5  # seconds by which an endpoint may be slower than the first, and still count
UMPIRES = 3  # the same if those that have answered disagree, since only it can spare the call a refusal


def addresses_of(endpoints: str | Sequence[str]) -> list[str]:
    text = endpoints if isinstance(endpoints, str) else ",".join(endpoints)
    return list(dict.fromkeys(_address_of(endpoint) for endpoint in SEPARATORS.split(text) if endpoint))


def _address_of(endpoint: str) -> str:
    url = urlsplit(endpoint if "://" in endpoint else f"http://{endpoint}")
    plain = endpoint.isascii() and endpoint.isprintable()
    if (
        not plain
        or url.scheme not in ("http", "https")
        or not url.hostname
        or not url.port
        or url.path not in ("", "/")
    ):
        raise ValueError(f"endpoint {endpoint!r} is not host:port")
    return url.netloc


def group_of(text: str) -> str:
    """Return an id as replicas write it."""
    if not re.fullmatch("[0-9a-fA-F]{1,16}", text):
        raise ValueError(f"group {text!r} is not an id of up to 16 hexadecimal digits")
    return f"{int(text, 16):x}"


@dataclass(frozen=True)
class Answer:
    group: str
    members: str
    """Their URLs with commas, if the replica serves."""


class Census:
    """Finds the group that most endpoints belong to. A replica speaks for its fellows, so one is usually enough."""

    def __init__(self, addresses: Sequence[str], ask: Callable[[str], Answer]) -> None:
        self._addresses = addresses
        self._ask = ask
        self._reports: dict[str, Answer | Exception] = {}
        self._news = threading.Event()
        self.answers: dict[str, Answer] = {}
        self.troubles: dict[str, Exception] = {}

    def take(self, home: str, deadline: float) -> str | None:
        """Return the group, or None if no endpoint has answered."""
        began = now()
        start(self._report, home)
        wait(self._news, min(HEAD_START, (deadline - began) / 3))
        if group := self._count():
            return group
        for address in self._addresses:
            if address != home:
                start(self._report, address)
        first = math.inf  # the time of the first answer
        while not (group := self._count()) and len(self.answers | self.troubles) < len(self._addresses):
            cut_off = deadline
            if groups := {answer.group for answer in self.answers.values()}:
                first = min(first, now())
                cut_off = first + min(
                    first - began + (UMPIRES if len(groups) > 1 else LATECOMERS), (deadline - first) / 2
                )
            if not wait(self._news, min(cut_off, deadline) - now()):
                break
        named = {answer.group: address for address, answer in self.answers.items()}
        if not group and len(named) > 1:
            which = ", and ".join(f"{address} to group {name}" for name, address in named.items())
            raise Refused("other_group", f"the endpoints belong to different groups: {which}")
        return group or next(iter(named), None)

    def _report(self, address: str) -> None:
        try:
            self._reports[address] = self._ask(address)
        except TROUBLES as trouble:
            self._reports[address] = trouble
        self._news.set()

    def _count(self) -> str | None:
        self._news.clear()
        reports = self._reports.copy()
        self.answers = {address: one for address, one in reports.items() if isinstance(one, Answer)}
        self.troubles = {address: one for address, one in reports.items() if isinstance(one, Exception)}
        for answer in self.answers.values():
            members = {url.rpartition("/")[2] for url in answer.members.split(",")}
            votes = sum(
                self.answers[address].group == answer.group if address in self.answers else address in members
                for address in self._addresses
            )
            if votes > len(self._addresses) // 2:
                return answer.group
        return None
