"""Finding a recording's events, and asking about them."""

import uuid
import warnings
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import takewhile
from operator import attrgetter
from typing import Any, TypeVar, Unpack

from contrail.answer import Answer
from contrail.flow import Flow
from contrail.leaks import Leak, LeakOptions, leak_question, leaks_in
from contrail.occurrences import may_go_on_after, terms_of_text
from contrail.rerun import Content, Rerun, doubts_of, encoded
from contrail.search import (
    Moment,
    Search,
    as_bytes,
    events_of_pages,
    pages_of,
    recording_parameters,
    search_parameters,
    time_parameters,
    warn_if_unsaved,
    warn_of_gap,
    whole_unless,
)
from contrail.transport import ContrailError, Transport
from contrail.values import Event, Explanation, Grain, KeptFrom, Policy, Query, Side, Term

SEARCHED_BYTES_MAX = 1024
"""The longest text that the API searches for."""
LATER_RUN = "a later run of this name has begun, and has saved nothing yet"

Found = TypeVar("Found")


class Recording:
    def __init__(
        self,
        transport: Transport,
        id: str,
        name: str,
        kept_from: KeptFrom | None = None,
        later_runs: Sequence[range] = (),
    ):
        self._later_runs = later_runs
        self._transport = transport
        self._path = f"/v1/recordings/{id}"
        self.id = id
        self.name = name
        self.kept_from = kept_from

    def __repr__(self) -> str:
        return f"<Recording {self.name!r} {self.id[:12]}>"

    def search(
        self,
        contains: str | bytes = b"",
        *,
        side: Side | None = None,
        channel: int | None = None,
        since: Moment | None = None,
        until: Moment | None = None,
        partial: bool = False,
        **search: Unpack[Search],
    ) -> Iterator[Event]:
        """The events that fit, in the order of the run. Of a long event, `data` is the part
        around the match. The events that share a split text come together, where that text ends.

        A time with no zone is in UTC, and an integer is nanoseconds since 1970. A string is read
        as the commands read it, so `until="07:29"` includes all of that minute.

        If the run lacks some of that time, it raises after the last event, unless `partial` is true.
        """
        params = {
            **search_parameters(contains, search),
            **time_parameters(since, until),
            "side": side,
            "first_channel": channel,
            "last_channel": channel,
        }
        if self.kept_from:
            warn_of_gap(f"{self.name}: {self.kept_from}")
        pages = pages_of(self._transport, f"{self._path}/events", params)
        pages = whole_unless(partial, pages)
        events = events_of_pages(warn_if_unsaved(self.name, page) for page in pages)
        return events if partial else self._unless_a_later_run(events, since, until)

    def event(self, side: Side, number: int) -> Event:
        """The event, with all of its bytes."""
        path = f"{self._path}/events/{side}/{number}"
        event = Event.from_json(self._transport.call("GET", path))
        data = bytearray(event.data)
        while len(data) < event.length:
            part = Event.from_json(self._transport.call("GET", path, params={"offset": len(data)}))
            data[part.offset :] = part.data
        return replace(event, data=bytes(data))

    def query(self, query: Query, *, matching: str | None = None) -> Answer:
        """Returns once the query is saved. A small linked answer comes with that reply, and
        any other is read when it is first needed.
        As in a query file, the policy is `data` unless the query names another.
        `matching` is a regular expression. Only its matches are then sources, or their first groups."""
        pattern = {} if matching is None else {"matching": {"expression": matching}}
        return Answer(self._transport, self._submit({"query": query, **pattern}))

    def leaks(
        self,
        secret: str,
        *,
        policy: Policy = "table",
        sources: Term | None = None,
        sinks: Term | None = None,
        **options: Unpack[LeakOptions],
    ) -> Iterator[Leak]:
        """Whose secrets reached somebody else? The first group of each match of `secret` in an
        input is a secret, and `field` names the customers. Without that, every flow counts."""
        query = {"sources": [sources or {}], "sinks": [sinks or {}], "policy": policy}
        ignore_case = options.get("ignore_case", False)
        matching = {"expression": secret, "ignore_case": ignore_case, "may_widen": True}
        status = self._submit({"query": query, "matching": matching})
        leaks = leaks_in(self._transport, status["id"], leak_question(secret, options))
        return self._unless_a_later_run(leaks)

    def influence(
        self,
        event: Event,
        text: str | bytes | None = None,
        *,
        policy: Policy = "table",
        grain: Grain = "byte",
    ) -> Answer:
        """Which inputs influenced this output, or what did this input touch? With `text`, it asks
        only about the bytes of that text, wherever it occurs in the event. An occurrence that
        lies partly in other events of the channel is followed whole."""
        return self.query(self._about(event, text) | {"policy": policy, "grain": grain})

    def follow(
        self,
        event: Event,
        text: str | bytes | None = None,
        *,
        policy: Policy = "table",
        names: str | None = None,
        labels: Mapping[str, str] | None = None,
        since: Moment | None = None,
        until: Moment | None = None,
        outside: str | Iterable[str] = (),
    ) -> Flow:
        """As `influence`, but on through the other recordings of a cluster: all that you may read,
        or those that fit a pattern of `names` and have the `labels`. The times choose its ends.
        `outside` declares peers that are no recorded services, such as `["203.0.113.0/24"]`. The
        flow is complete where it reaches those, or the cluster's `outside_networks`."""
        options = recording_parameters(names, labels) | time_parameters(since, until)
        across: dict[str, Any] = {
            name: str(value) for name, value in options.items() if value is not None
        }
        across["outside"] = [outside] if isinstance(outside, str) else list(outside)
        across["direction"] = "sinks" if event.side == "input" else "sources"
        query = self._about(event, text) | {"policy": policy}
        return Flow(self._transport, self._submit({"query": query, "across": across}))

    def explain(
        self, input_position: int, output_position: int, policy: Policy = "table"
    ) -> Explanation:
        """The steps of one path from an input byte to an output byte; none if nothing flows."""
        if any(isinstance(one, Event) for one in (input_position, output_position)):
            raise TypeError("give the positions of two bytes, such as `event.position`")
        params = {
            "input_position": int(input_position),
            "output_position": int(output_position),
            "policy": policy,
        }
        # The server is silent while it replays, which may take minutes.
        found = self._transport.call("GET", f"{self._path}/explanation", params=params, timeout=900)
        return Explanation(found, policy)

    def rerun(
        self,
        program: Content | None = None,
        files: Mapping[str, Content] | None = None,
        replace: Iterable[tuple[str | bytes, str | bytes]] = (),
        input: int | None = None,
        instructions: int | None = None,
    ) -> Rerun:
        """Runs the same inputs against a new `program`, with other `files` under the guest's paths,
        or with texts replaced in all inputs or in one. It warns if a change had no effect, or if the
        budget of `instructions` ran out. Only `contrail rerun --out` records the new run."""
        if isinstance(program, str) or any(isinstance(it, str) for it in (files or {}).values()):
            raise TypeError("give a file as bytes, or as a pathlib.Path")
        pairs = list(replace)
        request = {
            "program": None if program is None else encoded(program),
            "files": [{"path": path, "content": encoded(it)} for path, it in (files or {}).items()],
            "replace": [
                {"old": encoded(old), "new": encoded(new), "input": input} for old, new in pairs
            ],
            "instructions": instructions,
        }
        found = self._transport.call("POST", f"{self._path}/rerun", json=request, timeout=900)
        for doubt in doubts_of(found, [old for old, _ in pairs]):
            warnings.warn(doubt, stacklevel=2)
        return Rerun.from_json(found)

    def _submit(self, request: dict[str, Any]) -> dict[str, Any]:
        status: dict[str, Any] = self._transport.call(
            "POST",
            "/v1/queries",
            json={"recording": self.id, **request},
            headers={"Idempotency-Key": uuid.uuid4().hex},
        )
        return status

    def _about(self, event: Event, text: str | bytes | None) -> Query:
        if not isinstance(event, Event):
            raise TypeError(f"{event!r} is no Event; `search` and `event` give those")
        if event.recording not in (None, self.id) and not self._has(event):
            raise ValueError(f"the event is one of {event.recording_name}, and not of {self.name}")
        terms: list[Term] = [{"events": (event.number, event.number)}]
        if text:
            terms = terms_of_text(as_bytes(text), self._around(event, as_bytes(text)), event.number)
            if not terms:
                raise ValueError(f"{event.side} {event.number} does not contain {text!r}")
        return {"sources": terms} if event.side == "input" else {"sinks": terms}

    def _has(self, event: Event) -> bool:
        """Whether an event of another ID is this run's too, as one of an earlier length is."""
        if event.recording_name != self.name:
            return False
        own = self.event(event.side, event.number)
        place = attrgetter("instruction", "time", "channel", "position", "length")
        return place(own) == place(event) and own.data.startswith(event.data, event.offset)

    def _events(self, params: dict[str, Any]) -> Iterator[Event]:
        return events_of_pages(pages_of(self._transport, f"{self._path}/events", params))

    def _unless_a_later_run(
        self, found: Iterator[Found], since: Moment | None = None, until: Moment | None = None
    ) -> Iterator[Found]:
        """Raises in the end if the name also stands for a run of that time that has saved nothing."""
        yield from found
        if not self._later_runs:
            return
        params = time_parameters(since, until)
        window = self._transport.call("GET", f"{self._path}/window", params=params)
        first, last = window.get("from"), window.get("to")
        for run in self._later_runs:
            if int(first or 0) < run.stop and (last is None or int(last) >= run.start):
                advice = "Look the name up again later, or give this run's ID."
                raise ContrailError("incomplete_search", f"{LATER_RUN}. {advice}")

    def _around(self, event: Event, text: bytes) -> list[Event]:
        """Consecutive whole events of a channel that hold all occurrences which touch `event`."""
        channel = {
            "side": event.side,
            "first_channel": event.channel,
            "last_channel": event.channel,
        }
        events = [self._whole(event)]
        missing = len(text) - 1 if may_go_on_after(text, events[0].data) else 0
        later = self._events(channel | {"start": event.instruction + 1})
        while missing > 0 and (following := next(later, None)):
            events.append(self._whole(following))
            missing -= following.length

        # A search looks back quickly, and lists the earlier parts of each text that it finds.
        if len(text) <= SEARCHED_BYTES_MAX:
            search = {"contains": text.hex(), "start": event.instruction, "to": events[-1].time}
            start = next(self._events(channel | search), event).instruction
        else:
            start = 0 if may_go_on_after(text[::-1], events[0].data[::-1]) else event.instruction
        if start >= event.instruction:
            return events
        listed = self._events(channel | {"start": start})
        earlier = deque(takewhile(lambda one: one.number < event.number, listed), len(text) - 1)
        return [*map(self._whole, earlier), *events]

    def _whole(self, event: Event) -> Event:
        return event if len(event.data) == event.length else self.event(event.side, event.number)
