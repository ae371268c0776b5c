"""A flow through several recorded services. docs/users/across-services.md defines its terms."""

from collections.abc import Iterator
from functools import cached_property
from typing import Any, NamedTuple, Unpack

from contrail.search import Search, search_parameters
from contrail.sifting import await_answer, sifted_events, sifted_groups
from contrail.transport import ContrailError, Transport
from contrail.values import Event, Framing, Grouping, KeptFrom, Policy


class Leg(NamedTuple):
    """The events of one recording that have one `fate`, such as `crossed` or `unpaired`."""

    recording_name: str
    fate: str
    into_name: str | None
    events: int
    bytes: int
    told: str
    """All this, as a sentence."""


class Flow:
    """Each way of reading it waits for its query. Its events are its ends: the outputs at which a
    flow from an input stops or leaves what is recorded, or such inputs for a flow to an output.
    If it is not `complete`, they raise `incomplete_flow`, unless `partial` is true."""

    def __init__(self, transport: Transport, status: dict[str, Any]):
        if not status.get("across"):
            raise ValueError(f"the query {status['id']} does not go across services")
        self._transport = transport
        self._side = "output" if status["across"]["direction"] == "sinks" else "input"
        self.id: str = status["id"]
        self.policy: Policy = status["query"]["policy"]
        self.not_followed: str = status["not_followed"]

    def __repr__(self) -> str:
        return f"<Flow of query {self.id} under policy {self.policy}. {self.not_followed}>"

    @property
    def complete(self) -> bool:
        """False if it may go on from some leg. That leg's `told` then says NOT FOLLOWED."""
        return bool(self._summary["complete"])

    @property
    def legs(self) -> list[Leg]:
        """Where it went and where it leaves, in the order of time, away from the question."""
        return [
            Leg(
                recording_name=leg["recording_name"],
                fate=leg["fate"],
                into_name=leg["into_name"],
                events=int(leg["events"]),
                bytes=int(leg["bytes"]),
                told=leg["told"],
            )
            for leg in self._summary["legs"]
        ]

    @property
    def kept_from(self) -> dict[str, KeptFrom]:
        """By name, the recordings that it reached whose runs' starts have expired."""
        starts = {one["name"]: KeptFrom.in_json(one) for one in self._summary["recordings"]}
        return {name: start for name, start in starts.items() if start}

    def events(
        self,
        contains: str | bytes = b"",
        *,
        crossings: bool = False,
        partial: bool = False,
        **search: Unpack[Search],
    ) -> Iterator[Event]:
        """Recording by recording. `crossings` adds those by which it went from one to the next."""
        path, params = self._sifting(contains, search, partial)
        return sifted_events(self._transport, path, params | {"crossings": crossings})

    def groups(
        self,
        by: Grouping | None = None,
        *,
        field: str | None = None,
        framing: Framing | None = None,
        contains: str | bytes = b"",
        partial: bool = False,
        **search: Unpack[Search],
    ) -> dict[str, int]:
        """As `Answer.groups`, for all the recordings together."""
        path, params = self._sifting(contains, search, partial)
        return sifted_groups(self._transport, path, params, by, field, framing)

    def cancel(self) -> None:
        self._transport.call("POST", f"/v1/queries/{self.id}/cancel")

    @cached_property
    def _summary(self) -> dict[str, Any]:
        await_answer(self._transport, self.id)
        summary: dict[str, Any] = self._transport.call("GET", f"/v1/queries/{self.id}/flow")
        return summary

    def _sifting(
        self, contains: str | bytes, search: Search, partial: bool
    ) -> tuple[str, dict[str, Any]]:
        if not self.complete and not partial:
            reasons = " ".join(leg["told"] for leg in self._summary["legs"] if leg.get("in_doubt"))
            raise ContrailError("incomplete_flow", f"{reasons} `partial=True` gives the rest.")
        params = {"side": self._side, "partial": partial, **search_parameters(contains, search)}
        return f"/v1/queries/{self.id}/events", params
