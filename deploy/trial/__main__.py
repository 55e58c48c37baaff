"""Installs the chart on a real API server. Given an unpacked Takt, it also runs the pods through an update."""

import json
import re
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Callable

from drill.findings import until
from outside.network import Network

from .control import NAMESPACE, ControlPlane
from .pods import Pods
from .watching import DEPLOY, PANEL_QUERIES, has_data, metrics_used, start_prometheus

INSTALL = f"helm upgrade --install pay '{DEPLOY}/helm/takt' --set worker.replicas=4,worker.cores=1"
PODS = 9


def install(plane: ControlPlane) -> str:
    assert "deploy/Containerfile" in plane.refusal(INSTALL)
    assert "workers" in plane.refusal(f"{INSTALL},image=takt:1,workers.cores=2")
    assert "replicas" in plane.refusal(f"{INSTALL},image=takt:1,metastore.replicas=2")
    plane.run(f"helm template all '{DEPLOY}/helm/takt' -f '{DEPLOY}/trial/every-value.yaml' >all.yaml"
              " && kubectl apply --dry-run=server --validate=strict --warnings-as-errors -f all.yaml")
    notes = plane.run(f"{INSTALL},image=takt:1")
    assert until(lambda: len(plane.objects("pods")) == PODS), plane.run("kubectl get events")
    assert set(plane.objects("pvc")) == {f"data-{pod}" for pod in plane.objects("pods")}
    return notes


def roll_out(plane: ControlPlane) -> None:
    def images() -> dict[str, str]:
        """Also does a scheduler's and a kubelet's part."""
        pods = plane.objects("pods")
        for name, pod in pods.items():
            if "deletionTimestamp" in pod["metadata"]:
                plane.run(f"kubectl delete pod {name} --force")
            elif "nodeName" not in pod["spec"]:
                plane.post(name, "binding", {"apiVersion": "v1", "target": {"name": name}})
        return {name: pod["spec"]["containers"][0]["image"] for name, pod in pods.items()}

    def refusal(deletion: str) -> str:
        return plane.refusal(f"kubectl delete pod --dry-run=server {deletion}")

    for pod in images():
        plane.set_ready(pod, not pod.endswith("-0"))
    assert "pay-metastore-0 is not ready" in plane.refusal(f"{INSTALL},image=takt:2,rolloutPolicy=false")
    assert until(lambda: "another pod" in refusal("pay-metastore-2")), refusal("pay-metastore-2")
    assert not refusal("pay-metastore-0") and not refusal("pay-metastore-2 --force")

    plane.run(f"{INSTALL},image=takt:2")
    for pod in ("pay-metastore-2", "pay-coordinator-1", "pay-worker-3"):
        assert until(lambda: re.search(f"{pod}.*another pod", plane.run("kubectl get events")))
    assert not any("deletionTimestamp" in pod["metadata"] for pod in plane.objects("pods").values())

    plane.set_ready("pay-metastore-0", True)
    for pod in ("pay-metastore-2", "pay-metastore-1", "pay-metastore-0"):
        assert until(lambda: images().get(pod) == "takt:2"), f"the rollout did not reach {pod}"
        plane.set_ready(pod, True)
    plane.run("kubectl scale statefulsets --all --replicas=0")
    assert until(lambda: not images()), "the pods cannot be stopped"
    plane.run(f"helm uninstall pay && sleep 3 && {INSTALL},image=takt:2")
    assert until(lambda: len(images()) == PODS)
    plane.set_ready("pay-metastore-2", True)
    assert until(lambda: "another pod" in refusal("pay-metastore-2")), "no policy after a second install"


def evict(plane: ControlPlane) -> None:
    for pod in plane.objects("pods"):
        plane.set_ready(pod, True)
    for role in ("metastore", "coordinator", "worker"):
        assert until(lambda: not plane.post(f"pay-{role}-0", "eviction", {"apiVersion": "policy/v1"}))
        assert "disruption budget" in plane.post(f"pay-{role}-1", "eviction", {"apiVersion": "policy/v1"})


def update_under_load(plane: ControlPlane, pods: Pods, notes: str) -> None:
    def tend_until(holds: Callable[[], object]) -> None:
        def look() -> object:
            pods.tend()
            return holds()
        assert until(look, 600, 0.2), plane.run("kubectl get pods")

    def all_run(image: str) -> bool:
        images = [str(pod["spec"]["containers"][0]["image"]) for pod in plane.objects("pods").values()]
        ready = [it for it in pods.running.values() if it.is_ready]
        return len(ready) == PODS and all(it == image for it in images)

    plane.environment["PATH"] += f":{pods.home}/bin"
    plane.run(" && ".join(line for line in notes.splitlines() if line.startswith("  ")))
    tend_until(lambda: all_run("takt:1"))
    for pod in plane.objects("pods").values():
        assert pods.passes(pod, "startupProbe") and pods.passes(pod, "livenessProbe")
    start_prometheus(plane, [f"pay-coordinator-{i}.pay.{NAMESPACE}.svc:7411" for i in (0, 1)])
    (plane.folder / "load.json").write_text(
        json.dumps({"seed": 42, "partitions": 8, "cards": 100000, "phases": [{"seconds": 240, "rate": 2000}]}))
    bench = ThreadPoolExecutor().submit(plane.run, "takt bench --cluster keys --profile load.json")
    for text in PANEL_QUERIES + sorted(metrics_used()):
        assert "archive" in text or until(lambda: has_data(text)), f"no data for {text}"
    assert not has_data('ALERTS{alertstate="firing"}')

    plane.run(f"{INSTALL},image=takt:2")
    tend_until(lambda: all_run("takt:2"))
    assert not bench.done(), "the load ended before the update: " + bench.result()
    assert [status for name, status in pods.exits if "worker" in name] == [0] * 4, pods.exits
    print(bench.result())
    assert max(map(int, re.findall(r"worst (\d+) ms", bench.result()))) < 10_000, "catching up is promised in 10 s"


def main() -> None:
    folder = Path(tempfile.mkdtemp(prefix="takt-deploy-"))
    print(f"If this fails, the logs stay in {folder}.", flush=True)
    network = Network() if len(sys.argv) > 1 else None
    with ExitStack() as ending:
        plane = ControlPlane(folder, ending)
        plane.run("cat >panels.yml && promtool check rules panels.yml", {"groups": [
            {"name": "panels", "rules": [{"record": f"q{i}", "expr": it} for i, it in enumerate(PANEL_QUERIES)]}]})
        notes = install(plane)
        if network:
            update_under_load(plane, Pods(plane, network, Path(sys.argv[1])), notes)
        else:
            roll_out(plane)
            evict(plane)
    shutil.rmtree(folder)


main()
