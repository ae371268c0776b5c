"""Finding the events in which an answer's sinks and sources lie."""

from bisect import bisect_right
from collections.abc import Iterator
from itertools import count

from contrail.transport import Transport
from contrail.values import Event, Grain, Range, Side

NEARBY_EVENTS = 50
"""Half of what the API lists at once."""


class EventIndex:
    """The events of one side that have been fetched so far.

    The API finds an event by its number, and lists the events that follow an instruction. So a
    position is found by searching among numbers, or by listing if a known event is near it.
    """

    def __init__(self, transport: Transport, recording: str, side: Side, grain: Grain):
        self._transport = transport
        self._path = f"/v1/recordings/{recording}"
        self._side: Side = side
        self._grain: Grain = grain
        facts = transport.call("GET", self._path)["facts"]
        events, size = int(facts[f"{side}s"]), int(facts[f"{side}_bytes"])
        self._end = events, (size if grain == "byte" else events)
        kept = facts.get("kept_from", {})
        first, position = int(kept.get(side, 0)), int(kept.get(f"{side}_position", 0))
        self._start = first, (position if grain == "byte" else first)
        self._events: list[Event] = []
        self._starts: list[int] = []

    def split(self, run: Range) -> Iterator[tuple[Range, Event]]:
        """The parts of `run` that lie in different events, each with its event."""
        first, last = run
        while first <= last:
            event = self.holding(first)
            end = min(last, event.identities(self._grain)[1])
            yield (first, end), event
            first = end + 1

    def holding(self, identity: int) -> Event:
        if not self._start[1] <= identity < self._end[1]:
            raise LookupError(f"no {self._side} holds {identity}")
        for request in count():
            # The nearest known events bound the search: a number and an identity on either side.
            place = bisect_right(self._starts, identity)
            low, high = self._start, self._end
            if place < len(self._events):
                high = self._events[place].number, self._starts[place]
            if place > 0:
                before = self._events[place - 1]
                low = before.number + 1, before.identities(self._grain)[1] + 1
                if identity < low[1]:
                    break
            # Guessing by proportion is quick if events are alike, and halving is never slow.
            guess = low[0] + (identity - low[1]) * (high[0] - low[0]) // (high[1] - low[1])
            if request == 0 and place > 0 and guess - low[0] < NEARBY_EVENTS:
                self._fetch_successors(before)
            else:
                self._fetch((low[0] + high[0]) // 2 if request % 3 == 2 else guess)
        return before

    def _fetch(self, number: int) -> None:
        path = f"{self._path}/events/{self._side}/{number}"
        self._add(Event.from_json(self._transport.call("GET", path)))

    def _fetch_successors(self, event: Event) -> None:
        params = {"side": self._side, "start": event.instruction + 1}
        for excerpt in self._transport.call("GET", f"{self._path}/events", params=params)["events"]:
            self._add(Event.from_json(excerpt))

    def _add(self, event: Event) -> None:
        start = event.identities(self._grain)[0]
        place = bisect_right(self._starts, start)
        if place == 0 or self._starts[place - 1] != start:
            self._starts.insert(place, start)
            self._events.insert(place, event)
