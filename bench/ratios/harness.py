"""Runs and times commands, keeps recordings, and prints and checks what comes out."""

import hashlib
import json
import os
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache

GIB = 1 << 30


@dataclass
class Run:
    seconds: float
    cpu_seconds: float
    #: Not known for a cluster.
    peak_bytes: int | None
    #: Of its standard output, or of its answer.
    sha256: str
    #: The CPU time of each of the engine's phases, in words.
    profile: str = ""

    def __str__(self):
        cost = f"{self.seconds:.3f} s, CPU {self.cpu_seconds:.1f} s"
        if self.peak_bytes:
            cost += f", {self.peak_bytes / GIB:.2f} GiB"
        return f"{cost} ({self.profile})" if self.profile else cost


class Recording:
    def __init__(self, folder, facts):
        self.folder, self.facts = folder, facts

    def incident(self, name):
        """A planted incident's query, and the digest of its exact answer."""
        incidents = self.folder.with_suffix(".incidents")
        query = json.loads((incidents / f"{name}.query.json").read_text())
        return query, digest((incidents / f"{name}.answer").read_bytes())


def digest(data):
    return hashlib.sha256(data).hexdigest()


def events(*numbers):
    return [{"events": [number, number]} for number in numbers]


def side_by_side(*jobs):
    """Runs jobs that each use one core, which would take too long in turn."""
    with ThreadPoolExecutor(min(len(jobs), len(os.sched_getaffinity(0)))) as pool:
        return list(pool.map(lambda job: job(), jobs))


class Bench:
    def __init__(self, options, scratch):
        self.options, self.scratch = options, scratch
        self.folder = (options.folder or scratch).resolve()
        self.folder.mkdir(parents=True, exist_ok=True)
        self.checked, self.missed = 0, []
        self.resources = ["--jobs", options.cores]
        if options.memory:
            self.resources += ["--memory", options.memory]

    def time(self, command, source=os.devnull, keep=None):
        """Runs a command from a file to a file, so that no reader slows it. Keeps that if asked."""
        output = open(keep, "w+b") if keep else tempfile.TemporaryFile(dir=self.scratch)
        with output, open(source, "rb") as stdin:
            started = time.monotonic()
            process = subprocess.Popen(list(map(str, command)), stdin=stdin, stdout=output)
            timer = threading.Timer(self.options.patience, process.kill)
            timer.start()
            try:
                _, status, usage = os.wait4(process.pid, 0)
                seconds = time.monotonic() - started
                process.returncode = os.waitstatus_to_exitcode(status)
            finally:
                timer.cancel()
                process.kill()
            if process.returncode != 0:
                raise RuntimeError(f"{process.args} gave {process.returncode} after {seconds:.0f} s")
            output.seek(0)
            sha256 = hashlib.file_digest(output, "sha256").hexdigest()
        return Run(seconds, usage.ru_utime + usage.ru_stime, usage.ru_maxrss << 10, sha256)

    def contrail(self, *arguments):
        """Runs a command, and returns what it prints."""
        command = [self.options.contrail, *map(str, arguments)]
        return subprocess.check_output(command, text=True, timeout=self.options.patience)

    def json(self, *arguments):
        return json.loads(self.contrail(*arguments, "--json"))

    def spec(self, query):
        with tempfile.NamedTemporaryFile("w", dir=self.scratch, delete=False) as file:
            json.dump(query, file)
        return file.name

    def recording(self, guest, instructions):
        folder = self.folder / f"{guest}-{instructions:.0f}-{self.options.seed}"
        if not folder.exists():
            more = ["--incidents", folder.with_suffix(".incidents")]
            if guest == "routing":
                more += ["--traffic-out", folder.with_suffix(".traffic")]
            size = ["--instructions", int(instructions), "--seed", self.options.seed]
            self.json("generate", guest, *size, "--out", folder, *more)
        return Recording(folder, self.json("info", folder))

    @cache
    def routing(self):
        return self.recording("routing", self.options.instructions)

    def timed(self, way, recording, query, *more):
        """Times `replay` or `engine` in a fresh process, from the first source to the last sink."""
        more = ["--only", way, *self.resources, *more]
        (run,) = self.json("bench", recording.folder, "--spec", self.spec(query), *more)["runs"]
        profile = ", ".join(f"{part['name']} {part['cpu_seconds']:.1f}" for part in run["phases"])
        sha256 = run["answer"]["sha256"] if run["answer"] else ""
        return Run(run["seconds"], run["cpu_seconds"], run["peak_memory_bytes"], sha256, profile)

    def oracle(self, recording, query):
        """The sequential pass's cost, and the file with its answer. Both are kept."""
        name = digest(json.dumps([recording.facts["output_sha256"], query]).encode())[:16]
        answer, cost = self.folder / f"{name}.answer", self.folder / f"{name}.cost"
        if not cost.exists():
            command = [self.options.contrail, "query", recording.folder, "--sequential"]
            run = self.time([*command, "--spec", self.spec(query)], keep=answer)
            cost.write_text(json.dumps(vars(run)))
        return Run(**json.loads(cost.read_text())), answer

    def recut(self, recording, query, keep=None):
        """The answer's digest under cuts that are not at checkpoints, where the engine's own lie."""
        length = recording.facts["instructions"] // (3 * self.options.cores + 1) | 1
        cuts = [*self.resources, "--epoch-instructions", length]
        command = [self.options.contrail, "query", recording.folder, "--spec", self.spec(query), *cuts]
        return self.time(command, keep=keep).sha256

    def check(self, name, run, sha256, authority):
        if run.sha256 != sha256:
            raise RuntimeError(f"{name}: WRONG: {run.sha256}, but {authority} gives {sha256}")
        self.checked += 1
        self.show(name, f"{run}; agrees with {authority}")
        return run

    def show(self, name, figure):
        print(f"  {name}: {figure}", flush=True)

    def target(self, name, ratio, at_most=None, at_least=None):
        is_met = ratio <= at_most if at_most else ratio >= at_least
        bound = f"at most {at_most:g}" if at_most else f"at least {at_least:g}"
        print(f"{'met ' if is_met else 'MISS'} {name}: {ratio:.3g} ({bound})", flush=True)
        if not is_met:
            self.missed.append(name)
