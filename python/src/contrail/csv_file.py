"""Writing a table as CSV, byte for byte as the command does."""

import json
import os
import re
import uuid
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pyarrow as pa

BEFORE_A_FORMULA = re.compile(r";(?= *[=+@-])")
"""Where a spreadsheet that expects semicolons between cells would begin a formula."""


def write_csv(batches: pa.RecordBatchReader, path: Path) -> None:
    """The file appears only once the table is complete."""
    draft = path.with_name(f".{uuid.uuid4().hex}.partial")
    # A spreadsheet would round a count of nanoseconds, and here the time itself has them all.
    names = [name for name in batches.schema.names if not name.endswith("_time_ns")]
    # Excel takes a file for UTF-8 only by its byte order mark.
    encoding = "utf-8-sig" if pa.string() in batches.schema.types else "utf-8"
    try:
        with draft.open("x", encoding=encoding, newline="") as file:
            file.write(",".join(names) + "\n")
            for batch in batches:
                columns = [_cells(batch.column(name)) for name in names]
                file.writelines(",".join(record) + "\n" for record in zip(*columns))
        os.replace(draft, path)
    finally:
        draft.unlink(missing_ok=True)


def _cells(column: "pa.Array[Any]") -> Iterator[str]:
    if pa.types.is_string(column.type):
        return ('"' + _json_string(text).replace('"', '""') + '"' for text in column.to_pylist())
    if pa.types.is_timestamp(column.type):
        return (_iso_time(time.value) for time in column)
    return map(str, column.to_pylist())


def _json_string(text: str) -> str:
    """No spreadsheet takes this for a formula or a number."""
    return BEFORE_A_FORMULA.sub(r"\\u003b", json.dumps(text, ensure_ascii=False))


def _iso_time(nanoseconds: int) -> str:
    seconds, fraction = divmod(nanoseconds, 10**9)
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%S}.{fraction:09}Z"
