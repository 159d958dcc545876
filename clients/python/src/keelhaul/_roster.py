"""The endpoints that a client was given and those that it has learnt, and which of them it uses."""

import os
import random
import zlib
from pathlib import Path

from ._background import log, now
from ._endpoints import addresses_of
from ._values import Json

MAX_FILE = 1 << 16
SAVE_AGAIN = 60  # seconds after a failure


def succession_of(reply: Json) -> int:
    return int(reply.get("succession", 0))


def _round_of(addresses: list[str]) -> list[str]:
    """Shuffle each half of a list, and take from them in turns. The second half may be a site that is silent."""
    middle = (len(addresses) + 1) // 2
    mixed = list(addresses)
    mixed[::2], mixed[1::2] = (random.sample(half, len(half)) for half in (addresses[:middle], addresses[middle:]))
    first = random.randrange(len(mixed))
    return mixed[first:] + mixed[:first]


class Roster:
    """Goes round the usual endpoints, and after a round in vain tries the spares in turns with them.

    The usual ones are those that were given, until a member's own address is known to work. Then they are the members.
    """

    def __init__(self, given: list[str], given_group: str, file: Path | None) -> None:
        self.group = given_group
        self.checksum = 0  # of the members' list, as the group last sent it
        self.succession = 0  # of the latest site that has answered: how many came before it
        self.usual = _round_of(given)
        self.home = self.usual[0]
        self._given, self._given_group, self._file = given, given_group, file
        self._members: list[str] = []
        self._spares: list[str] = []
        self._direct = False
        self._misses = 0
        self._saved, self._save_at = b"", 0.0
        if file:
            self._load(file)

    @property
    def guesses(self) -> int:
        """How many spares there are, if home is one and no member's own address is known to work. Otherwise 0."""
        return len(self._spares) if not self._direct and self.home in self._spares else 0

    def move_on(self) -> None:
        self._misses += 1
        spares_turn = self._spares and self._misses >= len(self.usual) and (self._misses - len(self.usual)) % 2 == 0
        if spares_turn:
            self._spares = self._spares[1:] + self._spares[:1]
        else:
            self.usual = self.usual[1:] + self.usual[:1]
        self.home = (self._spares if spares_turn else self.usual)[0]

    def return_to(self, address: str) -> None:
        if address in self.usual or address in self._spares:
            self.home = address
            self._arrange()

    def answered(self, address: str, group: str, succession: int, members: str | None) -> None:
        """Take note of an answer, with the members' URLs if it has them."""
        self._misses = 0
        before = self._members, self._direct
        self._direct |= address in self._members
        if members:
            try:
                self._members, self.checksum = addresses_of(members), zlib.crc32(members.encode())
            except ValueError as error:
                log.warning("learning the members: %s", error)
            self._direct |= any(one in self._members for one in (address, *self._given))
        if before != (self._members, self._direct):
            self._arrange()
        is_news = before != (self._members, self._direct) or succession > self.succession
        self.succession = max(self.succession, succession)
        if self._file and self._members and (is_news or self._is_unsaved(group)):
            self.group = group
            self._save(self._file)

    def rules_out(self, reply: Json) -> bool:
        """Whether a reply is of a site that a reserve has succeeded. Its stamp, which follows a clock, cannot say."""
        return "epoch" in reply and succession_of(reply) < self.succession

    def _is_unsaved(self, group: str) -> bool:
        return group != self.group or (not self._saved and now() >= self._save_at)

    def _arrange(self) -> None:
        usual, others = (self._members, self._given) if self._direct else (self._given, self._members)
        mixed = _round_of(usual)
        first = mixed.index(self.home) if self.home in mixed else 0
        self.usual = mixed[first:] + mixed[:first]
        self._spares = [one for one in random.sample(others, len(others)) if one not in usual]

    def _text(self, record: bytes) -> bytes:
        """The file is "CRC GROUP DIRECT ADDRESS,ADDRESS[ site=SUCCESSION]", in every language's client.

        The checksum covers what was given too, so that a client which is pointed elsewhere does not go back.
        """
        checksum = zlib.crc32(b"%b %b" % (self._given_group.encode(), record))
        for address in self._given:
            checksum ^= zlib.crc32(address.encode())
        return b"%08x %b" % (checksum, record)

    def _save(self, file: Path) -> None:
        site = f" site={self.succession}" if self.succession else ""
        record = f"{self.group} {str(self._direct).lower()} {','.join(self._members)}{site}\n"
        text = self._text(record.encode())
        try:
            if text != self._saved:
                replace_file(file, text)
            self._saved = text
        except OSError as error:
            log.warning("saving the members: %s", error)
            self._saved, self._save_at = b"", now() + SAVE_AGAIN

    def _load(self, file: Path) -> None:
        try:
            with file.open("rb") as source:
                text = source.read(MAX_FILE)
            if text != self._text(text[9:]):
                raise ValueError(f"{file} is damaged, or is for other endpoints")
            group, direct, members, site, *_ = *text[9:].decode().split(), ""
            self._members, self.succession = addresses_of(members), int(site.partition("site=")[2] or 0)
        except FileNotFoundError:
            return
        except (OSError, ValueError) as error:
            log.warning("loading the members: %s", error)
            return
        self.group, self._direct, self._saved = group, direct == "true", text
        self.checksum = zlib.crc32(members.encode())  # which lacks the schemes, and so brings the present list
        self._arrange()
        self.home = self.usual[0]


def replace_file(file: Path, content: bytes) -> None:
    """After a power cut, the file has its old content or the new. It follows a link, and spares a device."""
    if os.path.lexists(file):
        if not file.is_file():
            raise OSError(f"{file} is not a plain file, or a link to one")
        file = file.resolve()
    draft = file.with_name(f"{file.name}.new{os.getpid()}")  # Parent and child may save at once.
    try:
        with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as out:
            out.write(content)
            out.flush()
            os.fsync(out.fileno())
        draft.replace(file)
    finally:
        draft.unlink(missing_ok=True)
