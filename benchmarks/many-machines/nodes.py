"""The Takt processes of one machine."""
import os
import subprocess
import time

from setting import COORDINATOR_PORT, WORKER_PORT, Setting

RECORDING = ",".join([
    "-XX:StartFlightRecording=settings=none", "+jdk.CPUTimeSample#enabled=true", "+jdk.CPUTimeSample#throttle=5ms",
    "+jdk.CPUTimeSample#stackTrace=true", "+jdk.ExecutionSample#enabled=true", "+jdk.ExecutionSample#period=20ms",
    "+jdk.Compilation#enabled=true", "+jdk.Compilation#threshold=5ms",
    "+jdk.Deoptimization#enabled=true", "+jdk.Deoptimization#stackTrace=false"])


class Nodes:
    def __init__(self, setting: Setting) -> None:
        self.setting = setting
        self.kept = setting.work / "kept"
        self.kept.mkdir(parents=True)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.events: list[tuple[float, str, str]] = []

    def note(self, name: str, what: str) -> None:
        self.events.append((time.monotonic(), name, what))

    def start(self, name: str, *arguments: object, flags: str = "") -> None:
        flags = f"{os.environ.get('TAKT_JAVA_OPTS', '')} {flags}"
        with (self.kept / f"{name}.out").open("a") as out:
            self.running[name] = subprocess.Popen(
                [self.setting.takt, *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                env={**os.environ, "TAKT_TRACE": "on", "TAKT_JAVA_OPTS": flags})

    def start_worker(self, number: int) -> None:
        setting, name = self.setting, f"w{number}"
        profiled, _, seconds = setting.profiled.partition(":")
        flags = setting.java
        if str(number) in profiled.split(",") and name not in self.running:
            flags += f" {RECORDING},duration={seconds or setting.lead + 60}s,filename={self.kept}/{name}.jfr"
        host = f"zone{setting.index % setting.zones}" if setting.zones else f"machine{setting.index}"
        port = WORKER_PORT + 2 * (number % setting.per_machine)
        self.start_node(name, "worker", "--id", name, "--host", host, *self.address(port), flags=flags)

    def start_metastore(self) -> None:
        self.start_node("metastore", "metastore", "--index", self.setting.index - self.setting.machines)

    def start_coordinator(self) -> None:
        self.start_node("coordinator", "coordinator", *self.address(COORDINATOR_PORT))

    def start_node(self, name: str, role: str, *arguments: object, flags: str = "") -> None:
        self.start(name, "node", role, "--cluster", self.setting.cluster, "--dir", self.setting.work / name,
                   *arguments, flags=flags)

    def address(self, usual_port: int) -> list[str]:
        setting = self.setting
        host, port = setting.host(setting.index), setting.port(setting.index, usual_port)
        return ["--listen", f"{host if setting.port_step else '0.0.0.0'}:{port}", "--advertise", f"{host}:{port}"]

    def kill(self, name: str) -> None:
        self.running[name].kill()
        self.running[name].wait()
