"""Which of a name's addresses a connection goes to."""

import itertools
import socket
from http.client import HTTPConnection

from ._background import now


class Hosts:
    """Stays with one address of each endpoint until the client leaves that. Next is the one that failed longest ago.

    A replica that is paused or cut off still accepts connections, so the resolver's order would never get past it.
    """

    def __init__(self) -> None:
        self._latest: dict[str, str] = {}
        self._failed: dict[str, dict[str, int]] = {}
        self._count = itertools.count(1)

    def leave(self, endpoint: str) -> None:
        if address := self._latest.get(endpoint):
            self._failed[endpoint][address] = next(self._count)

    def connect(self, endpoint: str, host: str, port: int, patience: float | None) -> tuple[socket.socket, float]:
        """Return a socket, and when it began to connect."""
        found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        before = self._failed.get(endpoint, {})
        failed = self._failed[endpoint] = {str(one[4][0]): before.get(str(one[4][0]), 0) for one in found}
        trouble = OSError(f"{host} has no address")
        for family, kind, protocol, _, address in sorted(found, key=lambda one: failed[str(one[4][0])]):
            self._latest[endpoint] = str(address[0])
            began = now()
            try:
                return _connected(socket.socket(family, kind, protocol), address, patience), began
            except OSError as error:
                failed[str(address[0])], trouble = next(self._count), error
        raise trouble


def _connected(link: socket.socket, address: tuple[object, ...], patience: float | None) -> socket.socket:
    try:
        link.settimeout(patience)
        link.connect(address)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    except BaseException:
        link.close()
        raise
    return link


class Connection(HTTPConnection):
    def __init__(self, endpoint: str, patience: float, hosts: Hosts) -> None:
        super().__init__(endpoint, timeout=patience)
        self._endpoint, self._hosts = endpoint, hosts

    def connect(self) -> None:
        self.sock, self._began = self._hosts.connect(self._endpoint, self.host, self.port, self.timeout)
