"""A Contrail cluster as its operator and its users see it."""

import json
import re
import subprocess
import tomllib

from sandbox import eventually, output

INCIDENT = "leaked-card"


class Cluster:
    """What `init` makes of a cluster file with one pool."""

    def __init__(self, network, text, storage_size="4 GiB"):
        self.program, self.folder = network.bundle / "bin/contrail", network.new_folder()
        # One small machine plays them all.
        text = re.sub(r'storage_size = "[^"]*"', f'storage_size = "{storage_size}"', text)
        (self.folder / "plan.toml").write_text(text)
        output(self.program, "cluster", "init", self.folder / "plan.toml", "--dir", self.folder)
        hosts = tomllib.loads(text)["host"]
        (self.pool,) = [host for host in hosts if "pool" in host or "network" in host]
        self.hosts = [host for host in hosts if host is not self.pool]

    def config(self, host):
        return self.folder / "hosts" / host["name"]

    def client(self, *arguments):
        return output(self.program, *arguments, "--cluster", self.folder / "client.toml")

    def nodes(self):
        """None while no node answers."""
        try:
            return json.loads(self.client("nodes", "--json"))["nodes"]
        except subprocess.CalledProcessError:
            return None

    def await_nodes(self, count):
        eventually(f"{count} nodes on the list", lambda: len(self.nodes() or []) == count)

    def upload(self, instructions="1e8", seed=0):
        """Uploads a run with a planted incident, which `submit` then asks about."""
        self.incidents = self.folder / f"incidents-{seed}"
        size = ["--instructions", instructions, "--seed", seed, "--incidents", self.incidents]
        self.recording = self.client("generate", "routing", *size, "--upload", f"day-{seed}").strip()

    def submit(self, *options):
        spec = self.incidents / f"{INCIDENT}.query.json"
        return self.client("submit", self.recording, "--spec", spec, *options).strip()

    def start_linking(self):
        command = [self.program, "link", self.recording, "--policy", "data"]
        command += ["--cluster", self.folder / "client.toml"]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def remove(self):
        """Waits for the link that follows a first query, so that the workers are idle afterwards."""
        self.client("link", self.recording, "--policy", "data")
        self.client("recordings", "delete", self.recording)

    def status(self, query):
        return json.loads(self.client("status", query, "--json"))

    def must_be_exact(self, query):
        answer = self.client("results", query, "--format", "canonical")
        assert answer == (self.incidents / f"{INCIDENT}.answer").read_text()

    def must_answer(self):
        """Once the recording is linked, only a cold query needs more than one node."""
        self.must_be_exact(self.submit())
        self.must_be_exact(query := self.submit("--cold"))
        progress = self.status(query)["progress"]
        assert progress["workers"] > 1, f"the nodes did not reach each other: {progress}"
