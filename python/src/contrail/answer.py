"""Reading an answer, as rows or as a table. docs/users/tables.md defines the columns."""

import copy
import os
import time
from array import array
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Any, Unpack

import pyarrow as pa

from contrail.csv_file import write_csv
from contrail.lookup import EventIndex
from contrail.search import Search, search_parameters
from contrail.sets import Decoder, Group, damaged, frames
from contrail.sifting import await_answer, sifted_events, sifted_groups
from contrail.transport import STREAM_SILENCE_SECONDS, ContrailError, Transport
from contrail.values import (
    Ends,
    Event,
    Framing,
    Grain,
    Grouping,
    KeptFrom,
    Policy,
    Row,
    Side,
    Size,
)

if TYPE_CHECKING:
    import duckdb
    import pandas

BATCH_RECORDS = 1 << 16
LATEST_TIME = 2**63 - 1
EVENT_COLUMNS: dict[str, pa.DataType] = {
    "event": pa.uint64(),
    "offset": pa.uint64(),
    "time": pa.timestamp("ns", "UTC"),
    "channel": pa.uint64(),
    "text": pa.string(),
}
LAST_EVENT_COLUMNS: dict[str, pa.DataType] = {"time_ns": pa.uint64(), "bytes_cut": pa.uint64()}
TEXT_BYTES_MAX = 1024
SYMBOL_FOR_NUL = "\u2400"
"""Many programs end a text at a NUL, and `sqlite3` does so silently."""

Record = tuple[int | str, ...]


class Answer:
    """Each way of reading it waits for the query, and either gives all of it or raises.

    `not_followed` says what influence its `policy` cannot show. If the run's start had expired,
    `kept_from` says where the answer's span begins, and is otherwise None.
    """

    def __init__(self, transport: Transport, status: dict[str, Any]):
        self._transport = transport
        self._recording: str = status["recording"]
        self._grain: Grain = status["query"].get("grain", "byte")
        self._sinks_are_outputs = not {"state", "branches"} & status["query"].keys()
        self._has_only_ends: bool = status["query"].get("ends", False)
        self._after: int | None = None
        self._through: int | None = None
        self._text: str | None = status.get("text")
        self.id: str = status["id"]
        self.policy: Policy = status["query"]["policy"]
        self.not_followed: str = status.get("not_followed", "")
        self.kept_from: KeptFrom | None = KeptFrom.in_json(status)

    def __repr__(self) -> str:
        notes = self.not_followed + (f" {self.kept_from}" if self.kept_from else "")
        return f"<Answer to query {self.id} under policy {self.policy}. {notes}>"

    def state(self) -> str:
        """`running`, `done`, `failed` or `cancelled`."""
        return str(self._transport.call("GET", f"/v1/queries/{self.id}")["state"])

    def size(self) -> Size:
        """Of the whole answer's canonical text. It waits for the query, but reads no row."""
        return await_answer(self._transport, self.id)

    def between(self, after: int | None, through: int | None) -> "Answer":
        """The rows whose sink is above `after` and at most `through`. None leaves an end open."""
        part = copy.copy(self)
        part._after = max((end for end in (after, self._after) if end is not None), default=None)
        ends = (end for end in (through, self._through) if end is not None)
        part._through = min(ends, default=None)
        return part

    def split(self, count: int) -> list["Answer"]:
        """At most `count` ranges that hold each row once, in order. Threads may read one each."""
        path = f"/v1/queries/{self.id}/ranges"
        ranges = self._transport.call("GET", path, params={"count": count})["ranges"]
        return [
            self.between(None if one["after"] is None else int(one["after"]), int(one["through"]))
            for one in ranges
        ]

    def cancel(self) -> None:
        self._transport.call("POST", f"/v1/queries/{self.id}/cancel")

    def events(
        self, side: Side, contains: str | bytes = b"", **search: Unpack[Search]
    ) -> Iterator[Event]:
        """The inputs or the outputs that take part in the whole answer and fit, in order."""
        return sifted_events(self._transport, *self._sifting(side, contains, search))

    def groups(
        self,
        side: Side,
        by: Grouping | None = None,
        *,
        field: str | None = None,
        framing: Framing | None = None,
        contains: str | bytes = b"",
        **search: Unpack[Search],
    ) -> dict[str, int]:
        """How many of those events each group has, the largest first. In place of `by`, `field`
        is a regular expression whose first group names an event's group. On a shared connection
        an event gets every value that it could have, as in `ann or bob`, unless `framing` says
        where requests and replies begin."""
        path, params = self._sifting(side, contains, search)
        return sifted_groups(self._transport, path, params, by, field, framing)

    def ends(self) -> Ends:
        """The answer to a query with `"ends": True`. `events` and `groups` list and count them."""
        if not self._has_only_ends:
            raise ValueError('this query asks for rows; ask again with `"ends": True`')
        rows = dict(self.rows())
        return Ends(rows.get(0, []), rows.get(1, []))

    def rows(self) -> Iterator[Row]:
        """The rows as they become final, with no gap or repeat if a node fails meanwhile."""
        for sinks, firsts, lasts, copied in self._groups():
            if copied:
                for source, sink in enumerate(sinks, firsts[0]):
                    yield Row(sink, [(source, source)])
            else:
                sources = list(zip(firsts, lasts))
                for sink in sinks:
                    yield Row(sink, sources.copy())

    # Turn `events` on, here and below, when people will read the table: it spares them joining
    # positions to events. Off by default; no entry records why, but the client must search for each
    # event with further requests (`journal/tables-and-alerts.md`). Neither the gain nor that cost
    # was measured.
    def to_batches(self, *, events: bool = False) -> pa.RecordBatchReader:
        """The table a part at a time, for an answer that is too large to hold."""
        if events and self._has_only_ends:
            raise ValueError("`events=True` describes rows, and this query asks only for its ends")
        columns = dict.fromkeys(["sink", "source_first", "source_last"], pa.uint64())
        ends = ["sink", "source"] if self._sinks_are_outputs else ["source"]
        described = [
            (f"{end}_{name}", kind)
            for group in (EVENT_COLUMNS, LAST_EVENT_COLUMNS)
            for end in ends
            for name, kind in group.items()
        ]
        named = [*columns.items(), *(described if events else [])]
        schema = pa.schema(
            [pa.field(name, kind, nullable=False) for name, kind in named],
            {f"contrail.{key}": note for key, note in self._notes().items()},
        )
        if events:
            batches = _batches(self._records_with_events(), schema)
        else:
            batches = _batches_of_runs(self._groups(), schema)
        return pa.RecordBatchReader.from_batches(schema, batches)

    def to_arrow(self, *, events: bool = False) -> pa.Table:
        """A record for each run of each row. `events` adds each event's time, channel and text."""
        return self.to_batches(events=events).read_all()

    def to_pandas(self, *, events: bool = False) -> "pandas.DataFrame":
        frame = self.to_arrow(events=events).to_pandas()
        frame.attrs.update(self._notes().items())
        return frame

    def to_csv(self, path: str | os.PathLike[str], *, events: bool = False) -> None:
        """Writes the table as the command does. Each text is a JSON string."""
        write_csv(self.to_batches(events=events), Path(path))

    def _notes(self) -> dict[str, str]:
        notes = {"policy": self.policy, "not_followed": self.not_followed}
        return notes | ({"kept_from": self.kept_from.to_json()} if self.kept_from else {})

    def to_duckdb(
        self, connection: "duckdb.DuckDBPyConnection | None" = None, *, events: bool = False
    ) -> "duckdb.DuckDBPyRelation":
        import duckdb

        return (connection or duckdb.default_connection()).from_arrow(self.to_arrow(events=events))

    def _sifting(
        self, side: Side, contains: str | bytes, search: Search
    ) -> tuple[str, dict[str, Any]]:
        if (self._after, self._through) != (None, None):
            raise ValueError("only a whole answer can be filtered or grouped")
        # The server sifts whatever a running query has found so far.
        self.size()
        return f"/v1/queries/{self.id}/events", {
            "side": side,
            **search_parameters(contains, search),
        }

    def _groups(self) -> Iterator[Group]:
        is_whole = self._after is None and self._through is None
        if is_whole and self._text is not None:
            yield from map(_group_of, self._text.splitlines())
            return
        decoder, failing_since = Decoder(), None
        while True:
            try:
                for frame in self._frames(decoder.last_sink if decoder.rows else self._after):
                    if isinstance(frame, bytes):
                        yield from decoder.groups(frame)
                    elif "error" in frame:
                        raise ContrailError.from_json(frame["error"])
                    elif end := frame.get("end"):
                        told = int(end["rows"]), int(end["bytes"])
                        is_counted = is_whole and not end["on_demand"]
                        if (
                            decoder.next_slice
                            or is_counted
                            and told != (decoder.rows, decoder.text_bytes)
                        ):
                            raise damaged("some of its rows are missing")
                        return
                    failing_since = None
                raise ContrailError("unavailable", "the answer's stream ended early")
            except ContrailError as error:
                failing_since = failing_since or time.monotonic()
                self._transport.recover(error, failing_since)

    def _frames(self, after: int | None) -> Iterator[bytes | dict[str, Any]]:
        path = f"/v1/queries/{self.id}/results"
        params = {"format": "sets", "after": after, "through": self._through}
        with self._transport.open("GET", path, params, timeout=STREAM_SILENCE_SECONDS) as reply:
            yield from frames(reply.iter_bytes())

    def _records_with_events(self) -> Iterator[Record]:
        inputs = EventIndex(self._transport, self._recording, "input", self._grain)
        outputs = EventIndex(self._transport, self._recording, "output", self._grain)
        for sink, sources in self.rows():
            of_sink, last_of_sink = (
                self._describe(outputs.holding(sink), sink) if self._sinks_are_outputs else ((), ())
            )
            for run in sources:
                for (first, last), event in inputs.split(run):
                    of_source, last_of_source = self._describe(event, first)
                    yield sink, first, last, *of_sink, *of_source, *last_of_sink, *last_of_source

    def _describe(self, event: Event, identity: int) -> tuple[Record, Record]:
        """The cells of `EVENT_COLUMNS`, and those of `LAST_EVENT_COLUMNS`."""
        offset = identity - event.identities(self._grain)[0]
        text = event.data[:TEXT_BYTES_MAX].decode(errors="replace").replace("\0", SYMBOL_FOR_NUL)
        cells = event.number, offset, min(event.time, LATEST_TIME), event.channel, text
        return cells, (event.time, max(0, event.length - TEXT_BYTES_MAX))


def _group_of(line: str) -> Group:
    """A line of canonical text."""
    sink, _, runs = line.partition("\t")
    ends = [run.split("-") for run in runs.split(",")]
    firsts, lasts = (array("Q", [int(run[end]) for run in ends]) for end in (0, -1))
    return Group(range(int(sink), int(sink) + 1), firsts, lasts, copied=False)


def _batches_of_runs(groups: Iterable[Group], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    """It copies a set's runs whole, and so takes no step for each record."""
    columns = [array("Q") for _ in range(3)]
    for sinks, firsts, lasts, copied in groups:
        rows_at_once = BATCH_RECORDS if copied else 1
        for start in range(0, len(sinks), rows_at_once):
            if copied:
                columns[0].extend(some := sinks[start : start + rows_at_once])
                sources = array("Q", range(firsts[0] + start, firsts[0] + start + len(some)))
                columns[1] += sources
                columns[2] += sources
            else:
                columns[0] += array("Q", [sinks[start]]) * len(firsts)
                columns[1] += firsts
                columns[2] += lasts
            if len(columns[0]) >= BATCH_RECORDS:
                yield from _cut(columns, schema)
                columns = [array("Q") for _ in range(3)]
    yield from _cut(columns, schema)


def _cut(columns: list["array[int]"], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    count = len(columns[0])
    arrays = [pa.Array.from_buffers(pa.uint64(), count, [None, pa.py_buffer(it)]) for it in columns]
    whole = pa.RecordBatch.from_arrays(arrays, schema=schema)
    return (whole.slice(start, BATCH_RECORDS) for start in range(0, count, BATCH_RECORDS))


def _batches(records: Iterable[Record], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    remaining = iter(records)
    while batch := list(islice(remaining, BATCH_RECORDS)):
        columns = [pa.array(cells, kind) for cells, kind in zip(zip(*batch), schema.types)]
        yield pa.RecordBatch.from_arrays(columns, schema=schema)
