"""Hosts on a bridge, each a network namespace. All of it lies inside the namespaces of one scene or run."""

import os
import re
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

CLIENTS = "clients"
NOBODY = "02:00:00:00:00:01"
# The one address on the clients' loopback that hosts can be given a way to.
SHARED_LOOPBACK = "127.0.0.2"
# Goes before the command that makes a network. It is the first process there, so all others end with it.
APART = ["unshare", *(["--map-root-user"] if os.getuid() else []), "--net", "--mount", "--pid", "--fork",
         "--mount-proc", "--kill-child"]


class Network:
    def __init__(self) -> None:
        self.addresses = {CLIENTS: "10.42.0.1"}
        self.holders = {CLIENTS: os.getpid()}
        self.undoing: list[tuple[str, str]] = []
        self.ip(CLIENTS, "link set lo up", "link add name hub address 02:00:00:00:00:02 type bridge",
                "addr add 10.42.0.1/24 dev hub", "link set dev hub up")

    def add(self, host: str) -> str:
        number = len(self.addresses) + 1
        self.addresses[host] = f"10.42.0.{number}"
        self.holders[host] = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        while self._space(host) == self._space(CLIENTS):  # It raises if the holder has failed.
            time.sleep(0.01)
        self.ip(CLIENTS, f"link add name port{number} type veth peer name wire netns {self.holders[host]}",
                f"link set dev port{number} master hub up")
        self.ip(host, "link set lo up", f"addr add {self.addresses[host]}/24 dev wire", "link set dev wire up")
        return self.addresses[host]

    def share_loopback(self, host: str) -> None:
        for each in (CLIENTS, host):
            subprocess.run([*self.on(each), "sh", "-c", "echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet"],
                           check=True)
        self.ip(host, f"route add {SHARED_LOOPBACK} via {self.addresses[CLIENTS]} table local")

    def on(self, host: str) -> list[str]:
        """Goes before a command."""
        return ["nsenter", "--net", "--target", str(self.holders[host])]

    def ip(self, host: str, *commands: str) -> None:
        subprocess.run([*self.on(host), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def processes(self, host: str) -> list[int]:
        """A node may have replaced its process with another."""
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if os.readlink(process / "ns/net") == self._space(host) and int(process.name) != self.holders[host]:
                    found.append(int(process.name))
        return found

    def mute(self, host: str, toward: str) -> None:
        """Packets in that direction are lost in silence."""
        self.ip(host, f"neigh replace {self.addresses[toward]} lladdr {NOBODY} nud permanent dev wire")
        self.undoing.append((host, f"neigh del {self.addresses[toward]} dev wire"))

    def cut(self, host: str, others: list[str]) -> None:
        for other in others:
            self.mute(host, other)
            self.mute(other, host)

    def busiest_connection(self, host: str, to_port: int) -> int:
        """Its port on this host."""
        def bytes_sent() -> Counter[int]:
            listed = subprocess.run([*self.on(host), "ss", "-HtniO", "state", "established", f"dport = :{to_port}"],
                                    capture_output=True, text=True, check=True).stdout
            return Counter({int(port): int(sent) for port, sent in re.findall(r":(\d+) .*bytes_sent:(\d+)", listed)})

        before = bytes_sent()
        time.sleep(2)
        return (bytes_sent() - before).most_common(1)[0][0]

    def stall(self, host: str, port: int) -> None:
        """One connection sends nothing until `heal`, and then all that it has."""
        self.ip(host, f"rule add blackhole ipproto tcp sport {port}")
        self.undoing.append((host, f"rule del blackhole ipproto tcp sport {port}"))

    def heal(self) -> None:
        while self.undoing:
            self.ip(*self.undoing.pop())

    def _space(self, host: str) -> str:
        return os.readlink(f"/proc/{self.holders[host]}/ns/net")
