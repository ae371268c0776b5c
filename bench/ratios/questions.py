"""Queries that several sections ask. All have the grain `event`, which the oracle can afford."""

from harness import events

LATE_OUTPUTS = 20
MINUTE_NANOSECONDS = 60 * 10**9


def report_output(bench, recording):
    """A late reply to the routing server's REPORT, which draws on most of its heap."""
    start = int(recording.facts["last_time"]) - 10 * MINUTE_NANOSECONDS
    search = ["--outputs", "--contains", "REPORT", "--from", start, "--limit", 1]
    return bench.json("events", recording.folder, *search)["events"][0]["number"]


def late_outputs(bench, recording):
    """Outputs spread over the last twentieth, and a report. One pass answers for each of them."""
    count = recording.facts["outputs"]
    step = count // (20 * LATE_OUTPUTS)
    numbers = {count - 1 - turn * step for turn in range(1, LATE_OUTPUTS + 1)}
    numbers.add(report_output(bench, recording))
    return {"sinks": events(*sorted(numbers)), "policy": "data", "grain": "event"}


def window(recording):
    """Five minutes of inputs, two hours into the run, against the hour that they begin."""
    start = int(recording.facts["first_time"]) + 120 * MINUTE_NANOSECONDS
    sources, sinks = ([{"time": [start, start + span * MINUTE_NANOSECONDS]}] for span in (5, 60))
    return {"sources": sources, "sinks": sinks, "grain": "event"}


def last_outputs(recording, count):
    last = recording.facts["outputs"]
    return {"sinks": [{"events": [max(0, last - count), last]}], "grain": "event"}
