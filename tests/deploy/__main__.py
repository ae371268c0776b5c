"""Checks deploy/ as far as that can be done with no systemd and no Kubernetes running.

    unshare --map-root-user --net --mount python3 tests/deploy CONTRAIL kubernetes|systemd
"""

import base64
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from pathlib import Path

import manifests
from manifests import Pod
from sandbox import PATIENCE_SECONDS, Container, Network, eventually

ROOT = Path(__file__).resolve().parents[2]
#: Of each pool.
REPLICAS = 3
INCIDENT = "leaked-card"


def output(*command):
    return subprocess.check_output(list(map(str, command)), text=True, timeout=PATIENCE_SECONDS)


class Cluster:
    """What `init` makes of a cluster file."""

    def __init__(self, network, text):
        self.program, self.folder = network.bundle / "bin/contrail", network.new_folder()
        # One small machine plays them all.
        text = re.sub(r'storage_size = "[^"]*"', 'storage_size = "2 GiB"', text)
        (self.folder / "plan.toml").write_text(text)
        output(self.program, "cluster", "init", self.folder / "plan.toml", "--dir", self.folder)
        hosts = tomllib.loads(text)["host"]
        self.hosts = [host for host in hosts if "pool" not in host]
        (self.pool,) = [host for host in hosts if "pool" in host]

    def share(self, host):
        return self.folder / "hosts" / host["name"]

    def client(self, *arguments):
        return output(self.program, *arguments, "--cluster", self.folder / "client.toml")

    def must_answer(self, nodes):
        listed = lambda: json.loads(self.client("nodes", "--json"))["nodes"]
        eventually("all nodes on the list", lambda: len(listed()) == nodes)
        incidents = self.folder / "incidents"
        size = ["--instructions", "1e8", "--incidents", incidents]
        recording = self.client("generate", "routing", *size, "--upload", "day").strip()
        spec = ["--spec", incidents / f"{INCIDENT}.query.json", "--format", "canonical"]
        assert self.client("query", recording, *spec) == (incidents / f"{INCIDENT}.answer").read_text()
        progress = json.loads(self.client("queries", "--json"))["queries"][0]["progress"]
        assert progress["workers"] > 1, f"the nodes did not reach each other: {progress}"


def kubernetes(network, deploy):
    folder = deploy / "kubernetes"
    objects = manifests.load("---\n".join(file.read_text() for file in folder.glob("*.yaml")))
    with_secrets = lambda cluster: objects | manifests.load(output(folder / "secrets", cluster.folder))
    ours = Cluster(network, (folder / "cluster.toml").read_text())
    store, counts = [], defaultdict(int)
    for host in ours.hosts:
        workload = "voter" if "etcd" in host["roles"] else "storage"
        machine, fields = network.machine([], host["address"]), {"spec.nodeName": host["name"]}
        store.append(Pod(network, with_secrets(ours), workload, machine, fields, defaultdict(network.new_folder)))
        counts[workload] += 1
    assert all(objects["StatefulSet", name]["spec"]["replicas"] == counts[name] for name in counts)
    eventually("the store ready", lambda: all(pod.is_ready() for pod in store))
    run_pool(network, with_secrets(ours), ours)

    # The same etcd and store now play the user's own, for a cluster with another authority.
    node = tomllib.loads((ours.share(ours.pool) / "node.toml").read_text())
    text = (folder / "own-services.toml").read_text()
    text = re.sub(r'\["https://etcd.*\]', json.dumps(node["etcd"]["endpoints"]), text)
    text = re.sub(r'\["https://s3.*\]', json.dumps(node["store"]["endpoints"]) + '\nca = "/etc/etcd/ca.pem"', text)
    for key in ["access_key", "secret_key"]:
        text = text.replace(f"your {key.replace('_', ' ')}", node["store"][key])
    theirs = Cluster(network, text)
    files = {"ca.pem": "ca.pem", "client.pem": "certificate.pem", "client.key": "key.pem"}
    data = {name: base64.b64encode((ours.share(ours.pool) / files[name]).read_bytes()) for name in files}
    run_pool(network, with_secrets(theirs) | {("Secret", "etcd-client"): {"data": data}}, theirs)
    for pod in store:
        pod.delete()


def run_pool(network, objects, cluster):
    workload, pods, names = objects["StatefulSet", "node"], [], []
    service = objects["Service", workload["spec"]["serviceName"]]["metadata"]
    requests = workload["spec"]["template"]["spec"]["containers"][0]["resources"]["requests"]
    gibibytes = lambda size: int(re.fullmatch(r"(\d+) ?GiB?", size)[1])
    assert int(requests["cpu"]) == cluster.pool["resources"]["cores"]
    assert gibibytes(requests["memory"]) > gibibytes(cluster.pool["resources"]["memory"])
    for index in range(REPLICAS):
        name, address = f"{workload['metadata']['name']}-{index}", next(network.spare_addresses)
        names.append(f"{name}.{service['name']}.{service['namespace']}.svc")
        machine = network.machine([names[-1], cluster.pool["alias"]], address)
        pods.append(Pod(network, objects, "node", machine, {"metadata.name": name, "status.podIP": address}, {}))
    eventually("the nodes ready", lambda: all(pod.is_ready() for pod in pods))
    cluster.must_answer(REPLICAS)
    for pod, name in zip(pods, names):
        pod.delete()
        network.forget(name)


def systemd(network, deploy):
    verify = ["bwrap", "--dev-bind", "/", "/", "--tmpfs", "/opt", "--bind", network.bundle, "/opt/contrail"]
    verify += ["systemd-analyze", "verify", "--man=no", *deploy.glob("systemd/*.service")]
    verdict = subprocess.run(verify, capture_output=True, text=True)
    assert verdict.returncode == 0 and "contrail" not in verdict.stderr, verdict.stderr
    cluster = Cluster(network, (deploy / "cluster.toml").read_text())
    machines = [("contrail", host, host["name"], host.get("address", host["name"])) for host in cluster.hosts]
    for name in (f"{cluster.pool['name']}-{index}" for index in range(REPLICAS)):
        machines.append(("contrail-node", cluster.pool, name, f"{name}.{cluster.pool['address']}"))
    running = []
    for unit, host, name, address in machines:
        text = (deploy / f"systemd/{unit}.service").read_text().replace("%l", name)
        unit = dict(re.findall(r"^(\w+)=(.*)", text, re.MULTILINE))
        share = shutil.copytree(cluster.share(host), network.new_folder() / "share")
        folders = ["/tmp", f"/var/lib/{unit['StateDirectory']}"]
        folders += [f"/var/log/{unit['LogsDirectory']}"] if "LogsDirectory" in unit else []
        # README.md has the operator add this one.
        folders += filter(None, [host.get("resources", {}).get("storage_data")])
        mounts = [(network.new_folder(), folder, True) for folder in folders]
        mounts.append((share, "/etc/contrail", unit.get("ReadWritePaths") == "/etc/contrail"))
        command, environment = unit["ExecStart"].split(), {"PATH": "/usr/bin"}
        running.append((unit, Container(network, network.machine([address]), command, mounts, environment)))
    check = "/opt/contrail/bin/contrail cluster status --check --dir /etc/contrail".split()
    eventually("the hosts ready", lambda: all(one.succeeds(check) for unit, one in running if "ExecStop" in unit))
    cluster.must_answer(REPLICAS + sum("node" in host["roles"] for host in cluster.hosts))
    for unit, container in reversed(running):
        if "ExecStop" in unit:
            container.succeeds(unit["ExecStop"].split())
        else:
            os.kill(container.pid, signal.SIGTERM)
        container.must_end_well()


def main():
    program, system = sys.argv[1:]
    with tempfile.TemporaryDirectory(prefix="contrail-deploy-", ignore_cleanup_errors=True) as folder:
        bundle = Path(folder) / "bundle"
        output(ROOT / "scripts/bundle", program, bundle)
        {"kubernetes": kubernetes, "systemd": systemd}[system](Network(Path(folder), bundle), bundle / "deploy")


main()
