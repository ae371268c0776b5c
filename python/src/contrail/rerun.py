"""What differs when a recording's inputs are run again, with something changed."""

import base64
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, Self

from contrail.search import as_bytes

Content = bytes | Path
"""A file's bytes, or where to read them."""


@dataclass(frozen=True)
class Difference:
    """`input` and `recorded_output` are events of the recording, and `new_output` one of the rerun."""

    kind: Literal["reply", "printed", "written"]
    channel: int
    path: str | None
    time: int
    input: int | None
    recorded_output: int | None
    new_output: int | None
    removed: list[str]
    added: list[str]

    @classmethod
    def from_json(cls, found: dict[str, Any]) -> Self:
        numbers = ("input", "recorded_output", "new_output")
        return cls(
            found["kind"],
            found["channel"],
            found["path"],
            int(found["time"]),
            **{key: None if found[key] is None else int(found[key]) for key in numbers},
            removed=found["removed"],
            added=found["added"],
        )


@dataclass(frozen=True)
class Rerun:
    """`differences` has the first hundred of each kind, and `differing` counts them all."""

    end: Literal["exit", "fault", "cut_short", "over_budget"]
    ending: str
    instructions: int
    replies: int
    differing: dict[str, int]
    differences: list[Difference]
    divergence: dict[str, Any] | None
    """The first call that left the recorded order."""
    lacking: list[str]
    """Files and connections that the guest wanted, and the recording does not have."""

    @classmethod
    def from_json(cls, found: dict[str, Any]) -> Self:
        return cls(
            found["end"],
            found["ending"],
            int(found["instructions"]),
            int(found["replies"]),
            {kind: int(count) for kind, count in found["differing"].items()},
            [Difference.from_json(one) for one in found["differences"]],
            found["divergence"],
            found["lacking"],
        )


def encoded(content: str | Content) -> str:
    data = content.read_bytes() if isinstance(content, Path) else as_bytes(content)
    return base64.b64encode(data).decode()


def doubts_of(found: dict[str, Any], texts: list[str | bytes]) -> list[str]:
    """The reasons why a rerun with no differences would prove nothing."""
    counts = zip(texts, found["replaced"], strict=True)
    doubts = [f"no input has {text!r}" for text, count in counts if int(count) == 0]
    doubts += [f"the guest never read {it['path']}" for it in found["files"] if not it["was_read"]]
    if found["end"] == "over_budget":
        doubts.append(f"the rerun {found['ending']}, so the later replies were not compared")
    return doubts
