"""The installed wheel, against real servers and against the command line's tables."""

import json
import os
import signal
from datetime import datetime
from pathlib import Path

import duckdb
import nbformat
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
from conftest import ROOT, Run
from nbclient import NotebookClient

import contrail
from contrail.csv_file import write_csv

QUERIES: dict[str, contrail.Query] = {
    "bytes": {"sinks": [{"events": (9000, 9400)}]},
    "events": {"sinks": [{"events": (9000, 11000)}], "grain": "event", "policy": "copy"},
    "forward": {"sources": [{"events": (2000, 2020)}], "sinks": [{"events": (0, 9000)}]},
    "empty": {"sinks": []},
}


def canonical(rows: list[contrail.Row]) -> str:
    def text(row: contrail.Row) -> str:
        runs = (f"{first}-{last}" if last > first else f"{first}" for first, last in row.sources)
        return f"{row.sink}\t{','.join(runs)}\n"

    return "".join(map(text, rows))


@pytest.mark.parametrize("events", [False, True])
@pytest.mark.parametrize("name", QUERIES)
def test_a_table_is_the_same_here_in_parquet_and_in_csv(
    link: str, run: Run, folder: Path, name: str, events: bool
) -> None:
    table = contrail.connect(link).recording("morning").query(QUERIES[name]).to_arrow(events=events)
    assert table.num_rows > 100 or name == "empty"
    for form in ("parquet", "csv"):
        options = ["--format", form, "--out", f"a.{form}", *["--with-events"] * events]
        run(
            "query", "morning", "--spec", "-", "--jobs=2", *options, input=json.dumps(QUERIES[name])
        )
    from_parquet = pyarrow.parquet.read_table(folder / "a.parquet")
    assert pa.timestamp("ns", "UTC") not in from_parquet.schema.types, "Spark refuses that type"
    assert from_parquet == table.cast(from_parquet.schema, safe=False)
    assert from_parquet.schema.metadata == table.schema.metadata
    assert duckdb.read_parquet(str(folder / "a.parquet")).shape == table.shape
    from_csv = pyarrow.csv.read_csv(
        folder / "a.csv", convert_options=pyarrow.csv.ConvertOptions(column_types=table.schema)
    )
    assert from_csv.column_names == [it for it in table.column_names if "_time_ns" not in it]
    for column in from_csv.column_names:
        if column.endswith("_text"):
            assert list(map(json.loads, from_csv[column].to_pylist())) == table[column].to_pylist()
        else:
            assert from_csv[column] == table[column]


def test_a_csv_file_is_that_of_the_command(link: str, run: Run, folder: Path) -> None:
    answer = contrail.connect(link).recording("morning").query(QUERIES["bytes"])
    answer.to_csv(folder / "own.csv", events=True)
    options = ["--format", "csv", "--out", "command.csv", "--with-events", "--jobs=2"]
    run("query", "morning", "--spec", "-", *options, input=json.dumps(QUERIES["bytes"]))
    written = (folder / "own.csv").read_bytes()
    assert written == (folder / "command.csv").read_bytes()
    assert b"\0" not in written


def test_pandas_reads_the_texts_that_a_spreadsheet_must_not_run(tmp_path: Path) -> None:
    texts = ["=1+1", "0171", "NA", "", "Köln", 'a;=1\t "@2\r\n-3;4']
    write_csv(pa.table({"text": texts}).to_reader(), tmp_path / "table.csv")
    lines = (tmp_path / "table.csv").read_text().splitlines()
    assert [lines[1], lines[-1]] == ['"""=1+1"""', r'"""a\u003b=1\t \""@2\r\n-3;4"""']
    assert list(pd.read_csv(tmp_path / "table.csv").text.map(json.loads)) == texts


def test_the_ends_are_those_of_the_rows_and_are_counted_alike(link: str) -> None:
    recording, query = contrail.connect(link).recording("morning"), QUERIES["events"]
    whole, ends = recording.query(query), recording.query(query | {"ends": True})

    def members(runs: list[tuple[int, int]]) -> set[int]:
        return {member for first, last in runs for member in range(first, last + 1)}

    rows = list(whole.rows())
    assert members(ends.ends().sinks) == {row.sink for row in rows} != set()
    assert members(ends.ends().sources) == members([run for row in rows for run in row.sources])
    assert ends.groups("input", "channel") == whole.groups("input", "channel")
    assert ends.groups("output", "minute") == whole.groups("output", "minute")
    with pytest.raises(ValueError, match="asks for rows"):
        whole.ends()
    with pytest.raises(ValueError, match="only for its ends"):
        ends.to_arrow(events=True)


def test_a_table_says_what_the_canonical_answer_and_the_events_say(link: str, run: Run) -> None:
    morning = contrail.connect(link).recording("morning")
    query: contrail.Query = {"sinks": [{"events": (9000, 9100)}], "policy": "copy"}
    answer = morning.query(query)
    expected = run("query", "morning", "--spec", "-", "--sequential", input=json.dumps(query))
    assert canonical(list(answer.rows())) == expected
    assert len(answer.to_duckdb().select("sink").distinct()) == expected.count("\n")

    records = answer.to_pandas(events=True)
    records = records[(records.source_channel < 2**32 - 2) & (records.source_offset < 1024)]
    assert len(records) > 100
    for _, record in records.iterrows():
        assert record.sink_text[record.sink_offset] == record.source_text[record.source_offset]
    last = records.iloc[-1]
    event = morning.event("input", last.source_event)
    assert (event.time, event.channel) == (last.source_time.value, last.source_channel)


@pytest.mark.parametrize(("last", "on_demand"), [(9050, False), (12000, True)])
def test_an_answer_tells_its_size_and_is_read_in_ranges(
    link: str, run: Run, last: int, on_demand: bool
) -> None:
    query: contrail.Query = {"sinks": [{"events": (9000, last)}]}
    answer = contrail.connect(link).recording("morning").query(query)
    expected = run("query", "morning", "--spec", "-", "--sequential", input=json.dumps(query))
    assert canonical(list(answer.rows())) == expected
    size = answer.size()
    assert size.on_demand == on_demand
    assert on_demand or (size.rows, size.bytes) == (expected.count("\n"), len(expected))
    parts = [canonical(list(part.rows())) for part in answer.split(3)]
    assert all(parts) and len(parts) == 3 and "".join(parts) == expected


def test_a_search_turns_pages_and_keeps_to_its_limits(link: str, run: Run) -> None:
    morning = contrail.connect(link).recording("morning")
    found = list(morning.search("BOOKED", side="output", since=datetime(2026, 3, 2, 9)))
    options = ["--outputs", "--contains=BOOKED", "--from=2026-03-02T09:00:00", "--all", "--json"]
    listed = json.loads(run("events", "morning", *options))["events"]
    assert [event.number for event in found] == [event["number"] for event in listed]
    assert len(found) > 100


def test_a_search_keeps_the_nanoseconds_of_a_time_from_pandas(link: str) -> None:
    morning = contrail.connect(link).recording("morning")
    event = morning.event("input", 1000)
    for offset in (-1, 0, 1):
        moment = pd.Timestamp(event.time + offset, tz="UTC")
        found = morning.search(side="input", since=moment, until=moment)
        assert (event.number in [each.number for each in found]) == (offset == 0)


def test_a_mistake_is_raised_with_its_code(link: str) -> None:
    with pytest.raises(contrail.ContrailError, match="unauthenticated"):
        contrail.connect(link + "0").recordings()
    with pytest.raises(contrail.ContrailError, match="invalid_query"):
        contrail.connect(link).recording("morning").query({"sinks": [{"events": (2, 1)}]})
    with pytest.raises(contrail.ContrailError, match="unavailable"):
        contrail.Client(["http://127.0.0.1:1"], "token", patience=0.5).recordings()


def test_the_notebook_solves_its_incident(cluster: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("CONTRAIL_CLUSTER", str(cluster))
    notebook = nbformat.read(ROOT / "python/incident.ipynb", 4)  # type: ignore[no-untyped-call]
    NotebookClient(notebook, timeout=600).execute()
    shown = [json.dumps(cell.outputs) for cell in notebook.cells if cell.cell_type == "code"]
    assert "876930 grams, of which 875000 at 07:40" in shown[3]
    assert "shipments.c" in shown[4]
    assert "BOOKED KF-SKERRY-3" in shown[5]


def test_a_table_is_whole_though_its_node_is_killed(cluster: Path, run: Run, folder: Path) -> None:
    # The answer is far larger than the sockets between the node and the client can hold.
    query: contrail.Query = {"sinks": [{"events": (0, 14000)}]}
    answer = contrail.connect(cluster).recording("morning").query(query)
    reader = answer.to_batches()
    first = reader.read_next_batch()
    processes = json.loads(run("cluster", "status", "--dir", "cluster", "--json"))["processes"]
    os.kill(next(each["pid"] for each in processes if each["name"] == "node-0"), signal.SIGKILL)
    table = pa.Table.from_batches([first, *reader])

    run("results", answer.id, "--format=parquet", "--out=b.parquet", f"--cluster={cluster}")
    assert pyarrow.parquet.read_table(folder / "b.parquet") == table


def test_events_are_searched_by_expression_and_an_answer_is_grouped_by_a_field(link: str) -> None:
    morning = contrail.connect(link).recording("morning")
    first = next(morning.search("ETA ", side="output"))
    assert next(morning.search("eta ", side="output", ignore_case=True)).number <= first.number
    assert next(morning.search(matches="E[T]A ", side="output")).number == first.number
    assert next(morning.search("ETA", side="output", whole_word=True)).number <= first.number
    assert not list(morning.search("ET", side="output", whole_word=True))
    assert not list(morning.search(peer="192.0.2.1"))

    answer = morning.query(QUERIES["bytes"])
    outputs = list(answer.events("output"))
    assert len(outputs) > 100 and len({event.number for event in outputs}) == len(outputs)
    groups = answer.groups("output", field="(?s)^(.)")
    assert groups["E"] == sum(event.data.startswith(b"E") for event in outputs)
    assert sum(groups.values()) == len(outputs)
    with pytest.raises(contrail.ContrailError, match="unclosed group"):
        answer.groups("output", field="(")
    # A reply takes the first word of its request only if a framing pairs the two.
    first_word = r"^([A-Z]+) "
    assert answer.groups("output", field=first_word, framing=("^[A-Z]", "^[A-Z]")) != answer.groups(
        "output", field=first_word
    )
    with pytest.raises(contrail.ContrailError, match="unclosed group"):
        answer.groups("output", field="E", framing=("^ETA", "("))
    with pytest.raises(contrail.ContrailError, match="needs a field"):
        answer.groups("output", "word", framing="lines")
