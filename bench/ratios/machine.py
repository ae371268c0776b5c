"""Cold queries in one process, on all cores."""

import re
from functools import partial

from harness import GIB, side_by_side
from questions import last_outputs, late_outputs, window

#: The other guests have no incidents. Among this many outputs, one has a flow from far back.
GUEST_OUTPUTS = 64
BLOWUP_CORES, BLOWUP_GIB = 8, 16
GIB_A_CORE = 4


def cold_narrow(bench, recording, name, *more):
    """Its flow crosses the whole run. A pass that died out would end early, and flatter."""
    query, answer = recording.incident("slow-route")
    return bench.check(name, bench.timed("engine", recording, query, *more), answer, "the incident")


def cold_recut(bench, recording, name, query, keep=None):
    run = bench.timed("engine", recording, query)
    return bench.check(name, run, bench.recut(recording, query, keep), "other cuts")


def measure_routing(bench):
    recording = bench.routing()
    query, _ = recording.incident("slow-route")
    replay, (oracle, _) = side_by_side(
        partial(bench.timed, "replay", recording, query),
        partial(bench.oracle, recording, window(recording)),
    )
    bench.show("plain replay", replay)
    narrow = cold_narrow(bench, recording, "cold narrow")
    bench.target("cold narrow CPU / plain replay", narrow.cpu_seconds / replay.cpu_seconds, at_most=4)

    bench.show("window, by the oracle", oracle)
    run = bench.timed("engine", recording, window(recording))
    bench.check("window", run, oracle.sha256, "the oracle")
    bench.target("window / cold narrow", run.seconds / narrow.seconds, at_most=2)

    late = late_outputs(bench, recording)
    oracle, _ = bench.oracle(recording, late)
    bench.show("late outputs, by the oracle", oracle)
    bench.check("late outputs", bench.timed("engine", recording, late), oracle.sha256, "the oracle")

    run = cold_recut(bench, recording, "all-to-all", {"grain": "event"})
    bench.target("all-to-all / cold narrow", run.seconds / narrow.seconds, at_most=10)


def measure_index(bench):
    recording = bench.routing()
    query, _ = recording.incident("slow-route")
    replay = bench.timed("replay", recording, query)
    bench.show("plain replay", replay)
    run = cold_recut(bench, recording, "index", {**query, "policy": "index", "grain": "event"})
    bench.target("index CPU / plain replay", run.cpu_seconds / replay.cpu_seconds, at_most=12)


def cold_guest(bench, recording, name):
    """Also says how far back the flow goes, and checks the answer under other cuts."""
    answer = bench.scratch / "answer"
    run = cold_recut(bench, recording, name, last_outputs(recording, GUEST_OUTPUTS), answer)
    earliest = min(int(source) for source in re.findall(r"\t(\d+)", answer.read_text()))
    bench.show(name, f"the earliest source is input {earliest} of {recording.facts['inputs']}")
    return run


def measure_guests(bench):
    size = bench.options.guest_instructions
    duktape, skew = side_by_side(*(partial(bench.recording, name, size) for name in ("duktape", "skew")))
    replay = bench.timed("replay", duktape, {})
    bench.show("duktape, plain replay", replay)
    run = cold_guest(bench, duktape, "duktape")
    bench.target("duktape CPU / plain replay", run.cpu_seconds / replay.cpu_seconds, at_most=8)
    run = cold_guest(bench, skew, "skew")
    evenly = run.cpu_seconds / bench.options.cores
    bench.target("skew wait / its CPU shared evenly", run.seconds / evenly, at_most=1.3)


def measure_blowup(bench):
    recording = bench.recording("blowup", bench.options.guest_instructions)
    query = last_outputs(recording, GUEST_OUTPUTS)
    limits = ["--jobs", min(BLOWUP_CORES, bench.options.cores), "--memory", f"{BLOWUP_GIB}GiB"]
    run, (oracle, _) = side_by_side(
        partial(bench.timed, "engine", recording, query, *limits),
        partial(bench.oracle, recording, query),
    )
    bench.show("by the oracle", oracle)
    bench.check("blow-up", run, oracle.sha256, "the oracle")
    bench.target("blow-up / the oracle", run.seconds / oracle.seconds, at_most=1)
    bench.target("blow-up, GiB", run.peak_bytes / GIB, at_most=BLOWUP_GIB)


def measure_growth(bench):
    tenth = bench.recording("routing", bench.options.instructions / 10)
    short = cold_narrow(bench, tenth, "a tenth")
    whole = cold_narrow(bench, bench.routing(), "the whole")
    bench.target("CPU for ten times the run", whole.cpu_seconds / short.cpu_seconds, at_most=11)
    bench.target("GiB a core", whole.peak_bytes / GIB / bench.options.cores, at_most=GIB_A_CORE)
