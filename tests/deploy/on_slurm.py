"""Grows and shrinks a standing cluster with deploy/slurm/node.sbatch, under a real Slurm."""

import os

from cluster import Cluster
from sandbox import SUBNET, eventually, output

MACHINES, CORES = 3, 2
STANDING = ["etcd monitor storage"] * 3 + ["storage gateway node", "gateway"]
SLURM = """
ClusterName=test
SlurmctldHost=localhost({subnet}.254)
AuthInfo=socket={folder}/munge
StateSaveLocation={folder}
SlurmdSpoolDir={folder}/%n
SlurmctldPidFile={folder}/controller.pid
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SlurmdParameters=config_overrides
MailProg=/bin/true
NodeName=compute-[1-{machines}] CPUs={cores} RealMemory=4096
PartitionName=all Nodes=ALL Default=YES
"""


def start_slurm(network):
    folder = network.new_folder()
    os.environ["SLURM_CONF"] = str(folder / "slurm.conf")
    (folder / "slurm.conf").write_text(SLURM.format(subnet=SUBNET, folder=folder, machines=MACHINES, cores=CORES))
    (folder / "key").write_bytes(os.urandom(64))
    files = [f"--{kind}-file={folder / kind}" for kind in ["key", "pid", "seed"]]
    network.start("munged", "munged", "--foreground", "--force", f"--socket={folder}/munge", *files)
    eventually("munge is up", (folder / "munge").exists)
    namespaces = {f"compute-{n}": network.machine([f"compute-{n}"]) for n in range(1, MACHINES + 1)}
    network.start("slurmctld", "slurmctld", "-D")
    for name, namespace in namespaces.items():
        network.start(name, "nsenter", f"--net=/run/netns/{namespace}", "slurmd", "-D", "-N", name)


def cluster_file(network):
    text = "[defaults]\ncores = 1\nmemory = '2 GiB'\n"
    for index, roles in enumerate(STANDING):
        name = f"standing-{index}"
        text += f"[[host]]\nname = '{name}'\nroles = {roles.split()}\nnamespace = '{network.machine([name])}'\n"
    text += f"[[host]]\nname = 'worker'\nroles = ['node']\nnetwork = '{SUBNET}.0/24'\n"
    return text + f"resources.data = '{network.new_folder()}'\n"


def check(network, deploy):
    start_slurm(network)
    cluster = Cluster(network, cluster_file(network))
    output(cluster.program, "cluster", "up", "--dir", cluster.folder)
    cluster.upload()

    recipe = [deploy / "slurm/node.sbatch", network.bundle, cluster.config(cluster.pool)]
    output("sbatch", f"--array=1-{MACHINES}", "--mem=4G", *recipe, cwd=network.folder)
    cluster.await_nodes(1 + MACHINES)
    granted = [(node["cores"], int(node["memory_bytes"])) for node in cluster.nodes() if "compute" in node["name"]]
    assert granted == [(CORES, 3 << 30)] * MACHINES, granted
    cluster.must_answer()

    output("scancel", "--name=contrail")
    cluster.await_nodes(1)
    logs = list(network.folder.glob("slurm-*.out"))
    eventually("each job's node has left", lambda: sum("left the cluster" in log.read_text() for log in logs) == MACHINES)
    cluster.must_be_exact(cluster.submit())
