"""The wait for the first event with some text, on one machine and through a cluster's API."""

import json
import time
from functools import partial

from cluster import running

TARGET_SECONDS = 2


def texts(recording):
    """Each with the side and number of its first match."""
    route = recording.incident("slow-route")[0]["sinks"][0]["events"][0]
    return {
        "a late reply": ("seconds=36455 metres=6800", ("output", route)),
        "the last event": ("shutting down", ("output", recording.facts["outputs"] - 1)),
        "no event": ("nothing says this", None),
    }


def on_this_machine(bench, recording, text):
    return bench.json("events", recording.folder, "--contains", text, "--limit", 1)["events"]


def through_the_api(cluster, recording, text):
    """Asks for pages until one has a match, as the web page does."""
    route = f"/v1/recordings/{recording.facts['id']}/events?contains={text.encode().hex()}"
    page = {"events": [], "next": "0"}
    while not page["events"] and page["next"]:
        page = json.loads(cluster.get(cluster.settings["nodes"][0], f"{route}&start={page['next']}"))
    return page["events"]


def time_search(bench, name, search, text, expected):
    started = time.monotonic()
    found = search(text)
    seconds = time.monotonic() - started
    first = (found[0]["side"], int(found[0]["number"])) if found else None
    if first != expected:
        raise RuntimeError(f"{name}: WRONG: {first}, but the first match is {expected}")
    bench.checked += 1
    bench.target(f"seconds to find {name}", seconds, at_most=TARGET_SECONDS)


def measure(bench):
    recording = bench.routing()
    wanted = texts(recording)
    for name, case in wanted.items():
        search = partial(on_this_machine, bench, recording)
        time_search(bench, f"{name}, on one machine", search, *case)
    with running(bench) as cluster:
        cluster.up(recording)
        cluster.cool()
        search = partial(through_the_api, cluster, recording)
        time_search(bench, "the last event, through a cold node", search, *wanted["the last event"])
        for name, case in wanted.items():
            time_search(bench, f"{name}, through the API", search, *case)
