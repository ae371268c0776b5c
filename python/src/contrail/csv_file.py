"""Writing a table as CSV, byte for byte as the command does."""

import os
import re
import uuid
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pyarrow as pa

SPREADSHEET_NUMBER_MAX = 10**15 - 1
"""A spreadsheet keeps 15 digits of a number."""
MARKED_PLACES = re.compile(r'^|(?<=[;\t\r\n])(?=[ "]*[=+@-])')
"""A text's start, and where a formula would begin if a spreadsheet expects semicolons or tabs."""


def write_csv(batches: pa.RecordBatchReader, path: Path, spreadsheet: bool) -> None:
    """The file appears only once the table is complete."""
    draft = path.with_name(f".{uuid.uuid4().hex}.partial")
    # Excel takes a file for UTF-8 only by its byte order mark.
    encoding, mark = ("utf-8-sig", "'") if spreadsheet else ("utf-8", "")
    try:
        with draft.open("x", encoding=encoding, newline="") as file:
            file.write(",".join(batches.schema.names) + "\n")
            for batch in batches:
                columns = [_cells(column, mark) for column in batch.columns]
                file.writelines(",".join(record) + "\n" for record in zip(*columns))
        os.replace(draft, path)
    finally:
        draft.unlink(missing_ok=True)


def _cells(column: "pa.Array[Any]", mark: str) -> Iterator[str]:
    """`mark` goes before each cell that the reader would otherwise change."""
    if pa.types.is_string(column.type):
        texts = (MARKED_PLACES.sub(mark, text) for text in column.to_pylist())
        return ('"' + text.replace('"', '""') + '"' for text in texts)
    if pa.types.is_timestamp(column.type):
        return (mark + _iso_time(time.value) for time in column)
    numbers = column.to_pylist()
    return (f"{mark if number > SPREADSHEET_NUMBER_MAX else ''}{number}" for number in numbers)


def _iso_time(nanoseconds: int) -> str:
    seconds, fraction = divmod(nanoseconds, 10**9)
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%S}.{fraction:09}Z"
