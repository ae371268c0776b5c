"""Waiting for an answer, and its events, searched and grouped by the server."""

import time
from collections.abc import Iterator
from typing import Any

from contrail.search import warn_of_unknown_peers
from contrail.transport import ContrailError, Transport
from contrail.values import Event, Framing, Grouping, Size

STATUS_SECONDS = 0.2


def await_answer(transport: Transport, query_id: str) -> Size:
    while True:
        status = transport.call("GET", f"/v1/queries/{query_id}")
        if status["error"]:
            raise ContrailError.from_json(status["error"])
        if answer := status["answer"]:
            return Size(int(answer["rows"]), int(answer["bytes"]), answer["on_demand"])
        time.sleep(STATUS_SECONDS)


def sifted_events(transport: Transport, path: str, params: dict[str, Any]) -> Iterator[Event]:
    while True:
        page = _whole(transport.call("GET", path, params=params))
        if "after" not in params:
            warn_of_unknown_peers(page)
        yield from map(Event.from_json, page["listed"])
        if int(page["skipped"]) + len(page["listed"]) >= int(page["matching"]):
            return
        last = page["listed"][-1]
        params = params | {"after": last["number"], "after_in": last.get("recording")}


def sifted_groups(
    transport: Transport,
    path: str,
    params: dict[str, Any],
    by: Grouping | None,
    field: str | None,
    framing: Framing | None,
) -> dict[str, int]:
    if by is None and field is None:
        raise ValueError("give `by` or `field`")
    params = params | {"group": by, "field": field}
    if isinstance(framing, tuple):
        params["requests"], params["replies"] = framing
    else:
        params["framing"] = framing
    page = _whole(transport.call("GET", path, params=params))
    warn_of_unknown_peers(page)
    return {group["name"]: int(group["events"]) for group in page["groups"]}


def _whole(page: dict[str, Any]) -> dict[str, Any]:
    if page["cut_short"]:
        raise ContrailError(
            "over_budget",
            "the server could look at only a part of the answer; narrow the query, or use the commands",
        )
    return page
