"""A cluster on this machine, as its client sees it: cold, warm, and with a slow or a killed worker."""

import json
import os
import re
import shutil
import signal
import ssl
import statistics
import threading
import time
import tomllib
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from harness import digest, events
from machine import cold_narrow
from questions import late_outputs, report_output

NODES = 4
#: A slow worker runs for a tenth of each period, which is too short for it to seem dead.
SLOW_SHARE, SLOW_PERIOD_SECONDS = 0.1, 0.1
#: As shares of the undisturbed wait. The later a worker dies, the more is lost with it.
KILL_MOMENTS = (0.5, 0.85)
#: For the nodes to learn of one another's deaths and starts.
SETTLING_SECONDS = 3


class Cluster:
    def __init__(self, bench):
        self.bench, self.folder = bench, bench.scratch / "cluster"
        self.client = bench.scratch / "client.toml"

    def command(self, action, *more):
        return self.bench.contrail("cluster", action, "--dir", self.folder, *more)

    def up(self, recording):
        cores = max(1, self.bench.options.cores // NODES)
        self.command("up", "--nodes", NODES, "--cores-per-node", cores)
        text = (self.folder / "client.toml").read_text()
        self.settings = tomllib.loads(text)
        # The first node then coordinates every query, and the last one is only a worker.
        only_first = f"nodes = {json.dumps(self.settings['nodes'][:1])}"
        self.client.write_text(re.sub(r"nodes = \[.*?\]", only_first, text, flags=re.DOTALL))
        self.bench.contrail("upload", recording.folder, "--name", "day", "--cluster", self.client)

    def nodes(self):
        processes = json.loads(self.command("status", "--json"))["processes"]
        return [process for process in processes if process["role"] == "node"]

    def cool(self):
        """Starts every node afresh, with no summaries and no chunks."""
        nodes = self.nodes()
        for node in nodes:
            if node["pid"]:
                os.kill(node["pid"], signal.SIGKILL)
        time.sleep(SETTLING_SECONDS)
        for node in nodes:
            for cache in Path(node["data"]).iterdir():
                if cache.is_dir():
                    shutil.rmtree(cache)
            self.command("start", node["name"])
        time.sleep(SETTLING_SECONDS)

    def ask(self, query, warmth):
        client = ["--cluster", self.client]
        spec = ["--spec", self.bench.spec(query)]
        run = self.bench.time([self.bench.options.contrail, "query", "day", *spec, *client])
        progress = self.bench.json("queries", *client)["queries"][0]["progress"]
        if (progress["warmth"] == "cold") != (warmth == "cold"):
            raise RuntimeError(f"a query that should be {warmth} was {progress['warmth']}")
        run.cpu_seconds, run.peak_bytes = progress["core_seconds"], None
        run.profile = f"{progress['epochs_reused']} of {progress['epochs']} epochs reused"
        return run

    def get(self, node, route):
        trust = ssl.create_default_context(cadata=self.settings["ca_certificate"])
        # Python 3.13 began to ask for extensions that the other clients do without.
        trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
        direct = urllib.request.ProxyHandler({})
        opener = urllib.request.build_opener(direct, urllib.request.HTTPSHandler(context=trust))
        opener.addheaders = [("Authorization", f"Bearer {self.settings['token']}")]
        return opener.open(node + route).read().decode()

    def metric(self, name):
        """Its sum over all nodes."""
        sheets = (self.get(node, "/metrics") for node in self.settings["nodes"])
        return sum(float(re.search(rf"^{name} (\S+)", sheet, re.MULTILINE)[1]) for sheet in sheets)


@contextmanager
def meanwhile(harm):
    """Runs `harm` on a thread, and gives it an event that is set when it should end."""
    ended = threading.Event()
    thread = threading.Thread(target=harm, args=[ended])
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def slowing(pid):
    def harm(ended):
        while not ended.wait(SLOW_PERIOD_SECONDS * SLOW_SHARE):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(SLOW_PERIOD_SECONDS * (1 - SLOW_SHARE))
            os.kill(pid, signal.SIGCONT)

    return meanwhile(harm)


def killing(pid, seconds):
    def harm(ended):
        if ended.wait(seconds):
            print("  the query ended before its worker was killed")
        else:
            os.kill(pid, signal.SIGKILL)

    return meanwhile(harm)


def measure_warm(bench, cluster, recording, cold):
    late = late_outputs(bench, recording)
    rows = bench.oracle(recording, late)[1].read_bytes().splitlines(keepends=True)
    answers = {int(row.split(b"\t", 1)[0]): row for row in rows}
    waits = {}
    for term in late["sinks"]:
        output = term["events"][0]
        run = cluster.ask({**late, "sinks": events(output)}, "warm")
        bench.check(f"warm, output {output}", run, digest(answers.get(output, b"")), "the oracle")
        waits[output] = run.seconds
    report = waits.pop(report_output(bench, recording))
    for name in ("heavy-statement", "leaked-card"):
        query, answer = recording.incident(name)
        run = bench.check(f"warm, {name}", cluster.ask(query, "warm"), answer, "the incident")
        waits[name] = run.seconds
    bench.target("cold / median warm", cold.seconds / statistics.median(waits.values()), at_least=20)
    bench.target("cold / slowest warm", cold.seconds / max(waits.values()), at_least=20)
    bench.target("cold / warm REPORT", cold.seconds / report, at_least=20)


def measure_cluster(bench, cluster, recording):
    query, answer = recording.incident("slow-route")

    def ask_cold(name):
        return bench.check(name, cluster.ask(query, "cold"), answer, "the incident")

    alone = cold_narrow(bench, recording, "one process")
    cluster.up(recording)
    first = ask_cold("cluster, just after the upload")
    cluster.cool()
    second = ask_cold("cluster, after a restart")
    # Each ratio takes whichever of the two makes it harder to meet.
    cold, slower = sorted((first, second), key=lambda run: run.seconds)
    bench.target("cluster / one process", slower.seconds / alone.seconds, at_most=1.25)
    sent, held = map(cluster.metric, ("contrail_peer_sent_bytes_total", "contrail_summary_bytes"))
    bench.show("bytes", f"{sent:,.0f} sent between nodes, {held:,.0f} in summaries")
    bench.target("bytes sent / summaries", sent / held, at_most=0.01)
    measure_warm(bench, cluster, recording, cold)

    cluster.cool()
    with slowing(cluster.nodes()[-1]["pid"]):
        slow = ask_cold("a slow worker")
    evenly = cold.seconds * NODES / (NODES - 1 + SLOW_SHARE)
    bench.target("slow worker / work shared evenly", slow.seconds / evenly, at_most=1.3)

    waits = []
    for moment in KILL_MOMENTS:
        cluster.cool()
        with killing(cluster.nodes()[-1]["pid"], cold.seconds * moment):
            waits.append(ask_cold(f"a worker killed at {moment:.0%}").seconds)
    bench.target("killed worker / undisturbed", max(waits) / cold.seconds, at_most=1.5)


def measure(bench):
    with running(bench) as cluster:
        measure_cluster(bench, cluster, bench.routing())


@contextmanager
def running(bench):
    """Gives a cluster to bring up, and takes it down afterwards."""
    cluster = Cluster(bench)
    try:
        yield cluster
    finally:
        if cluster.folder.exists():
            cluster.command("down")
            shutil.rmtree(cluster.folder)
