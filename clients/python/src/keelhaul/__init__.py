"""A client for Keelhaul, the replicated coordination service.

    with keelhaul.Client(["10.0.0.1:2379", "10.0.0.2:2389"], producer="rtu-7") as kh:
        kh.add("region/energy", 250, sequence=8812)

Begin at `Client`. The guide is docs/CONTROLLERS.md in Keelhaul's repository.
"""

from ._client import Client
from ._epochs import EpochChange
from ._errors import Error, Refused, Unavailable, UnknownOutcome
from ._follow import Follower, LastKnown
from ._leader import Leader
from ._lease import Lease, Lock
from ._values import Change, Entry, Result, Stamp

__all__ = [
    "Change",
    "Client",
    "Entry",
    "EpochChange",
    "Error",
    "Follower",
    "LastKnown",
    "Leader",
    "Lease",
    "Lock",
    "Refused",
    "Result",
    "Stamp",
    "Unavailable",
    "UnknownOutcome",
]
