"""Installs the chart on a real Kubernetes as deploy/README.md says, scales it, and puts it under faults."""

import json
import re
import ssl
import threading
import tomllib
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import helm_python as helm
from cluster import Cluster
from kubelets import HERE, Kubernetes
from sandbox import PATIENCE_SECONDS, eventually, output

STANDING, MOST, CORES = 2, 6, 1
#: Instructions. A cold query or a link must outlast the change of the pool, on the standing workers and on the most.
RUN_WHILE_GROWING, RUN_WHILE_SHRINKING, RUN_WHILE_LINKING = "1e10", "2e10", "3e10"
#: Scouts would answer those queries on two cores, before the pool has changed. Summaries use every worker.
WITHOUT_SCOUTS = "\n[limits]\nscout_from_instructions = 1_000_000_000_000\n"
#: Graphs may fill 70% of it. The longest run takes 1.8 GiB, its graph 0.8, and a link that loses workers saves more.
STORAGE_SIZE = "6 GiB"
SMALL = {"resources": {"requests": {"cpu": "100m", "memory": "1Gi"}, "limits": {"memory": "4Gi"}}}
VALUES = {
    "image": {"tag": "test"},
    # A pod's disk is a tmpfs here, so its files come out of its memory. With 4 GiB, three cannot hold the link's.
    "workers": {"cores": CORES, "memoryGiB": 12, "diskGiB": 0, "standing": STANDING, "drainSeconds": 2},
    "autoscaling": {"most": MOST, "idleSeconds": 0},
    "service": {"type": "ClusterIP"},
}


class MetricsAdapter:
    """Stands in for Prometheus and its adapter: it tells Kubernetes what `cores_wanted()` returns."""

    GROUP, VERSION, METRIC = "external.metrics.k8s.io", "v1beta1", "contrail_cores_wanted"

    def __init__(self, kubernetes):
        self.cores_wanted, adapter = (lambda: 0), self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                body = json.dumps(adapter.answer(self.path)).encode()
                self.send_response(200)
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, *_):
                pass

        server = ThreadingHTTPServer((HERE, 8443), Handler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(kubernetes.certificate, kubernetes.key)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        kubernetes.kubectl("create", "service", "externalname", "adapter", "--external-name", HERE)
        spec = {"group": self.GROUP, "version": self.VERSION, "groupPriorityMinimum": 1, "versionPriority": 1}
        spec |= {"service": {"namespace": "default", "name": "adapter", "port": 8443}, "insecureSkipTLSVerify": True}
        service = {"apiVersion": "apiregistration.k8s.io/v1", "kind": "APIService", "spec": spec}
        service["metadata"] = {"name": f"{self.VERSION}.{self.GROUP}"}
        kubernetes.kubectl("apply", "--filename=-", input=json.dumps(service))

    def answer(self, path):
        group = f"{self.GROUP}/{self.VERSION}"
        if not path.partition("?")[0].endswith(self.METRIC):
            return {"kind": "APIResourceList", "apiVersion": "v1", "groupVersion": group, "resources": []}
        items = [{"metricName": self.METRIC, "value": str(self.cores_wanted())}]
        return {"kind": "ExternalMetricValueList", "apiVersion": group, "items": items}


def is_ready(pod):
    return Kubernetes.condition(pod, "Ready") and "deletionTimestamp" not in pod["metadata"]


class Release:
    def __init__(self, kubernetes, folder, namespace, cluster, values, etcd_client=()):
        self.kubernetes, self.namespace = kubernetes, namespace
        self.kubectl("create", "namespace", namespace)
        self.kubectl("apply", "--server-side", "--filename=-", input=output(folder / "secrets", cluster.folder))
        if etcd_client:
            self.kubectl("create", "secret", "generic", "etcd-client", *etcd_client)
        config = helm.Config(kubeconfig_path=kubernetes.kubeconfig, namespace=namespace)
        config.install(folder / "chart", "contrail", VALUES | values)
        address = kubernetes.get("--namespace", namespace, "service", "api")["spec"]["clusterIP"]
        with open(kubernetes.network.hosts, "a") as hosts:
            print(address, cluster.pool["alias"], file=hosts)

    def kubectl(self, *arguments, input=None):
        return self.kubernetes.kubectl("--namespace", self.namespace, *arguments, input=input)

    def pods(self, kind):
        selector = f"--selector=app.kubernetes.io/name=contrail-{kind}"
        return self.kubernetes.get("--namespace", self.namespace, "pods", selector)

    def await_ready(self, **counts):
        has_all = lambda: all(sum(map(is_ready, self.pods(kind))) == counts[kind] for kind in counts)
        eventually(f"these pods are ready: {counts}", has_all)


def check(network, deploy):
    folder = deploy / "kubernetes"
    kubernetes = Kubernetes(network)
    try:
        adapter = MetricsAdapter(kubernetes)
        bundled, store = install_with_the_bundled_store(kubernetes, folder)
        check_store_faults(kubernetes, store, bundled)
        # The same etcd and store now play the user's own, for a cluster with another authority.
        store.kubectl("delete", "horizontalpodautoscaler,deployment", "worker")
        cluster, release = install_on_own_services(kubernetes, folder, bundled)
        check_scaling(adapter, cluster, release)
    except BaseException:
        print(kubernetes.kubectl("get", "--all-namespaces", "--output=wide", "nodes,pods,hpa,events"))
        raise


def install_with_the_bundled_store(kubernetes, folder):
    cluster = Cluster(kubernetes.network, (folder / "bundled-store.toml").read_text(), STORAGE_SIZE)
    label = lambda host: f"contrail/role={'voter' if 'etcd' in host['roles'] else 'storage'}"
    kubernetes.add_machines([(host["name"], host["address"], label(host)) for host in cluster.hosts])
    for machine in kubernetes.machines.values():
        for name in ["contrail", "contrail-config"]:
            output("install", "--directory", "--owner=10001", machine / "lib" / name)
    values = {"store": {"enabled": True, "voter": SMALL, "storage": SMALL}}
    release = Release(kubernetes, folder, "bundled", cluster, values)
    release.await_ready(voter=3, storage=5, worker=STANDING)
    cluster.await_nodes(STANDING)
    cluster.upload()
    cluster.must_answer()
    return cluster, release


def check_store_faults(kubernetes, release, cluster):
    release.kubectl("delete", "pod", "voter-0", "storage-0")
    release.await_ready(voter=3, storage=5)

    # A full disk evicts the worker on a machine, and leaves the storage pod beside it.
    worker = release.pods("worker")[0]
    machine = worker["spec"]["nodeName"]
    identities = lambda: {pod["metadata"]["uid"] for pod in release.pods("storage")}
    before = identities()
    kubernetes.fill_disk(machine)
    is_it = lambda pod: pod["metadata"]["uid"] == worker["metadata"]["uid"]
    is_evicted = lambda: any(is_it(pod) and pod["status"].get("reason") == "Evicted" for pod in release.pods("worker"))
    eventually("the worker is evicted", is_evicted)
    log = kubernetes.network.folder / f"{machine}.log"
    eventually("the kubelet finds nothing more to evict", lambda: "unable to evict any pods" in log.read_text())
    assert identities() == before
    # It can also come back to such a machine.
    (neighbour,) = [pod for pod in release.pods("storage") if pod["spec"]["nodeName"] == machine]
    release.kubectl("delete", "pod", neighbour["metadata"]["name"])
    release.await_ready(storage=5, worker=STANDING)
    cluster.await_nodes(STANDING)
    cluster.must_be_exact(cluster.submit())


def install_on_own_services(kubernetes, folder, provider):
    config = provider.config(provider.pool)
    node = tomllib.loads((config / "node.toml").read_text())
    text = (folder / "cluster.toml").read_text().replace("contrail.example.com", "own.example.com")
    text = re.sub(r'\["https://etcd.*\]', json.dumps(node["etcd"]["endpoints"]), text)
    text = re.sub(r'\["https://s3.*\]', json.dumps(node["store"]["endpoints"]) + '\nca = "/etc/etcd/ca.pem"', text)
    for key in ["access_key", "secret_key"]:
        text = text.replace(f"your {key.replace('_', ' ')}", node["store"][key])
    cluster = Cluster(kubernetes.network, text + WITHOUT_SCOUTS)
    files = {"ca.pem": "ca.pem", "client.pem": "certificate.pem", "client.key": "key.pem"}
    secret = [f"--from-file={name}={config / source}" for name, source in files.items()]
    release = Release(kubernetes, folder, "own", cluster, {}, etcd_client=secret)
    release.await_ready(worker=STANDING)
    cluster.await_nodes(STANDING)
    return cluster, release


def scrape(cluster, release, metric):
    """The metric's value on each worker that is ready, read at the pod's address."""
    client = tomllib.loads((cluster.folder / "client.toml").read_text())
    context, values = ssl.create_default_context(cadata=client["ca_certificate"]), []
    for pod in filter(is_ready, release.pods("worker")):
        connection = HTTPSConnection(pod["status"]["podIP"], 7400, context=context, timeout=PATIENCE_SECONDS)
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {client['token']}"})
        values += map(int, re.findall(rf"^{metric} (\d+)$", connection.getresponse().read().decode(), re.MULTILINE))
    return values


def check_scaling(adapter, cluster, release):
    def scale(count):
        adapter.cores_wanted = lambda: count * CORES
        cluster.await_nodes(max(count, STANDING))

    def follow_the_workers():
        adapter.cores_wanted = lambda: sum(scrape(cluster, release, adapter.METRIC))

    def during_a_cold_query(pool, instructions, seed, change=lambda: None):
        """Prints how long it took, and returns how many workers had a part in it."""
        cluster.upload(instructions, seed)
        query = cluster.submit()
        change()
        assert cluster.status(query)["state"] == "running", "the query ended too soon to show anything"
        cluster.must_be_exact(query)
        eventually("the query has ended", lambda: cluster.status(query)["state"] == "done")
        status = cluster.status(query)
        seconds = (int(status["ended_unix_milliseconds"]) - int(status["submitted_unix_milliseconds"])) / 1000
        print(f"{seconds:5.1f} s for a cold query on {pool}, exact:", status["progress"])
        cluster.remove()
        return status["progress"]["workers"]

    def grow_on_demand():
        follow_the_workers()
        cluster.await_nodes(MOST)
        scale(MOST)

    during_a_cold_query(f"{STANDING} workers", RUN_WHILE_GROWING, 1)
    workers = during_a_cold_query(f"{STANDING} that grow to {MOST}", RUN_WHILE_GROWING, 2, grow_on_demand)
    assert workers > STANDING, "the query did not use the workers that came"
    during_a_cold_query(f"{MOST} workers", RUN_WHILE_GROWING, 3)
    voters = {node["metadata"]["name"] for node in release.kubernetes.get("nodes", "--selector=contrail/role=voter")}
    assert not voters & {pod["spec"]["nodeName"] for pod in release.pods("worker")}
    during_a_cold_query(f"{MOST} that shrink to {MOST // 2}", RUN_WHILE_SHRINKING, 4, lambda: scale(MOST // 2))

    cluster.upload(RUN_WHILE_LINKING, 5)
    linking = cluster.start_linking()
    scale(MOST)
    has_work = lambda: sum(count > 0 for count in scrape(cluster, release, "contrail_tasks_running")) > MOST // 2
    eventually("the new workers take part in linking", has_work)
    scale(MOST // 2)
    assert linking.poll() is None, "linking ended too soon to show anything"
    assert linking.wait(PATIENCE_SECONDS) == 0
    cluster.must_be_exact(query := cluster.submit())
    assert cluster.status(query)["progress"]["warmth"] == "linked"

    # Prometheus must be able to check the certificate that a worker has issued to itself.
    assert len(scrape(cluster, release, "process_resident_memory_bytes")) == MOST // 2
    follow_the_workers()
    cluster.await_nodes(STANDING)
