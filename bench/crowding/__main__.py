"""Runs the same queries on ever more node processes, and prints what a node and etcd spend."""

import argparse
import json
import os
import random
import signal
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from nodes import Crowd

POLICIES = ["data", "copy"]
#: How many late outputs a query asks about.
SINKS = 10
BUSY = 75
#: For what a start sets off to die down.
SETTLING_SECONDS = 3
FREEZE_SECONDS = 4


def parse_options():
    parser = argparse.ArgumentParser("bench/crowd", description=__doc__)
    add = parser.add_argument
    add("--contrail", required=True, help="the program to measure")
    add("--nodes", type=int, nargs="+", default=[50, 250, 1000], help="each has one core")
    add("--queries", type=int, default=50, help="how many are submitted at once")
    add("--cores-per-query", type=int, default=20, help="there is a recording and policy for each so many nodes")
    add("--instructions", default="2e7", help="of each recording")
    add("--kill-every", type=float, default=3.6, help="seconds; the node is started again at once")
    add("--quiet-seconds", type=float, default=15, help="how long to measure with no query")
    add("--json", action="store_true", help="print the figures as JSON, and not as a table")
    return parser.parse_args()


def questions(crowd, options, nodes):
    """Two rounds of queries on the same recordings, each with the oracle's answer."""
    series = min(options.queries, max(1, nodes // options.cores_per_query))

    def record(seed):
        folder = crowd.folder / f"recording-{seed}"
        size = ["--instructions", options.instructions, "--seed", seed]
        facts = json.loads(crowd.contrail("generate", "routing", *size, "--out", folder, "--json"))
        crowd.contrail("upload", folder)
        return folder, facts

    def question(number):
        recording, policy = divmod(number % series, len(POLICIES))
        folder, facts = recordings[recording]
        last = facts["outputs"] - 1 - number
        sinks = [{"events": [last - SINKS + 1, last]}]
        spec = crowd.folder / f"query-{number}.json"
        spec.write_text(json.dumps({"sinks": sinks, "policy": POLICIES[policy]}))
        answer = crowd.contrail("query", folder, "--sequential", "--spec", spec, "--format", "canonical")
        assert answer, "an empty answer would prove little"
        return facts["id"], spec, answer

    with ThreadPoolExecutor(4) as pool:
        recordings = list(pool.map(record, range(-(-series // len(POLICIES)))))
        both = list(pool.map(question, range(2 * options.queries)))
    return both[: options.queries], both[options.queries :]


def ask(crowd, question):
    """Seconds until the query is acknowledged, and until it is answered; or None if it is refused."""
    recording, spec, answer = question
    started = time.monotonic()
    submitted = crowd.run("submit", recording, "--spec", spec)
    admitted = time.monotonic() - started
    if submitted.returncode == BUSY:
        return None
    if submitted.returncode != 0:
        raise RuntimeError(f"{spec.name}: {submitted.stderr}")
    if crowd.contrail("results", submitted.stdout.strip(), "--format", "canonical") != answer:
        raise RuntimeError(f"{spec.name}: WRONG answer")
    return admitted, time.monotonic() - started


@contextmanager
def failures(crowd, period):
    """The first comes at once, so that even a short phase has one."""
    ended, victims = threading.Event(), random.Random(len(crowd.nodes))

    def harm():
        crowd.restart(victims.randrange(len(crowd.nodes)))
        while not ended.wait(period):
            crowd.restart(victims.randrange(len(crowd.nodes)))

    thread = threading.Thread(target=harm)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def cpu_between(before, after):
    """For each process that lived throughout."""
    return [after[pid]["cpu"] - before[pid]["cpu"] for pid in before.keys() & after.keys()]


def start(crowd, nodes):
    before, started = crowd.etcd(), time.monotonic()
    crowd.start_all()
    seconds = time.monotonic() - started
    time.sleep(SETTLING_SECONDS)
    etcd = crowd.etcd() - before
    return {
        "until all are ready, s": seconds,
        "a node's CPU, ms": 1000 * statistics.mean(one["cpu"] for one in crowd.usages().values()),
        "etcd's CPU, ms a node": 1000 * etcd["cpu"] / nodes,
        "etcd sends, KB a node": etcd["bytes"] / 1000 / nodes,
    }


def quiet(crowd, options, nodes):
    before, used, started = crowd.etcd(), crowd.usages(), time.monotonic()
    with failures(crowd, options.kill_every):
        time.sleep(options.quiet_seconds)
    after, now, seconds = crowd.etcd(), crowd.usages(), time.monotonic() - started
    cpu = statistics.mean(cpu_between(used, now))
    median = lambda figure: statistics.median(one[figure] for one in now.values())
    etcd = after - before
    return {
        "a node's CPU, ms a second": 1000 * cpu / seconds,
        "a node's memory, MiB": median("mib"),
        "a node's threads": median("threads"),
        "a node's sockets": median("sockets"),
        "etcd's watchers": after["watchers"],
        "etcd's requests, a node and second": etcd["requests"] / nodes / seconds,
        "etcd sends, bytes a node and second": etcd["bytes"] / nodes / seconds,
        "etcd's CPU, % of a core": 100 * etcd["cpu"] / seconds,
    }


def burst(crowd, options, round):
    before, used = crowd.etcd(), crowd.usages()
    with ThreadPoolExecutor(len(round)) as pool, failures(crowd, options.kill_every):
        outcomes = list(pool.map(lambda question: ask(crowd, question), round))
    etcd, now = crowd.etcd() - before, crowd.usages()
    admissions, waits = zip(*filter(None, outcomes))
    return {
        "answered exactly": len(waits),
        "refused": len(round) - len(waits),
        "admission, median, ms": 1000 * statistics.median(admissions),
        "wait, median, s": statistics.median(waits),
        "wait, longest, s": max(waits),
        "the nodes' CPU, s a query": sum(cpu_between(used, now)) / len(round),
        "etcd's CPU, s a query": etcd["cpu"] / len(round),
        "etcd sends, KB a query": etcd["bytes"] / 1000 / len(round),
        "most sockets on a node": max(one["sockets"] for one in now.values()),
        "a node's peak memory, mean, MiB": statistics.mean(one["peak mib"] for one in now.values()),
    }


def one_by_one(crowd, round):
    admissions, waits = zip(*filter(None, (ask(crowd, question) for question in round)))
    return {
        "admission, median, ms": 1000 * statistics.median(admissions),
        "wait, median, ms": 1000 * statistics.median(waits),
    }


def election(crowd, nodes):
    before, leader = crowd.etcd(), crowd.etcd_leader()
    os.kill(leader, signal.SIGSTOP)
    try:
        time.sleep(FREEZE_SECONDS)
    finally:
        os.kill(leader, signal.SIGCONT)
    time.sleep(SETTLING_SECONDS)
    etcd = crowd.etcd() - before
    return {"requests, a node": etcd["requests"] / nodes, "its CPU, ms a node": 1000 * etcd["cpu"] / nodes}


def measure(options, nodes):
    with tempfile.TemporaryDirectory(prefix="contrail-crowd-") as folder:
        with Crowd(options.contrail, Path(folder)) as crowd:
            cold, warm = questions(crowd, options, nodes)
            crowd.prepare(nodes, options.cores_per_query)
            phases = {
                "start": lambda: start(crowd, nodes),
                "quiet": lambda: quiet(crowd, options, nodes),
                "cold": lambda: burst(crowd, options, cold),
                "warm": lambda: burst(crowd, options, warm),
                "alone": lambda: one_by_one(crowd, warm),
                "etcd's leader frozen": lambda: election(crowd, nodes),
                "in all": lambda: {"living nodes dropped from the list": crowd.lapses()},
            }
            figures = {}
            for phase, run in phases.items():
                print(f"{time.strftime('%T')} {nodes} nodes: {phase}", file=sys.stderr)
                figures |= {f"{phase}: {name}": value for name, value in run().items()}
    return figures


def main():
    options = parse_options()
    # Being told to stop must not leave a thousand processes behind.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    columns = {nodes: measure(options, nodes) for nodes in options.nodes}
    if options.json:
        return print(json.dumps(columns))
    print("| nodes |", " | ".join(f"{nodes:,}" for nodes in columns), "|")
    print("|---|" + "--:|" * len(columns))
    for name in columns[options.nodes[0]]:
        values = (column[name] for column in columns.values())
        print(f"| {name} |", " | ".join(f"{one:,.0f}" if one >= 100 else f"{one:.3g}" for one in values), "|")


main()
