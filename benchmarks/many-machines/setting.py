"""What all machines of a run agree on, and which of them this one is."""
import argparse
import http.client
import json
import ssl
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

JOB = "pay"
SERVERS = 3
COORDINATORS = 2
BATCH_S = 0.1
COORDINATOR_PORT = 7410
WORKER_PORT = 7420


@dataclass
class Setting:
    hosts: str = ""
    index: int = 0
    takt: Path = Path()
    cluster: Path = Path()
    work: Path = Path()
    out: Path = Path()
    machines: int = 0
    per_machine: int = 1
    readers: int = 4
    zones: int = 0
    rate: int = 4_000_000
    cards: int = 200_000_000
    partitions: int = 600
    seconds: int = 180
    seed: int = 0
    log: str = "{}"
    phase: str = "{}"
    job: str = ""
    faults: str = ""
    struck: int = 10
    java: str = ""
    profiled: str = ""
    lead: int = 65
    grace: int = 10
    port_step: int = 0

    @property
    def workers(self) -> int:
        return self.machines * self.per_machine

    def host(self, index: int) -> str:
        if "{}" in self.hosts or not Path(self.hosts).is_file():
            return self.hosts.replace("{}", str(index))
        return Path(self.hosts).read_text().split()[index]

    def port(self, index: int, usual: int) -> int:
        return usual + self.port_step * index

    def profile(self) -> dict[str, Any]:
        """The synthetic log, which first touches every card at the full rate."""
        rest = {"seconds": max(1, self.seconds - self.cards // self.rate), "rate": self.rate, **json.loads(self.phase)}
        return {"seed": self.seed, "partitions": self.partitions, "cards": self.cards, "merchants": self.cards // 100,
                "partition_skew": 2.0, "phases": [{"preload": True, "rate": self.rate}, rest], **json.loads(self.log)}

    def get(self, path: str) -> str:
        """Asks the coordinators in turn."""
        tls = ssl.create_default_context(cafile=self.cluster / "ca.pem")
        tls.check_hostname = False
        headers = {"Authorization": "Bearer " + (self.cluster / "secret").read_text().strip()}
        problems: list[Exception] = []
        for index in range(self.machines, self.machines + COORDINATORS):
            url = f"https://{self.host(index)}:{self.port(index, COORDINATOR_PORT) + 1}{path}"
            try:
                with urllib.request.urlopen(urllib.request.Request(url, headers=headers), context=tls, timeout=5) as r:
                    return str(r.read().decode())
            except (OSError, http.client.HTTPException) as problem:
                problems.append(problem)
        raise OSError(f"no coordinator answers {path}: {problems}")


HELP = {
    "hosts": "a file with the machines' names in order, or a pattern such as 'vm{}'",
    "index": "this machine's number: first the workers', then three servers, then the readers'",
    "takt": "bin/takt of an unpacked archive",
    "cluster": "the folder that 'takt cluster init' made",
    "work": "a new folder for the nodes, which is deleted at the end",
    "out": "the file that gets this machine's results, a .txz",
    "machines": "how many machines run workers",
    "per_machine": "workers on each",
    "readers": "how many machines share the rows",
    "zones": "spreads the workers over this many values of --host",
    "rate": "events a second",
    "seconds": "the log's length",
    "seed": "of the log and of the faults",
    "log": "JSON keys that replace those of the log's profile",
    "phase": "likewise for its phase after the preload",
    "job": "options for 'takt bench', as in --job='--twin off'",
    "faults": "such as stall@100+30,freeze@135; faults.py has the kinds",
    "struck": "how many workers stall, freeze or die at once",
    "java": "flags for the workers' JVMs",
    "profiled": "workers that make a flight recording, and for how long, as in 7,31:150",
    "lead": "seconds from the nodes' start to the submit",
    "grace": "seconds that the job may end late",
    "port_step": "sets the ports of machines apart that are really one",
}
REQUIRED = ("hosts", "index", "takt", "cluster", "work", "out", "machines", "seed")


def parse(description: str, required: tuple[str, ...] = REQUIRED) -> Setting:
    parser = argparse.ArgumentParser(description=description)
    for name, usual in vars(Setting()).items():
        text = HELP.get(name, "") + ("" if name in required or not usual else f" (default: {usual})")
        parser.add_argument("--" + name.replace("_", "-"), type=type(usual), default=usual,
                            required=name in required, help=text)
    return Setting(**vars(parser.parse_args()))
