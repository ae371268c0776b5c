"""Requests that move on to another node when one fails. Every request is safe to repeat.

No timeout could tell a frozen node from a long request. So whenever a node has kept a request
waiting for a moment, it must win a race of health checks against the others. The request itself is
repeated only if the node loses, so a cluster that is merely busy gets no request twice.
"""

import json
import queue
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import httpx

USER_AGENT = "contrail-python"
CONNECT_SECONDS = 3.0
READ_SECONDS = 60.0
STREAM_SILENCE_SECONDS = 10.0
"""A healthy stream of results has a note twice a second."""
WAIT_BEFORE_RACE_SECONDS = 0.1
"""The short waits for the pieces of a reply add up."""
LONE_NODE_CHECK_SECONDS = 2.0
"""A node that has no rival is only asked for a sign of life, this often."""
FIRST_HEAD_START_SECONDS = 0.2
"""It doubles each time a request moves, so that none is begun again for ever."""
HEAD_START_DOUBLINGS_MAX = 5
RACE_STAGGER_SECONDS = 0.05
RACE_ENTRANTS_MAX = 16
HEALTH_SILENCE_SECONDS = 10.0
LONG_ATTEMPT_SECONDS = 60
"""A node that kept a request for longer was working on it, so the time for retries begins anew."""
FRESH_STARTS_MAX = 10
"""A request that outlasts so many nodes may be what stops them."""
RETRY_PAUSE_SECONDS = 0.2
PIECES_READ_AHEAD = 16
PASSING_ERRORS = ("busy", "unavailable")


class ContrailError(Exception):
    """`code` is one of those in docs/users/api.md."""

    def __init__(self, code: str, message: str, retry_after_seconds: float | None = None):
        super().__init__(f"{message} ({code})")
        self.code = code
        self.retry_after_seconds = retry_after_seconds

    @classmethod
    def from_json(cls, error: dict[str, Any]) -> "ContrailError":
        return cls(error["code"], error["message"], error.get("retry_after_seconds"))


class _Overtaken(ContrailError):
    """Another node is readier, and has been chosen. That is no failure, and needs no pause."""


@dataclass
class _Verdict:
    """The end of a race."""

    winner: int | None
    silence: httpx.TransportError | None = None
    """Why the node in use gave no answer, if that is known."""


class _Itinerary(threading.local):
    """Where a thread's request has been, since one last ended."""

    moves = 0
    silenced: int | None = None
    """The last node that it left with no word of a reply."""


@dataclass
class Reply:
    iter_bytes: Callable[[], Iterator[bytes]]


class Transport:
    def __init__(
        self, nodes: Sequence[str], token: str, ca_certificate: str | None, patience: float
    ):
        if not nodes:
            raise ValueError("no node's address was given")
        token = token.strip()
        # httpx reports a header that it cannot send as a broken connection, which is retried.
        if not (token and token.isascii() and token.isprintable()):
            problem = (
                "the token contains invalid characters; check that it was copied correctly"
                if token
                else "there is no token"
            )
            remedy = "run `contrail login`, or give the whole link that `contrail ui` printed"
            raise ContrailError("unauthenticated", f"{problem}; {remedy}")
        self._nodes = [node.rstrip("/") for node in nodes]
        self._current = 0
        self._lock = threading.Lock()
        self._itinerary = _Itinerary()
        self._patience = patience
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token}", "User-Agent": USER_AGENT},
            verify=_trusting(ca_certificate),
            # A proxy would see the token of a plain request, and cannot reach `contrail ui`.
            trust_env=all(node.lower().startswith("https://") for node in self._nodes),
            # A health check must not wait for a connection behind the requests that it watches.
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=20),
        )

    def close(self) -> None:
        self._http.close()

    def call(self, method: str, path: str, **options: Any) -> Any:
        """The reply's JSON. `options` are those of `open`."""
        failing_since, fresh_starts = None, FRESH_STARTS_MAX
        while True:
            began = time.monotonic()
            try:
                with self.open(method, path, **options) as reply:
                    return json.loads(b"".join(reply.iter_bytes()) or "null")
            except ContrailError as error:
                if fresh_starts and time.monotonic() - began > LONG_ATTEMPT_SECONDS:
                    failing_since, fresh_starts = None, fresh_starts - 1
                failing_since = failing_since or time.monotonic()
                self.recover(error, failing_since)

    @contextmanager
    def open(
        self, method: str, path: str, params: dict[str, Any] | None = None, **options: Any
    ) -> Iterator[Reply]:
        """One try at the current node. `options` are those of httpx, but `timeout` is only for
        silence once connected. A parameter that is None is left out."""
        index, moves = self._current, self._itinerary.moves
        # The pieces of the body, and then None or an error. The verdicts of races come between.
        events: queue.SimpleQueue[bytes | None | Exception | _Verdict] = queue.SimpleQueue()
        room, is_wanted = threading.Semaphore(PIECES_READ_AHEAD), True

        def read() -> None:
            try:
                with self._request(self._nodes[index], method, path, params, **options) as reply:
                    for piece in reply.iter_bytes():
                        room.acquire()
                        if not is_wanted:
                            return
                        events.put(piece)
                events.put(None)
            except Exception as error:  # noqa: BLE001 (the caller raises it)
                events.put(error)

        def pieces() -> Iterator[bytes]:
            for piece in self._unless_overtaken(index, events):
                room.release()
                yield piece

        _in_background(read)
        try:
            yield Reply(pieces)
        except ContrailError as error:
            if error.code in PASSING_ERRORS and not isinstance(error, _Overtaken):
                self._pass_over(index, (index + 1) % len(self._nodes))
            raise
        finally:
            is_wanted = False
            room.release()
            if self._itinerary.moves == moves:
                self._itinerary.moves = 0

    def recover(self, error: ContrailError, failing_since: float) -> None:
        """Returns when it is time to try again, or else raises `error`."""
        if isinstance(error, _Overtaken) and self._itinerary.moves <= HEAD_START_DOUBLINGS_MAX:
            return
        pause = error.retry_after_seconds or RETRY_PAUSE_SECONDS
        is_too_late = time.monotonic() + pause > failing_since + self._patience
        if error.code not in PASSING_ERRORS or is_too_late:
            raise error
        time.sleep(pause)

    def _pass_over(self, index: int, successor: int) -> None:
        """A node is passed over once, however many threads see it fail."""
        with self._lock:
            if self._current == index:
                self._current = successor

    def _unless_overtaken(
        self, index: int, events: "queue.SimpleQueue[bytes | None | Exception | _Verdict]"
    ) -> Iterator[bytes]:
        itinerary, node = self._itinerary, self._nodes[index]
        head_start = FIRST_HEAD_START_SECONDS * 2 ** min(itinerary.moves, HEAD_START_DOUBLINGS_MAX)
        period = WAIT_BEFORE_RACE_SECONDS if len(self._nodes) > 1 else LONE_NODE_CHECK_SECONDS
        waited, is_racing, is_silent, silenced = 0.0, False, True, itinerary.silenced
        while True:
            if waited >= period and not is_racing:
                is_racing, suspect = True, silenced if is_silent else None
                _in_background(lambda s=suspect: events.put(self._race(index, head_start, s)))
            began = time.monotonic()
            try:
                event = events.get(timeout=None if is_racing else period - waited)
            except queue.Empty:
                continue
            finally:
                waited += time.monotonic() - began
            if isinstance(event, Exception):
                raise event
            if not isinstance(event, _Verdict):
                is_silent, itinerary.silenced = False, None
                if event is None:
                    return
                yield event
            elif event.winner not in (None, index):
                itinerary.moves += 1
                itinerary.silenced = index if is_silent else None
                self._pass_over(index, event.winner)
                raise _Overtaken("unavailable", f"{node}: another node answered first")
            elif event.silence:
                raise ContrailError("unavailable", f"{node}: {event.silence!r}") from event.silence
            else:
                waited, is_racing = 0.0, False

    def _race(self, first: int, head_start: float, silenced: int | None) -> _Verdict:
        """Asks one node after another whether it is ready. A request that has silenced a node
        before may be what stopped this one too, so it waits until that one is seen alive."""
        entrants = min(len(self._nodes), RACE_ENTRANTS_MAX)
        if silenced is not None and self._check(silenced, "/healthz", CONNECT_SECONDS) is not True:
            entrants = 1
        results: queue.SimpleQueue[tuple[int, bool | httpx.TransportError]] = queue.SimpleQueue()
        started, ended, verdict = 0, 0, _Verdict(None)
        while ended < entrants:
            if started < entrants:
                index = (first + started) % len(self._nodes)
                _in_background(lambda index=index: results.put((index, self._check(index))))
                started += 1
            stagger = head_start if started == 1 else RACE_STAGGER_SECONDS
            try:
                index, result = results.get(timeout=stagger if started < entrants else None)
            except queue.Empty:
                continue
            if result is True:
                return _Verdict(index)
            ended += 1
            if index == first and result is not False:
                verdict.silence = result
        return verdict

    def _check(
        self, index: int, path: str = "/readyz", seconds: float = HEALTH_SILENCE_SECONDS
    ) -> bool | httpx.TransportError:
        """A node whose etcd is full is no worse than any other, and says why it refuses."""
        try:
            status = self._http.get(self._nodes[index] + path, timeout=seconds).status_code
        except httpx.TransportError as error:
            return error
        except RuntimeError:
            # The client has been closed meanwhile.
            return False
        return status in (httpx.codes.OK, httpx.codes.INSUFFICIENT_STORAGE)

    @contextmanager
    def _request(
        self,
        node: str,
        method: str,
        path: str,
        params: dict[str, Any] | None = None,
        timeout: float = READ_SECONDS,
        **options: Any,
    ) -> Iterator[httpx.Response]:
        """A broken connection is the error `unavailable`."""
        given = {name: value for name, value in (params or {}).items() if value is not None}
        options["timeout"] = httpx.Timeout(timeout, connect=CONNECT_SECONDS)
        try:
            with self._http.stream(method, node + path, params=given, **options) as reply:
                if not reply.is_success:
                    raise _error_of(reply)
                yield reply
        except httpx.TransportError as error:
            raise ContrailError("unavailable", f"{node}: {error!r}") from error


def _in_background(work: Callable[..., object]) -> None:
    """A thread that waits for a frozen node must not keep the program from ending."""
    threading.Thread(target=work, daemon=True).start()


def _error_of(reply: httpx.Response) -> ContrailError:
    reply.read()
    try:
        return ContrailError.from_json(reply.json())
    except (ValueError, KeyError, TypeError):
        # A proxy's own page.
        return ContrailError("unavailable", f"{reply.url} answered {reply.status_code}")


def _trusting(ca_certificate: str | None) -> ssl.SSLContext:
    """The PEM text may be indented and spaced, as people paste it into a TOML file."""
    if ca_certificate is None:
        return ssl.create_default_context()
    # Only comments and marks around a certificate can be other than ASCII, and OpenSSL refuses them.
    lines = ca_certificate.encode("ascii", "ignore").decode().splitlines()
    pem = "".join(f"{line.strip()}\n" for line in lines if line.strip())
    try:
        # Empty text would stand for the system's authorities.
        return ssl.create_default_context(cadata=pem or "\n")
    except (ssl.SSLError, ValueError) as error:
        raise ValueError(
            "`ca_certificate` must hold the certificate's own text, whole, and not a path"
        ) from error
