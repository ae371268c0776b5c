"""A client of Contrail's HTTP API, whose answers become Arrow, pandas or DuckDB tables."""

from contrail.answer import Answer
from contrail.client import Client, connect
from contrail.flow import Flow, Leg
from contrail.leaks import Leak
from contrail.recording import Recording
from contrail.rerun import Difference, Rerun
from contrail.transport import ContrailError
from contrail.values import (
    Ends,
    Event,
    Explanation,
    Grain,
    Policy,
    Query,
    Row,
    Side,
    Size,
    Step,
    Term,
)
from contrail.watch import Alert, Watch

__all__ = [
    "Alert",
    "Answer",
    "Client",
    "ContrailError",
    "Difference",
    "Ends",
    "Event",
    "Explanation",
    "Flow",
    "Grain",
    "Leak",
    "Leg",
    "Policy",
    "Query",
    "Recording",
    "Rerun",
    "Row",
    "Side",
    "Size",
    "Step",
    "Term",
    "Watch",
    "connect",
]
