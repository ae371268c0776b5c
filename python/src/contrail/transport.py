"""Requests that move on to another node when one fails. Every request is safe to repeat."""

import ssl
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import httpx

CONNECT_SECONDS = 3.0
READ_SECONDS = 60.0
STREAM_SILENCE_SECONDS = 10.0
"""A healthy stream of results has a note twice a second."""


class ContrailError(Exception):
    """`code` is one of those in docs/users/api.md."""

    def __init__(self, code: str, message: str, retry_after_seconds: float | None = None):
        super().__init__(f"{message} ({code})")
        self.code = code
        self.retry_after_seconds = retry_after_seconds

    @classmethod
    def from_json(cls, error: dict[str, Any]) -> "ContrailError":
        return cls(error["code"], error["message"], error.get("retry_after_seconds"))


class Transport:
    def __init__(
        self, nodes: Sequence[str], token: str, ca_certificate: str | None, patience: float
    ):
        if not nodes:
            raise ValueError("no node's address was given")
        self._nodes = [node.rstrip("/") for node in nodes]
        self._patience = patience
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token}"},
            verify=ssl.create_default_context(cadata=ca_certificate),
            timeout=httpx.Timeout(READ_SECONDS, connect=CONNECT_SECONDS),
        )

    def close(self) -> None:
        self._http.close()

    def call(self, method: str, path: str, **options: Any) -> Any:
        """The reply's JSON. `options` are those of httpx; a parameter that is None is left out."""
        failing_since = time.monotonic()
        while True:
            try:
                with self.open(method, path, **options) as reply:
                    reply.read()
                    return reply.json()
            except ContrailError as error:
                self.recover(error, failing_since)

    @contextmanager
    def open(
        self, method: str, path: str, params: dict[str, Any] | None = None, **options: Any
    ) -> Iterator[httpx.Response]:
        """One try at the current node. A broken connection is the error `unavailable`."""
        node = self._nodes[0]
        given = {name: value for name, value in (params or {}).items() if value is not None}
        try:
            with self._http.stream(method, node + path, params=given, **options) as reply:
                if not reply.is_success:
                    raise _error_of(reply)
                yield reply
        except httpx.TransportError as error:
            raise ContrailError("unavailable", f"{node}: {error!r}") from error

    def recover(self, error: ContrailError, failing_since: float) -> None:
        """Returns when it is time to try again, at the next node, or else raises `error`."""
        pause = error.retry_after_seconds or 0.2
        is_too_late = time.monotonic() + pause > failing_since + self._patience
        if error.code not in ("busy", "unavailable") or is_too_late:
            raise error
        self._nodes = self._nodes[1:] + self._nodes[:1]
        time.sleep(pause)


def _error_of(reply: httpx.Response) -> ContrailError:
    reply.read()
    try:
        return ContrailError.from_json(reply.json())
    except (ValueError, KeyError, TypeError):
        # A proxy's own page.
        return ContrailError("unavailable", f"{reply.url} answered {reply.status_code}")
