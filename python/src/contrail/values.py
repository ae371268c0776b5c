"""Queries, events, rows and steps. docs/spec/machine.md says what they mean."""

import json
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, Self, TypedDict

Side = Literal["input", "output"]
Policy = Literal["copy", "data", "table", "index"]
Grain = Literal["byte", "event"]
Grouping = Literal["word", "channel", "minute", "peer", "port"]
Framing = Literal["http", "lines"] | tuple[str, str]
"""A protocol, or regular expressions for the first line of a request and of a reply."""
Range = tuple[int, int]
"""The first and the last, both included."""


class Term(TypedDict, total=False):
    events: Range
    channels: Range
    time: Range
    bytes: Range


# `at` is not required, and the ranges are of registers' numbers and of addresses.
class State(TypedDict, total=False):
    at: int
    registers: list[Range]
    memory: list[Range]


class Query(TypedDict, total=False):
    sources: list[Term]
    sinks: list[Term]
    state: State
    branches: Range
    policy: Policy
    grain: Grain
    ends: bool


class Ends(NamedTuple):
    """The sources and the sinks that take part in an answer, as ascending runs."""

    sources: list[Range]
    sinks: list[Range]


class Row(NamedTuple):
    """A line of an answer. Its numbers are positions or event numbers, by the query's grain."""

    sink: int
    sources: list[Range]


class Size(NamedTuple):
    """Exact, unless the answer is `on_demand`: too large to store, and computed as it is read."""

    rows: int
    bytes: int
    on_demand: bool


@dataclass(frozen=True, slots=True)
class Event:
    """An input or an output. `data` is the part of it that begins at `offset`."""

    side: Side
    number: int
    time: int
    """Nanoseconds since 1970."""
    channel: int
    instruction: int
    position: int
    length: int
    offset: int
    data: bytes
    peer: str | None = None
    """The address and port of its connection's other end, if the run says so."""
    local: str | None = None
    """Those of this end."""
    recording: str | None = None
    """The ID of its recording, where the events of several come together."""
    recording_name: str | None = None

    @classmethod
    def from_json(cls, excerpt: dict[str, Any]) -> Self:
        numbers = ("number", "time", "channel", "instruction", "position", "length", "offset")
        fields = {name: int(excerpt[name]) for name in numbers}
        info = excerpt.get("channel_info") or {}
        return cls(
            side=excerpt["side"],
            data=bytes.fromhex(excerpt["hex"]),
            peer=info.get("peer"),
            local=info.get("local"),
            recording=excerpt.get("recording"),
            recording_name=excerpt.get("recording_name"),
            **fields,
        )

    @property
    def text(self) -> str:
        """`data` as UTF-8, with "…" at each end where the event has more."""
        before = "…" if self.offset else ""
        after = "…" if self.offset + len(self.data) < self.length else ""
        return before + self.data.decode(errors="replace") + after

    def identities(self, grain: Grain) -> Range:
        """What an answer of this grain calls the event: its bytes' positions, or its number."""
        if grain == "event":
            return self.number, self.number
        return self.position, self.position + self.length - 1


@dataclass(frozen=True, slots=True)
class Step:
    """An instruction that carried a value, or a loop of them."""

    kind: str
    instruction: int
    time: int
    pc: int
    assembly: str
    function: str | None
    file: str | None
    line: int | None

    @classmethod
    def from_json(cls, step: dict[str, Any]) -> Self:
        place = (step["code"].get(name) for name in ("function", "file", "line"))
        when = int(step["instruction"]), int(step["time"])
        return cls(step["kind"], *when, step["pc"], step["assembly"], *place)


@dataclass(frozen=True)
class KeptFrom:
    """Where a recording begins whose run's start has expired. Nothing earlier is in any answer."""

    instruction: int
    input: int
    input_position: int
    output: int
    output_position: int

    @staticmethod
    def in_json(found: dict[str, Any]) -> "KeptFrom | None":
        fields = found.get("kept_from")
        return (
            KeptFrom(*(int(fields[name]) for name in KeptFrom.__annotations__)) if fields else None
        )

    def to_json(self) -> str:
        return json.dumps({name: str(number) for name, number in vars(self).items()})

    def __str__(self) -> str:
        return (
            f"The run's start has expired: only what follows instruction {self.instruction} is "
            f"covered, from input {self.input} and output {self.output} on."
            " A connection that was opened earlier has no known peer."
            " Earlier IDs of the run cover its start, unless retention has deleted it."
        )


class Explanation(list[Step]):
    """The steps of one path, or none if nothing flows under `policy`."""

    def __init__(self, found: dict[str, Any], policy: Policy):
        super().__init__(map(Step.from_json, found["steps"]))
        self.policy = policy
        self.not_followed: str = found.get("not_followed", "")
        self.kept_from = KeptFrom.in_json(found)
        #: Under `index`, the loads and stores at which `table` would lose this path.
        self.cuts: list[dict[str, Any]] = found.get("cuts", [])

    def __repr__(self) -> str:
        return f"<Explanation under policy {self.policy}. {self.not_followed} {super().__repr__()}>"
