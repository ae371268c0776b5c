"""Standing questions about leaks, which a cluster asks of each new part of a service's runs."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Literal, Self

from contrail.transport import Transport


@dataclass(frozen=True, slots=True)
class Alert:
    id: str
    kind: Literal["leak", "possible_leak", "flow", "unread", "behind", "ended"]
    text: str
    link: str
    claim: str | None
    """Identifies the run."""
    time: int
    """Nanoseconds since 1970: of the output, or else of the alert."""
    input: int | None
    output: int | None

    @classmethod
    def from_json(cls, alert: dict[str, Any]) -> Self:
        texts = {name: alert[name] for name in ("id", "kind", "text", "link", "claim")}
        source, sink = (alert[name] and int(alert[name]) for name in ("input", "output"))
        return cls(**texts, time=int(alert["time"]), input=source, output=sink)


class Watch:
    """Its attributes are as of when it was saved or listed."""

    def __init__(self, transport: Transport, status: dict[str, Any]):
        self._transport = transport
        self._path = f"/v1/watches/{status['id']}"
        self.id: str = status["id"]
        self.name: str = status["asked"]["name"]
        self.state: Literal["watching", "behind", "ended"] = status["state"]
        self.reason: str | None = status["reason"]
        self.checked_until = int(status["checked_until"])

    def __repr__(self) -> str:
        return f"<Watch {self.name!r} {self.id[:12]} {self.state}>"

    def alerts(self) -> Iterator[Alert]:
        """The latest first."""
        after = None
        while True:
            page = self._transport.call("GET", f"{self._path}/alerts", params={"after": after})
            yield from map(Alert.from_json, page["alerts"])
            if (after := page["next"]) is None:
                return

    def delete(self) -> None:
        """Its alerts go too."""
        self._transport.call("DELETE", self._path)
