"""What a search of events can ask for, and its pages."""

import warnings
from collections.abc import Iterable, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any, TypedDict

from contrail.transport import ContrailError, Transport
from contrail.values import Event, Side

Moment = datetime | str | int


class Search(TypedDict, total=False):
    matches: str
    """A regular expression, in the syntax of Rust's `regex`. `^` and `$` are an event's ends."""
    ignore_case: bool
    whole_word: bool
    """Finds the text only as whole words. An index then skips most of a run."""
    peer: str
    """Such as `10.1.2.3`, `10.1.2.3:4567` or `10.1.0.0/16`."""


def search_parameters(contains: str | bytes, search: Search) -> dict[str, Any]:
    return {"contains": as_bytes(contains).hex(), **search}


def time_parameters(since: Moment | None, until: Moment | None) -> dict[str, Any]:
    return {"from": _first_of(since), "to": _last_of(until)}


def recording_parameters(names: str | None, labels: Mapping[str, str] | None) -> dict[str, Any]:
    joined = ",".join(f"{key}={value}" for key, value in (labels or {}).items())
    return {"names": names, "labels": joined or None}


def whole_unless(partial: bool, pages: Iterable[dict[str, Any]]) -> Iterator[dict[str, Any]]:
    """Raises after the last page if the search has left out events that may fit."""
    is_whole = True
    for page in pages:
        lacks_time = "unsaved_after" in page or "expired_before" in page
        is_whole &= not lacks_time and not int(page.get("unknown_peers", 0))
        yield page
    if not is_whole and not partial:
        problem = "a part of the wanted time is unsaved or has expired, or a peer is unknown."
        advice = "Leave it out with `since` or `until`, or accept that with `partial=True`."
        raise ContrailError("incomplete_search", f"{problem} {advice}")


def events_of_pages(pages: Iterable[dict[str, Any]]) -> Iterator[Event]:
    """In the order of each run, and each only once."""
    # An event that ends one split text and begins another can be on two pages.
    latest: dict[tuple[str | None, Side, int], int] = {}
    for page in pages:
        warn_of_unknown_peers(page)
        events = map(Event.from_json, page["events"] + page.get("earlier_parts", []))
        for event in sorted(events, key=lambda event: event.instruction):
            stream = event.recording, event.side, event.channel
            if event.number > latest.get(stream, -1):
                latest[stream] = event.number
                yield event


def pages_of(transport: Transport, path: str, params: dict[str, Any]) -> Iterator[dict[str, Any]]:
    while True:
        first = transport.call("GET", path, params=params)
        pages = [first, *first.get("following", [])]
        yield from pages
        if pages[-1].get("next") is None:
            return
        params = params | {"start": pages[-1]["next"]}


def as_bytes(text: str | bytes) -> bytes:
    return text.encode() if isinstance(text, str) else text


def _first_of(moment: Moment | None) -> str | int | None:
    return _nanoseconds(moment) if isinstance(moment, datetime) else moment


def _last_of(moment: Moment | None) -> str | int | None:
    """A datetime that cannot hold nanoseconds covers all of its microsecond."""
    if not isinstance(moment, datetime):
        return moment
    return _nanoseconds(moment) + (0 if getattr(moment, "unit", None) == "ns" else 999)


def _nanoseconds(moment: datetime) -> int:
    span = moment.replace(tzinfo=moment.tzinfo or UTC) - datetime(1970, 1, 1, tzinfo=UTC)
    # The times in a table are pandas's kind of datetime, which is finer.
    return span // timedelta(microseconds=1) * 1000 + int(getattr(moment, "nanosecond", 0))


def warn_of_gap(message: str) -> None:
    """`warnings.warn` shows a text only once, after which partial searches would look whole."""
    warnings.warn_explicit(message, UserWarning, "contrail", 0, module=__name__)


def warn_of_unknown_peers(page: dict[str, Any]) -> None:
    if count := int(page.get("unknown_peers", 0)):
        warn_of_gap(
            f"The result is incomplete, since the peers of {count} events are unknown: "
            "the start of a connection has expired, or a traffic file gave no addresses for it."
        )


def warn_if_unsaved(name: str, page: dict[str, Any]) -> dict[str, Any]:
    """Returns `page`, which is one of a search of the run `name`."""
    if "unsaved_after" in page:
        warn_of_gap(f"{name} is searched only as far as it has been saved.")
    return page
