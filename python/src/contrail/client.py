"""Reaching a cluster, or the server of `contrail ui`."""

import os
import re
import tomllib
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Self, Unpack
from urllib.parse import urlsplit

from contrail.answer import Answer
from contrail.flow import Flow
from contrail.leaks import LeakOptions, leak_question
from contrail.recording import LATER_RUN, Recording
from contrail.search import (
    Moment,
    Search,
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
from contrail.values import Event, KeptFrom, Policy, Side
from contrail.watch import Watch

SHORT_ID = "[0-9a-f]{6,63}"
PAGES_AT_ONCE = 512
END_OF_TIME = 2**64 - 1


class Client:
    """A request that is `busy` or `unavailable` is tried again, at each node in turn, for
    `patience` seconds. `ca_certificate` is PEM text; without it the system's authorities count."""

    def __init__(
        self,
        nodes: Sequence[str],
        token: str,
        ca_certificate: str | None = None,
        patience: float = 120,
    ):
        self._transport = Transport(nodes, token, ca_certificate, patience)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._transport.close()

    def recordings(self) -> list[Recording]:
        return [self._recording_of(entry) for entry in self._claims()]

    def recording(self, wanted: str) -> Recording:
        """The one recording that has `wanted` as its ID, its name, or the start of its ID."""
        if re.fullmatch("[0-9a-f]{64}", wanted):
            found, newcomers = [self._transport.call("GET", f"/v1/recordings/{wanted}")], []
        else:
            page = self._transport.call("GET", "/v1/recordings", params={"of": wanted})
            found = self._claims_that_fit(wanted, page["recordings"])
            newcomers = page.get("newcomers", [])
        if not found:
            raise ContrailError("unknown_recording", f"no recording fits {wanted!r}")
        if len({claim["id"] for claim in found}) > 1:
            listed = "".join(f"\n  {one['id']}  {one['name']}, of {one['owner']}" for one in found)
            raise ContrailError("unknown_recording", f"{wanted!r} may be any of these:{listed}")
        if "fresh" in found[0]:
            # A fresh length is soon dropped, unless a request has named it.
            self._transport.call("GET", f"/v1/recordings/{found[0]['id']}")
        is_by_name = found[0]["name"] == wanted and not _requested_name(found[0])
        later_runs = _later_runs(found[0], newcomers) if is_by_name else []
        if later_runs:
            warn_of_gap(f"{wanted} means the run before, since {LATER_RUN}.")
        return self._recording_of(found[0], later_runs)

    def answer(self, query_id: str) -> Answer:
        """The answer to a query that was submitted earlier, from anywhere."""
        return Answer(self._transport, self._transport.call("GET", f"/v1/queries/{query_id}"))

    def flow(self, query_id: str) -> Flow:
        """The same for a query that went across services."""
        return Flow(self._transport, self._transport.call("GET", f"/v1/queries/{query_id}"))

    def search(
        self,
        contains: str | bytes = b"",
        *,
        names: str | None = None,
        labels: Mapping[str, str] | None = None,
        expect: str | Iterable[str] = (),
        side: Side | None = None,
        since: Moment | None = None,
        until: Moment | None = None,
        partial: bool = False,
        **search: Unpack[Search],
    ) -> Iterator[Event]:
        """As `Recording.search`, in every recording that you may read, fits the pattern of `names`
        and has the `labels`. A time needs its date. If no recording fits, or one cannot be
        searched, it raises after the events of all the others. It raises at once unless each name
        in `expect` is among the recordings that fit."""
        params = recording_parameters(names, labels) | time_parameters(since, until)
        params["expect"] = (expect if isinstance(expect, str) else ",".join(expect)) or None
        params |= {"side": side, "pages": PAGES_AT_ONCE, **search_parameters(contains, search)}
        pages = _whole(pages_of(self._transport, "/v1/events", params))
        return events_of_pages(whole_unless(partial, pages))

    def watch(
        self,
        name: str,
        secret: str,
        *,
        policy: Policy = "table",
        webhook: str | None = None,
        from_start: bool = False,
        **options: Unpack[LeakOptions],
    ) -> Watch:
        """Has the cluster ask the question of `Recording.leaks` of each new output of the runs that
        take this name. `webhook` is the name of one that the operator has set."""
        watch = {"name": name, "question": leak_question(secret, options), "policy": policy}
        body = {**watch, "webhook": webhook, "from_start": from_start}
        headers = {"Idempotency-Key": uuid.uuid4().hex}
        status = self._transport.call("POST", "/v1/watches", json=body, headers=headers)
        return Watch(self._transport, status)

    def watches(self) -> list[Watch]:
        listed = self._transport.call("GET", "/v1/watches")["watches"]
        return [Watch(self._transport, status) for status in listed]

    def _recording_of(self, claim: dict[str, Any], later_runs: Sequence[range] = ()) -> Recording:
        kept_from = KeptFrom.in_json(claim.get("facts", {}))
        return Recording(self._transport, claim["id"], claim["name"], kept_from, later_runs)

    def _claims(self, **params: str) -> list[dict[str, Any]]:
        page = self._transport.call("GET", "/v1/recordings", params=params)
        listed: list[dict[str, Any]] = page["recordings"]
        return listed

    def _claims_that_fit(self, wanted: str, listed: list[dict[str, Any]]) -> list[dict[str, Any]]:
        # A name means the save of the last few seconds.
        stem = wanted.rpartition("@")[0]
        if stem:
            listed += [claim for claim in self._claims(of=stem) if claim not in listed]
        claims = [claim | claim.get("fresh", {}) for claim in listed]
        named = [claim for claim in claims if claim["name"] == wanted]
        rivals = [claim for claim in claims for one in named if claim["owner"] != one["owner"]]
        # Anybody can take a name first, or one that reads as the command line's NAME@TIME.
        displaced = [claim for claim in rivals if _requested_name(claim) == wanted]
        timed = [
            claim
            for claim in rivals
            if stem and stem in (claim["name"], _requested_name(claim), *claim["labels"].values())
        ]
        if displaced or timed:
            user = self._transport.call("GET", "/v1/session")["user"]
            if named[0]["owner"] != user:
                named += timed + [claim for claim in displaced if claim["owner"] == user]
        if re.fullmatch(SHORT_ID, wanted):
            # The plain list has only the newest length of each run.
            named += [claim for claim in self._claims(id=wanted) if claim["id"].startswith(wanted)]
        return named


def _whole(pages: Iterator[dict[str, Any]]) -> Iterator[dict[str, Any]]:
    failures, code, has_searched = [], "", False
    for page in pages:
        has_searched |= page["recording"] is not None
        if start := KeptFrom.in_json(page["recording"] or {}):
            warn_of_gap(f"{page['recording']['name']}: {start}")
        if page["recording"] and not page["failure"]:
            warn_if_unsaved(page["recording"]["name"], page)
        if page["failure"]:
            failures.append(f"\n  {page['recording']['name']}: {page['failure']['message']}")
            code = code or page["failure"]["code"]
        yield page
    if failures:
        raise ContrailError(code, "these were not searched:" + "".join(failures))
    if not has_searched:
        raise ContrailError("unknown_recording", "no recording fits, so nothing was searched")


def _later_runs(claim: dict[str, Any], newcomers: list[dict[str, Any]]) -> list[range]:
    """When each run that is to take the claim's name, and has saved nothing, may have had events."""
    uploaded = 1000 * claim.get("uploaded_unix_seconds", 0)
    started = 1_000_000 * claim.get("started_unix_milliseconds", uploaded)
    return [
        range(int(run["started"]), int(run.get("over_by") or END_OF_TIME) + 1)
        for run in newcomers
        if run.get("owner") in (None, claim["owner"])
        if run.get("stands_for_others") or int(run["started"]) >= started
    ]


def _requested_name(claim: dict[str, Any]) -> str:
    """The name without the suffix that it got because it was taken; empty if it has none."""
    requested, _, suffix = str(claim["name"]).rpartition("~")
    return requested if suffix == claim["claim"][:8] else ""


def connect(place: str | os.PathLike[str] | None = None) -> Client:
    """`place` is a cluster's client.toml, or the link that `contrail ui` prints. The default is
    the value of CONTRAIL_CLUSTER."""
    where = os.fspath(place or os.environ.get("CONTRAIL_CLUSTER", ""))
    if not where:
        raise ValueError("name a client.toml or a link, or set CONTRAIL_CLUSTER")
    if where.startswith("http://"):
        link = urlsplit(where)
        return Client([f"http://{link.netloc}"], link.fragment.partition("?token=")[2])
    settings = tomllib.loads(Path(where).read_text(encoding="utf-8-sig"))
    for key in ("nodes", "ca_certificate"):
        if key not in settings:
            raise ValueError(f"{where} has no `{key}`, so it is not a client.toml")
    return Client(settings["nodes"], settings.get("token", ""), settings["ca_certificate"])
