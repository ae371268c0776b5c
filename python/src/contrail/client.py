"""Reaching a cluster, or the server of `contrail ui`."""

import os
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

from contrail.answer import Answer
from contrail.recording import Recording
from contrail.transport import ContrailError, Transport

SHORTEST_ID = 6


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
        listed = self._transport.call("GET", "/v1/recordings")["recordings"]
        return [Recording(self._transport, entry["id"], entry["name"]) for entry in listed]

    def recording(self, wanted: str) -> Recording:
        """The one recording that has `wanted` as its ID, its name, or the start of its ID."""
        found = [
            recording
            for recording in self.recordings()
            if recording.name == wanted
            or (len(wanted) >= SHORTEST_ID and recording.id.startswith(wanted))
        ]
        if len(found) != 1:
            raise ContrailError("unknown_recording", f"{len(found)} recordings fit {wanted!r}")
        return found[0]

    def answer(self, query_id: str) -> Answer:
        """The answer to a query that was submitted earlier, from anywhere."""
        return Answer(self._transport, self._transport.call("GET", f"/v1/queries/{query_id}"))


def connect(place: str | os.PathLike[str] | None = None) -> Client:
    """`place` is a cluster's client.toml, or the link that `contrail ui` prints. The default is
    the value of CONTRAIL_CLUSTER."""
    where = os.fspath(place or os.environ.get("CONTRAIL_CLUSTER", ""))
    if not where:
        raise ValueError("name a client.toml or a link, or set CONTRAIL_CLUSTER")
    if where.startswith("http://"):
        link = urlsplit(where)
        return Client([f"http://{link.netloc}"], link.fragment.partition("?token=")[2])
    settings = tomllib.loads(Path(where).read_text())
    return Client(settings["nodes"], settings["token"], settings["ca_certificate"])
