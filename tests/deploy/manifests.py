"""Checks Kubernetes manifests against the API's types, and runs their pods as a kubelet would."""

import base64
import os
import re
import signal
import ssl
import urllib.request

import yaml
from kubernetes.client import models

from sandbox import Container

PLAIN_TYPES = {"str": str, "int": int, "bool": bool, "object": (str, int)}
GROUPS = {
    "Namespace": "v1",
    "NetworkPolicy": "networking.k8s.io/v1",
    "PodDisruptionBudget": "policy/v1",
    "Secret": "v1",
    "Service": "v1",
    "StatefulSet": "apps/v1",
}


def load(text):
    """The objects, by kind and name."""
    objects = {}
    for one in yaml.safe_load_all(text):
        assert one["apiVersion"] == GROUPS[one["kind"]], one
        check(one, f"V1{one['kind']}", f"{one['kind']} {one['metadata']['name']}")
        objects[one["kind"], one["metadata"]["name"]] = one
    return objects


def check(value, kind, where):
    if inner := re.fullmatch(r"list\[(.*)\]|dict\(str, (.*)\)", kind):
        assert isinstance(value, list if inner[1] else dict), f"{where} is not a {kind}"
        for key, item in enumerate(value) if inner[1] else value.items():
            check(item, inner[1] or inner[2], f"{where}[{key}]")
    elif kind in PLAIN_TYPES:
        assert isinstance(value, PLAIN_TYPES[kind]), f"{where} is not a {kind}"
    else:
        model = getattr(models, kind)
        fields = {name: field for field, name in model.attribute_map.items()}
        for name, item in value.items():
            assert name in fields, f"{where} has no field {name}"
            check(item, model.openapi_types[fields[name]], f"{where}.{name}")
        # This refuses an object that lacks a required field.
        model(**{fields[name]: item for name, item in value.items()})


class Pod:
    def __init__(self, network, objects, workload, machine, fields, host_paths):
        """`fields` are what the pod may ask about itself, and `host_paths` its machine's folders."""
        self.network, self.objects, self.host_paths = network, objects, host_paths
        spec = objects["StatefulSet", workload]["spec"]["template"]["spec"]
        volumes = {volume["name"]: self.volume(volume) for volume in spec["volumes"]}

        def start(container):
            value = lambda variable: fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
            environment = {variable["name"]: value(variable) for variable in container.get("env", [])}
            expand = lambda word: re.sub(r"\$\((\w+)\)", lambda name: environment[name[1]], word)
            mounts = [
                (volumes[mount["name"]], mount["mountPath"], not mount.get("readOnly"))
                for mount in container["volumeMounts"]
            ]
            image = (network.bundle / "deploy/Containerfile").read_text()
            environment |= dict(re.findall(r"^ENV (\w+)=(.*)", image, re.MULTILINE))
            return Container(network, machine, list(map(expand, container["command"])), mounts, environment)

        for container in spec.get("initContainers", []):
            start(container).must_end_well()
        (self.spec,) = spec["containers"]
        self.container, self.address = start(self.spec), fields.get("status.podIP")

    def volume(self, volume):
        if "hostPath" in volume:
            return self.host_paths[volume["hostPath"]["path"]]
        folder = self.network.new_folder()
        if source := volume.get("secret"):
            secret = self.objects.get(("Secret", source["secretName"]))
            assert secret or source.get("optional"), f"there is no {source}"
            for name, text in secret["data"].items() if secret else []:
                (folder / name).write_bytes(base64.b64decode(text))
        return folder

    def is_ready(self):
        return all(self.passes(self.spec[probe]) for probe in self.spec if probe.endswith("Probe"))

    def passes(self, action):
        if "exec" in action:
            return self.container.succeeds(action["exec"]["command"])
        assert self.container.process.poll() is None, self.container.log.read_text()
        get, ports = action["httpGet"], {port["name"]: port["containerPort"] for port in self.spec["ports"]}
        url = f"{get['scheme']}://{self.address}:{ports[get['port']]}{get['path']}"
        # A kubelet checks no certificate.
        handler = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({}), handler).open(url, timeout=10)
        except OSError:
            return False
        return True

    def delete(self):
        if "lifecycle" in self.spec:
            # The hook ends process 1, and so may be killed before it can report.
            self.passes(self.spec["lifecycle"]["preStop"])
        else:
            os.kill(self.container.pid, signal.SIGTERM)
        self.container.must_end_well()
