"""Many node processes, on the etcd and the store of a local cluster, and what each of them uses."""

import json
import os
import re
import signal
import ssl
import subprocess
import time
import tomllib
import urllib.request
from collections import Counter
from pathlib import Path

#: Below the ports that the kernel lends to outgoing connections.
FIRST_PORT = 10_000
#: As many as `contrail cluster init` lists.
CLIENT_NODES = 32
#: A node would otherwise start a thread for each of this machine's cores.
ENVIRONMENT = os.environ | {"TOKIO_WORKER_THREADS": "2"}
#: With so little, a node gives back at once what it frees.
MEMORY_BYTES = 512 << 20
PATIENCE_SECONDS = 300
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def usage(pid):
    """CPU time so far; and now, the memory that is the process's own, its threads and sockets."""
    process = Path(f"/proc/{pid}")
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    status, sockets = (process / "status").read_text(), 0
    mebibytes = lambda field: int(re.search(rf"{field}:\s*(\d+)", status)[1]) / 1024
    for descriptor in (process / "fd").iterdir():
        try:
            sockets += os.readlink(descriptor).startswith("socket:")
        except FileNotFoundError:
            pass
    return {
        "cpu": (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND,
        "mib": mebibytes("RssAnon"),
        "peak mib": mebibytes("VmHWM") - mebibytes("RssFile"),
        "threads": int(fields[17]),
        "sockets": sockets,
    }


class Crowd:
    """Its nodes are copies of the cluster's one, with ports of their own, and with no supervisors."""

    def __init__(self, program, folder):
        self.program, self.folder, self.nodes = program, folder, []
        self.cluster = ["--dir", folder / "cluster"]
        self.client = folder / "cluster/client.toml"

    def __enter__(self):
        self.contrail("cluster", "up", *self.cluster, "--nodes", 1, "--cores-per-node", 1)
        status = json.loads(self.contrail("cluster", "status", *self.cluster, "--json"))
        self.daemons = {daemon["name"]: daemon["pid"] for daemon in status["processes"]}
        self.template = (self.folder / "cluster/hosts/node-0/run/node-0/node.toml").read_text()
        self.settings = tomllib.loads(self.template)
        files = self.settings["tls"]
        trust = ssl.create_default_context(cafile=files["ca"])
        trust.load_cert_chain(files["certificate"], files["key"])
        # Python 3.13 began to ask for extensions that the other clients do without.
        trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
        self.opener = urllib.request.build_opener(*handlers)
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill()
        for node in self.nodes:
            node.wait()
        self.contrail("cluster", "down", *self.cluster)

    def run(self, *arguments):
        return subprocess.run(
            [self.program, *map(str, arguments)],
            env=ENVIRONMENT | {"CONTRAIL_CLUSTER": str(self.client)},
            capture_output=True,
            text=True,
            timeout=PATIENCE_SECONDS,
        )

    def contrail(self, *arguments):
        outcome = self.run(*arguments)
        if outcome.returncode != 0:
            raise RuntimeError(f"{arguments}: {outcome.stderr}")
        return outcome.stdout

    def prepare(self, count, cores_per_query):
        """Stops the cluster's own node, and writes the settings of `count` in its place."""
        os.kill(self.daemons["node-0"], signal.SIGTERM)
        host = self.settings["api"]["advertise"].partition(":")[0]
        for index in range(count):
            text = self.template.replace('name = "node-0"', f'name = "crowd-{index}"')
            text = text.replace(self.settings["data"], str(self.folder / f"crowd-{index}"))
            text = re.sub(r"cores_per_query = \d+", f"cores_per_query = {cores_per_query}", text)
            text = re.sub(r"\nmemory = \d+", f"\nmemory = {MEMORY_BYTES}", text)
            for offset, endpoint in enumerate(["api", "peer"]):
                address = f"{host}:{FIRST_PORT + 2 * index + offset}"
                text = text.replace(self.settings[endpoint]["advertise"], address)
            (self.folder / f"crowd-{index}.toml").write_text(text)
        self.listed = range(0, count, -(-count // CLIENT_NODES))
        self.urls = [f"https://{host}:{FIRST_PORT + 2 * index}" for index in range(count)]
        nodes = f"nodes = {json.dumps([self.urls[index] for index in self.listed])}"
        text = re.sub(r"nodes = \[.*?\]", nodes, self.client.read_text(), flags=re.DOTALL)
        self.client.write_text(text)

    def start_all(self):
        self.nodes.extend(map(self.start, range(len(self.urls))))
        deadline = time.monotonic() + PATIENCE_SECONDS
        for url in self.urls:
            while not self.is_ready(url):
                if time.monotonic() > deadline:
                    raise RuntimeError(f"{url} is not ready after {PATIENCE_SECONDS} s")
                time.sleep(0.05)

    def start(self, index):
        command = [self.program, "node", "--settings", self.folder / f"crowd-{index}.toml"]
        with open(self.folder / f"crowd-{index}.log", "a") as log:
            # The kernel shares the cores among sessions, and a supervisor's node has its own too.
            return subprocess.Popen(command, env=ENVIRONMENT, stderr=log, start_new_session=True)

    def restart(self, index):
        self.nodes[index].kill()
        self.nodes[index].wait()
        self.nodes[index] = self.start(index)

    def is_ready(self, url):
        try:
            with self.opener.open(f"{url}/readyz", timeout=10):
                return True
        except OSError:
            return False

    def usages(self):
        return {node.pid: usage(node.pid) for node in self.nodes}

    def etcd_sheets(self):
        for url in self.settings["etcd"]["endpoints"]:
            yield self.opener.open(f"{url}/metrics", timeout=PATIENCE_SECONDS).read().decode()

    def etcd_leader(self):
        leads = ["\netcd_server_is_leader 1" in sheet for sheet in self.etcd_sheets()]
        return self.daemons[f"etcd-{leads.index(True)}"]

    def etcd(self):
        """Sums over its members."""
        names = {
            "bytes": "etcd_network_client_grpc_sent_bytes_total",
            "requests": "grpc_server_started_total",
            "watchers": "etcd_debugging_mvcc_watcher_total",
            "cpu": "process_cpu_seconds_total",
        }
        sums = Counter()
        for sheet in self.etcd_sheets():
            for short, name in names.items():
                values = re.findall(rf"^{name}(?:{{.*}})? (\S+)$", sheet, re.MULTILINE)
                sums[short] += sum(map(float, values))
        return sums

    def lapses(self):
        """How often nodes have joined, beyond once for each start."""
        logs = (self.folder / f"crowd-{index}.log" for index in range(len(self.urls)))
        joins = [re.findall(r'joined the cluster","id":"(\w+)', log.read_text()) for log in logs]
        return sum(len(ids) - len(set(ids)) for ids in joins)
