"""The three ways for a call to fail."""


class Error(Exception):
    """A call failed."""


class Refused(Error):
    """The answer is no, and nothing changed. `code` says why, as in "denied", "fenced" or "lease_ended".

    It is "certificate" if most endpoints and the client cannot agree on TLS certificates, and "other_group" if the
    endpoints are of different groups, or most are not of the one that the client was given or met first.
    """

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code

    def __str__(self) -> str:
        return ": ".join(self.args)


class Unavailable(Error):
    """No answer came in time. If the call was a write to keys, it never applies."""


class UnknownOutcome(Error):
    """A write may have applied, or may yet, at most once. It is safe to repeat only if it has a sequence."""
