"""Finding a recording's events, and asking about them."""

import uuid
from collections.abc import Iterator
from dataclasses import replace
from datetime import UTC, datetime, timedelta

from contrail.answer import Answer
from contrail.transport import Transport
from contrail.values import Event, Grain, Policy, Query, Side, Step, Term


class Recording:
    def __init__(self, transport: Transport, id: str, name: str):
        self._transport = transport
        self._path = f"/v1/recordings/{id}"
        self.id = id
        self.name = name

    def __repr__(self) -> str:
        return f"<Recording {self.name!r} {self.id[:12]}>"

    def search(
        self,
        contains: str | bytes = b"",
        *,
        side: Side | None = None,
        channel: int | None = None,
        since: datetime | int | None = None,
        until: datetime | int | None = None,
    ) -> Iterator[Event]:
        """The events that fit, in the order of the run. A time with no zone is in UTC, and an
        integer is nanoseconds since 1970. Of a long event, `data` is the part around the match."""
        params = {
            "contains": _bytes(contains).hex(),
            "side": side,
            "first_channel": channel,
            "last_channel": channel,
            "from": _nanoseconds(since),
            "to": _nanoseconds(until),
        }
        while True:
            page = self._transport.call("GET", f"{self._path}/events", params=params)
            yield from map(Event.from_json, page["events"])
            if page.get("next") is None:
                return
            params["start"] = page["next"]

    def event(self, side: Side, number: int) -> Event:
        """The event, with all of its bytes."""
        path = f"{self._path}/events/{side}/{number}"
        event = Event.from_json(self._transport.call("GET", path))
        data = bytearray(event.data)
        while len(data) < event.length:
            part = Event.from_json(self._transport.call("GET", path, params={"offset": len(data)}))
            data[part.offset :] = part.data
        return replace(event, data=bytes(data))

    def query(self, query: Query) -> Answer:
        """Returns once the query is saved. Its answer is read when it is first needed."""
        status = self._transport.call(
            "POST",
            "/v1/queries",
            json={"recording": self.id, "query": query},
            headers={"Idempotency-Key": uuid.uuid4().hex},
        )
        return Answer(self._transport, status)

    def influence(
        self,
        event: Event,
        text: str | bytes | None = None,
        *,
        policy: Policy = "data",
        grain: Grain = "byte",
    ) -> Answer:
        """Which inputs influenced this output, or what did this input touch? With `text`, it asks
        only about the bytes where that first occurs in the event's `data`."""
        term: Term = {"events": (event.number, event.number)}
        if text:
            if _bytes(text) not in event.data:
                raise ValueError(f"{event.side} {event.number} does not contain {text!r}")
            first = event.offset + event.data.index(_bytes(text))
            term["bytes"] = (first, first + len(_bytes(text)) - 1)
        if event.side == "input":
            return self.query({"sources": [term], "policy": policy, "grain": grain})
        return self.query({"sinks": [term], "policy": policy, "grain": grain})

    def explain(
        self, input_position: int, output_position: int, policy: Policy = "data"
    ) -> list[Step]:
        """The steps of one path from an input byte to an output byte; none if nothing flows."""
        params = {
            "input_position": int(input_position),
            "output_position": int(output_position),
            "policy": policy,
        }
        # The server is silent while it replays, which may take minutes.
        found = self._transport.call("GET", f"{self._path}/explanation", params=params, timeout=900)
        return [Step.from_json(step) for step in found["steps"]]


def _bytes(text: str | bytes) -> bytes:
    return text.encode() if isinstance(text, str) else text


def _nanoseconds(moment: datetime | int | None) -> int | None:
    if not isinstance(moment, datetime):
        return moment
    span = moment.replace(tzinfo=moment.tzinfo or UTC) - datetime(1970, 1, 1, tzinfo=UTC)
    # The times in a table are pandas's kind of datetime, which is finer.
    return span // timedelta(microseconds=1) * 1000 + int(getattr(moment, "nanosecond", 0))
