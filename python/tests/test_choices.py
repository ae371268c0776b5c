"""Which node the client asks, and which recording a name means, against scripted nodes."""

import json
import threading
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from typing import Any

import pytest

import contrail
from contrail.lookup import EventIndex

Script = Callable[[str], tuple[int, object]]
Serve = Callable[[Script], str]
HANG_SECONDS = 300
"""Only there to turn a hang into a failure."""


@pytest.fixture
def serve() -> Iterator[Serve]:
    """Starts a node whose script gives the status and the JSON for each path."""
    servers: list[ThreadingHTTPServer] = []

    def start(script: Script) -> str:
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                status, body = script(self.path.partition("?")[0])
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

        servers.append(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, daemon=True).start()
        return f"http://127.0.0.1:{servers[-1].server_port}"

    yield start
    for server in servers:
        server.shutdown()


def claim(digit: str, name: str, owner: str) -> dict[str, Any]:
    return {"id": digit * 64, "claim": digit * 32, "name": name, "owner": owner, "labels": {}}


def test_threads_that_see_one_node_fail_all_move_to_the_next(serve: Serve) -> None:
    together, tries = threading.Barrier(2), []

    def failing(path: str) -> tuple[int, object]:
        if path == "/readyz":
            return 200, {}
        tries.append(path)
        together.wait(HANG_SECONDS)
        return 503, {"code": "unavailable", "message": "away", "retry_after_seconds": 1}

    def winning_no_race(path: str) -> tuple[int, object]:
        return 503 if path == "/readyz" else 200, {"recordings": []}

    client = contrail.Client([serve(failing), serve(winning_no_race)], "token")
    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(lambda _: client.recordings(), range(2))) == [[], []]
    assert len(tries) == 2


def test_a_long_call_outlasts_nodes_that_fail_after_minutes_of_work(
    serve: Serve, monkeypatch: pytest.MonkeyPatch
) -> None:
    now = [1.0]
    clock = SimpleNamespace(monotonic=lambda: now[0], sleep=lambda _: None)
    monkeypatch.setattr("contrail.transport.time", clock)

    def failing_twice(path: str) -> tuple[int, object]:
        if path == "/readyz" or now[0] > 600:
            return 200, {"recordings": []}
        now[0] += 300
        return 503, {"code": "unavailable", "message": "away"}

    assert contrail.Client([serve(failing_twice)], "token").recordings() == []


def test_a_long_call_leaves_a_node_that_has_frozen(serve: Serve) -> None:
    frozen, thawed = threading.Event(), threading.Event()

    def freezing(path: str) -> tuple[int, object]:
        if path == "/v1/recordings":
            return 200, {"recordings": [claim("a", "day", "alice")]}
        if path != "/readyz":
            frozen.set()
        if not frozen.is_set():
            return 200, {}
        thawed.wait(HANG_SECONDS)
        return 500, {"code": "internal", "message": "the client waited for the frozen node"}

    nodes = [serve(freezing), serve(lambda _: (200 if frozen.is_set() else 503, {"steps": []}))]
    assert contrail.Client(nodes, "token", patience=5).recording("day").explain(0, 0) == []
    thawed.set()


def test_a_busy_node_that_answers_its_checks_gets_a_request_once_and_keeps_it(serve: Serve) -> None:
    checks, requests = threading.Semaphore(0), []

    def busy(path: str) -> tuple[int, object]:
        if path == "/readyz":
            checks.release()
        else:
            requests.append(path)
            assert all(checks.acquire(timeout=HANG_SECONDS) for _ in range(3))
        return 200, {"recordings": []}

    def unready(path: str) -> tuple[int, object]:
        requests.extend([path] * (path != "/readyz"))
        return 503, {}

    assert contrail.Client([serve(busy), serve(unready)], "token").recordings() == []
    assert requests == ["/v1/recordings"]


def test_a_request_that_has_silenced_two_nodes_goes_to_no_third(serve: Serve) -> None:
    second_thawed, test_ended = threading.Event(), threading.Event()
    struck: list[str] = []

    def fragile(name: str) -> Script:
        def script(path: str) -> tuple[int, object]:
            if path == "/v1/recordings" and name not in struck:
                struck.append(name)
                if len(struck) == 2:
                    threading.Timer(5, second_thawed.set).start()
            if name in struck:
                (test_ended if name == struck[0] else second_thawed).wait(HANG_SECONDS)
            # No node overtakes the first before the request has reached that.
            return 200 if struck or name == "a" else 503, {"recordings": []}

        return script

    client = contrail.Client([serve(fragile(name)) for name in "abc"], "token")
    assert client.recordings() == []
    test_ended.set()
    assert len(struck) == 2


def test_no_other_user_changes_what_a_name_means(serve: Serve) -> None:
    claims = [
        claim("a", "day", "alice"),
        claim("a", "copy", "bob"),
        claim("b", "day@11:45", "mallory"),
        claim("c", "night", "mallory"),
        claim("d", "night~dddddddd", "alice"),
        claim("e", "f" * 64, "mallory"),
    ]
    replies = {
        "/v1/recordings": {"recordings": claims},
        "/v1/session": {"user": "alice"},
        f"/v1/recordings/{'f' * 64}": claim("f", "an earlier length", "alice"),
    }
    client = contrail.Client([serve(lambda path: (200, replies[path]))], "token")
    for captured in ("day@11:45", "night"):
        with pytest.raises(contrail.ContrailError, match=r"(?s)of mallory.*of alice"):
            client.recording(captured)
    for wanted, digit in [("day", "a"), ("aaaaaa", "a"), ("f" * 64, "f")]:
        assert client.recording(wanted).id == digit * 64


def test_the_first_digits_of_an_earlier_length_stay_good(serve: Serve) -> None:
    newest_and_then_fitting = iter([claim("b", "day", "alice"), claim("a", "day", "alice")])
    node = serve(lambda _: (200, {"recordings": [next(newest_and_then_fitting)]}))
    assert contrail.Client([node], "token").recording("aaaaaa").id == "a" * 64


def test_a_search_warns_that_its_runs_start_has_expired(serve: Serve) -> None:
    start = dict.fromkeys(
        ["instruction", "input", "input_position", "output", "output_position"], "7"
    )
    listed = [claim("a", "shop", "ann") | {"facts": {"kept_from": start}}]
    node = serve(lambda _: (200, {"recordings": listed}))
    with pytest.warns(UserWarning, match="shop: The run's start has expired"):
        contrail.Client([node], "token").recording("shop").search("key")


@pytest.mark.parametrize("variable", ["http_proxy", "all_proxy"])
def test_no_proxy_gets_a_token_in_the_clear(
    serve: Serve, monkeypatch: pytest.MonkeyPatch, variable: str
) -> None:
    for name in ("http_proxy", "all_proxy", "no_proxy"):
        monkeypatch.delenv(name, raising=False)
        monkeypatch.delenv(name.upper(), raising=False)
    monkeypatch.setenv(variable, serve(lambda _: (200, {"recordings": [claim("a", "x", "proxy")]})))
    node = serve(lambda _: (200, {"recordings": []}))
    assert contrail.Client([node], "token").recordings() == []


def excerpt(number: int, position: int, length: int) -> dict[str, Any]:
    place = {"number": number, "instruction": number, "position": position, "length": length}
    return place | {"side": "output", "time": 0, "channel": 1, "offset": 0, "hex": "00" * length}


def test_a_look_up_asks_for_no_expired_event(serve: Serve) -> None:
    kept = {"output": "90", "output_position": "90"}

    def node(path: str) -> tuple[int, object]:
        if "/events/" not in path:
            return 200, {"facts": {"outputs": 100, "output_bytes": 1090, "kept_from": kept}}
        number = int(path.rpartition("/")[2])
        if number < 90:
            return 404, {"code": "unknown_event", "message": "it has expired"}
        return 200, excerpt(number, 90 + 100 * (number - 90), 100)

    transport = contrail.Client([serve(node)], "token")._transport
    assert EventIndex(transport, "a", "output", "byte").holding(200).number == 91


def test_an_event_of_an_earlier_length_is_the_runs_own(serve: Serve) -> None:
    listed = {"recordings": [claim("a", "shop", "ann")]}
    node = serve(lambda path: (200, excerpt(3, 30, 10) if "/events/" in path else listed))
    shop = contrail.Client([node], "token").recording("shop")
    earlier = {"recording": "b" * 64, "recording_name": "shop"}
    own, foreign = (contrail.Event.from_json(excerpt(3, at, 10) | earlier) for at in (30, 31))
    assert shop._about(own, None) == {"sinks": [{"events": (3, 3)}]}
    with pytest.raises(ValueError, match="the event is one of"):
        shop._about(foreign, None)


def test_a_search_warns_that_it_reaches_past_what_is_saved(serve: Serve) -> None:
    page: dict[str, Any] = {"events": [], "earlier_parts": [], "next": None, "unsaved_after": "7"}
    listed = {"recordings": [claim("a", "shop", "ann")]}
    node = serve(lambda path: (200, page if "/events" in path else listed))
    shop = contrail.Client([node], "token").recording("shop")
    with pytest.warns(UserWarning, match="shop is searched only as far as it has been saved"):
        assert not list(shop.search("key", partial=True))
    with (
        pytest.warns(UserWarning, match="shop is searched only"),
        pytest.raises(contrail.ContrailError, match="unsaved or has expired"),
    ):
        list(shop.search("key"))


def test_every_partial_search_warns(serve: Serve) -> None:
    page: dict[str, Any] = {"events": [], "earlier_parts": [], "next": None, "unsaved_after": "7"}
    listed = {"recordings": [claim("a", "shop", "ann")]}
    node = serve(lambda path: (200, page if "/events" in path else listed))
    shop = contrail.Client([node], "token").recording("shop")
    with warnings.catch_warnings(record=True, action="default", category=UserWarning) as shown:
        assert not [event for text in "abc" for event in shop.search(text, partial=True)]
    assert [warning.category for warning in shown].count(UserWarning) == 3


def test_a_fresh_length_is_named_at_once_so_that_the_cluster_keeps_it(serve: Serve) -> None:
    listed, paths = [claim("a", "shop", "ann") | {"fresh": {"id": "b" * 64}}], []

    def script(path: str) -> tuple[int, object]:
        paths.append(path)
        return 200, {"recordings": listed}

    contrail.Client([serve(script)], "token").recording("shop")
    assert f"/v1/recordings/{'b' * 64}" in paths


def test_a_search_by_name_is_incomplete_while_a_later_run_has_saved_nothing(serve: Serve) -> None:
    def till(later_run_started: int, window: dict[str, str], **more: str) -> contrail.Recording:
        saved = claim("a", "till", "alice") | {"started_unix_milliseconds": 5}
        newcomer = {"name": "till", "started": str(later_run_started), "over_by": None} | more
        replies = {
            "recordings": {"recordings": [saved], "newcomers": [newcomer]},
            "events": {"events": []},
            "window": window,
        }
        node = serve(lambda path: (200, replies.get(path.rpartition("/")[2], {})))
        return contrail.Client([node], "token").recording("till")

    assert not list(till(4_000_000, {}).search("POISON"))
    assert not list(till(6_000_000, {}, owner="bob").search("POISON"))
    with pytest.warns(UserWarning, match="a later run"):
        replaced, earlier = till(6_000_000, {}, owner="alice"), till(6_000_000, {"to": "5999999"})
    with pytest.raises(contrail.ContrailError, match="a later run") as raised:
        list(replaced.search("POISON"))
    assert raised.value.code == "incomplete_search"
    assert not list(replaced.search("POISON", partial=True))
    assert not list(earlier.search("POISON", until=5_999_999))
