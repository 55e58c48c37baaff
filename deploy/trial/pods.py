"""Stands in for the scheduler, the kubelet and DNS, and runs each pod's own command as a process.

A pod gets its user, its mounts and a read-only root, and is process 1. Each start has a new address and another
machine's name. Limits on CPU and memory are not applied.
"""

import base64
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from outside.network import Network

from .control import NAMESPACE, ControlPlane

MACHINES = 5


@dataclass
class Container:
    process: "subprocess.Popen[bytes]"
    uid: str
    address: str
    is_ready: bool = False
    kill_at: float | None = None


class Pods:
    def __init__(self, plane: ControlPlane, network: Network, home: Path) -> None:
        self.plane, self.network, self.home = plane, network, home
        self.running: dict[str, Container] = {}
        self.exits: list[tuple[str, int]] = []
        self.bound = 0
        self.hosts = plane.folder / "hosts"
        self.publish_names()
        subprocess.run(["mount", "--bind", self.hosts, "/etc/hosts"], check=True)

    def tend(self) -> None:
        for name, pod in self.plane.objects("pods").items():
            container = self.running.get(name)
            if "nodeName" not in pod["spec"]:
                self.bound += 1
                self.plane.post(name, "binding", {"apiVersion": "v1", "target": {"name": f"m{self.bound % MACHINES}"}})
            elif container is None:
                self.start(name, pod)
            elif "deletionTimestamp" in pod["metadata"]:
                self.end(name, container, pod["spec"]["terminationGracePeriodSeconds"])
            else:
                assert container.process.poll() is None, (self.plane.folder / f"{name}.log").read_text()[-2000:]
                if self.passes(pod, "readinessProbe") != container.is_ready:
                    container.is_ready = not container.is_ready
                    self.plane.set_ready(name, container.is_ready)

    def passes(self, pod: Any, probe: str) -> bool:
        spec = pod["spec"]["containers"][0]
        asked = spec[probe]["httpGet"]
        port = {it["name"]: it["containerPort"] for it in spec["ports"]}[asked["port"]]
        url = f"http://{self.running[pod['metadata']['name']].address}:{port}{asked['path']}"
        try:
            urllib.request.urlopen(url, timeout=spec[probe]["timeoutSeconds"]).close()
            return True
        except OSError:
            return False

    def end(self, name: str, container: Container, grace_s: int) -> None:
        if container.process.poll() is not None:
            self.exits.append((name, container.process.returncode))
            self.network.ip(container.uid, "link set dev wire down")
            del self.running[name]
            self.publish_names()
            self.plane.run(f"kubectl delete pod {name} --force --wait=false")
        elif container.kill_at is None:
            container.kill_at = time.monotonic() + grace_s
            pid = container.process.pid
            os.kill(int(subprocess.check_output(["pgrep", "-P", str(pid)])), signal.SIGTERM)
        else:
            assert time.monotonic() < container.kill_at, f"{name} outlasted its grace"

    def publish_names(self) -> None:
        lines = [f"{it.address} {name}.{name.split('-')[0]}.{NAMESPACE}.svc {name}" for name, it in self.running.items()]
        # In one write, since the pods have this very file.
        with open(self.hosts, "r+" if self.hosts.exists() else "w") as file:
            file.write("\n".join(["127.0.0.1 localhost", *lines, ""]).ljust(4000, "\n"))

    def start(self, name: str, pod: Any) -> None:
        spec, who = pod["spec"]["containers"][0], pod["spec"]["securityContext"]
        fields = {"metadata.name": name, "spec.nodeName": pod["spec"]["nodeName"],
                  **{f"metadata.labels['{key}']": value for key, value in pod["metadata"]["labels"].items()}}
        env = {it["name"]: it.get("value") or fields[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in spec["env"]}
        command = [re.sub(r"\$\((\w+)\)", lambda it: str(env[it[1]]), word) for word in spec["command"] + spec["args"]]
        java = os.environ.get("JAVA_HOME") or str(Path(str(shutil.which("java"))).resolve().parents[1])
        image = ["/usr", "/bin", "/lib", "/lib64", "/sys", java, *map(str, Path("/etc").glob("java*"))]
        uid = pod["metadata"]["uid"]
        address = self.network.add(uid)
        with open(self.plane.folder / f"{name}.log", "a") as log:
            process = subprocess.Popen(
                [*self.network.on(uid), str(shutil.which("bwrap")), "--unshare-pid", "--as-pid-1",
                 "--unshare-uts", "--hostname", name, "--proc", "/proc", "--dev", "/dev", "--chdir", "/",
                 *(word for path in ("/opt", "/etc", "/etc/takt", "/var/lib") for word in ("--dir", path)),
                 *(word for path in image for word in ("--ro-bind-try", path, path)),
                 "--ro-bind", str(self.home), "/opt/takt", "--ro-bind", str(self.hosts), "/etc/hosts",
                 *(word for mount in spec["volumeMounts"] for word in self.mount(pod, mount)), "--remount-ro", "/",
                 "setpriv", f"--reuid={who['runAsUser']}", f"--regid={who['runAsGroup']}", "--clear-groups", *command],
                env={"PATH": "/usr/bin", "JAVA_HOME": java, **env}, stdout=log, stderr=log)
        self.running[name] = Container(process, uid, address)
        self.publish_names()

    def mount(self, pod: Any, mount: Any) -> list[str]:
        volume = next(it for it in pod["spec"]["volumes"] if it["name"] == mount["name"])
        claim = volume.get("persistentVolumeClaim", {}).get("claimName")
        folder = self.plane.folder / "volumes" / (claim or f"{pod['metadata']['uid']}-{mount['name']}")
        (folder / ("lost+found" if claim else "")).mkdir(parents=True, exist_ok=True)
        modes = {folder: 0o2770}
        if "secret" in volume:
            for key, text in self.plane.objects("secrets")[volume["secret"]["secretName"]]["data"].items():
                (folder / key).write_bytes(base64.b64decode(text))
                modes[folder / key] = volume["secret"]["defaultMode"]
        for path, mode in modes.items():
            os.chown(path, 0, pod["spec"]["securityContext"]["fsGroup"])
            path.chmod(mode)
        return ["--ro-bind" if mount.get("readOnly") else "--bind", str(folder), mount["mountPath"]]
