"""Flows from one customer's secret into another customer's output. The server finds them."""

import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Literal, Self, TypedDict

from contrail.search import warn_of_gap
from contrail.sifting import STATUS_SECONDS
from contrail.transport import Transport
from contrail.values import Event, Framing, KeptFrom

PAGE_SECONDS_MAX = 150


class LeakOptions(TypedDict, total=False):
    field: str
    """A regular expression whose first group names a message's customer."""
    framing: Framing
    ignore_case: bool
    unnamed: bool
    """Also gives the flows of which an end names no customer, such as those into a log."""


@dataclass(frozen=True, slots=True)
class Leak:
    """Secrets of one input that reached one output."""

    kind: Literal["certain", "possible", "unnamed"]
    input: Event
    output: Event
    owners: list[str]
    """The customers to whom the secrets may belong."""
    recipients: list[str]
    further_inputs: int
    """An output comes with its 100 gravest inputs. With the last of those, how many more it has."""

    @classmethod
    def from_json(cls, leak: dict[str, Any]) -> Self:
        ends = Event.from_json(leak["input"]), Event.from_json(leak["output"])
        return cls(leak["kind"], *ends, leak["from"], leak["to"], int(leak["further_inputs"]))


def leak_question(secret: str, options: LeakOptions) -> dict[str, Any]:
    question: dict[str, Any] = {"secret": secret, **options}
    if isinstance(question.get("framing"), tuple):
        question["requests"], question["replies"] = question.pop("framing")
    return question


def leaks_in(transport: Transport, query_id: str, question: dict[str, Any]) -> Iterator[Leak]:
    path, first_sink = f"/v1/queries/{query_id}/leaks", "0"
    while True:
        params = {"first_sink": first_sink}
        page = transport.call("POST", path, params=params, json=question, timeout=PAGE_SECONDS_MAX)
        yield from map(Leak.from_json, page["leaks"])
        if (first_sink := page["next_sink"]) is None:
            break
        if page["growing"]:
            time.sleep(STATUS_SECONDS)
    if start := KeptFrom.in_json(page):
        warn_of_gap(str(start))
