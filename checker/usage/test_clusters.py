"""Starting, stopping and guarding a cluster."""

import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

from outside.cluster import Cluster, status_of

from .harness import TAKT, ClusterTest


class Restarts(ClusterTest):
    def wait_for_all_copies(self) -> None:
        url = status_of(TAKT, self.folder)["http"]
        calm_s, deadline = 0, time.monotonic() + 120
        while calm_s < 5:
            self.assertLess(time.monotonic(), deadline, "the copies were not made")
            time.sleep(1)
            metrics = Cluster(TAKT, self.folder, "", []).ask(url, "GET", "/metrics")[1].splitlines()
            short = [float(line.split()[-1]) for line in metrics if line.startswith("takt_worker_blocks_")]
            calm_s = calm_s + 1 if short and not any(short) else 0

    def test_output_outlasts_old_and_lost_folders(self) -> None:
        self.down()
        old = self.scratch / "old"
        subprocess.run(["cp", "-a", self.folder, old], check=True)
        self.up()
        source, expected = self.messy_files("kept")
        self.run_job("kept", source)
        batches = self.batches("kept")
        rounds: list[tuple[list[str], list[str]]] = [
            (["worker-0", "coordinator-0", "coordinator-1"], ["metastore-2"]),
            (["worker-1", "worker-2", "metastore-0"], []),
            (["metastore-1", "metastore-2"], ["worker-0", "worker-3"])]
        for lost, restored in rounds:
            with self.subTest(lost=lost, restored=restored):
                self.wait_for_all_copies()
                self.down()
                for node in lost + restored:
                    shutil.rmtree(self.folder / node)
                for node in restored:
                    subprocess.run(["cp", "-a", old / node, self.folder], check=True)
                self.up()
                self.assertEqual(batches, self.batches("kept"))
                self.require_output("kept", expected)

    def test_status_says_that_a_frozen_node_is_not_alive(self) -> None:
        frozen = [self.nodes(role)[0] for role in ("worker", "coordinator", "metastore")]
        for node in frozen:
            os.kill(node["pid"], signal.SIGSTOP)
            self.addCleanup(os.kill, node["pid"], signal.SIGCONT)
        silent = [node["id"] for node in status_of(TAKT, self.folder)["nodes"] if not node["alive"]]
        self.assertCountEqual([node["id"] for node in frozen], silent)


class OneCopy(ClusterTest):
    shape = ["--workers", "1", "--replicas", "1"]

    def test_one_worker_will_do_and_more_can_join(self) -> None:
        source, expected = self.messy_files("alone")
        self.run_job("alone", source)
        self.require_output("alone", expected)
        first_pid = self.nodes("worker")[0]["pid"]
        self.up("--workers", "3")
        workers = self.nodes("worker")
        self.assertEqual((first_pid, [True] * 3), (workers[0]["pid"], [node["alive"] for node in workers]))
        self.run_job("together", source)
        for name in ("alone", "together"):
            self.require_output(name, expected)


class OneWorkerWithDefaults(ClusterTest):
    shape = ["--workers", "1"]

    def test_a_job_runs_with_fewer_workers_than_copies(self) -> None:
        source, expected = self.messy_files("few")
        self.run_job("few", source)
        self.require_output("few", expected)


def listening_ports(pid: int) -> list[int]:
    own = {os.readlink(link) for link in Path(f"/proc/{pid}/fd").iterdir() if link.exists()}
    sockets = [line.split() for name in ("tcp", "tcp6") if Path(f"/proc/net/{name}").exists()
               for line in Path(f"/proc/net/{name}").read_text().splitlines()[1:]]
    return [int(cells[1].split(":")[1], 16) for cells in sockets
            if cells[3] == "0A" and f"socket:[{cells[9]}]" in own]


class WithoutTheSecret(ClusterTest):
    shape = ["--workers", "2"]

    def test_http_gives_only_health(self) -> None:
        (self.scratch / "secret").write_text("0" * 64)
        stranger = Cluster(TAKT, self.scratch, "", [])
        url = status_of(TAKT, self.folder)["http"]
        self.assertEqual(200, stranger.ask(url, "GET", "/health")[0])
        for method, path in (("GET", "/"), ("GET", "/metrics"), ("GET", "/v1/status"), ("GET", "/v1/overview"),
                             ("GET", "/v1/jobs/x/batches"), ("GET", "/nothing"), ("GET", "/health/../v1/status"),
                             ("POST", "/v1/jobs"), ("POST", "/v1/ingest/x"), ("DELETE", "/v1/jobs/x"),
                             ("POST", "/v1/workers/worker-0/retire")):
            self.assertEqual(401, stranger.ask(url, method, path)[0], path)

    def test_commands_with_a_wrong_secret_fail(self) -> None:
        addresses = ",".join(node["address"] for node in self.nodes("metastore"))
        result = subprocess.run([TAKT, "read", "--cluster", addresses, "--name", "x", "--batches"], text=True,
                                capture_output=True, timeout=120, env=os.environ | {"TAKT_SECRET": "0" * 64})
        self.assertEqual((1, ""), (result.returncode, result.stdout))
        self.assertIn("secret", result.stderr)

    def test_no_port_gives_more_than_a_greeting_and_no_node_suffers(self) -> None:
        before = status_of(TAKT, self.folder)
        requests = [b"dump", b"envi", b"conf", b"cons", b"GET /commands/stat HTTP/1.0\r\n\r\n",
                    b"\x7f\xff\xff\xff" * 64, random.Random(1).randbytes(4096)]
        for node in before["nodes"]:
            ports = listening_ports(node["pid"])
            self.assertTrue(ports)
            for port in ports:
                for request in requests:
                    answer = self.answer(port, request)
                    with self.subTest(node=node["id"], port=port, request=request[:20]):
                        self.assertTrue(len(answer) < 100 or answer.startswith(b"HTTP/1.1 40"), answer)
        after = status_of(TAKT, self.folder)
        self.assertEqual([(node["pid"], True) for node in before["nodes"]],
                         [(node["pid"], node["alive"]) for node in after["nodes"]])

    def test_zookeepers_own_protocol_can_neither_list_nor_create(self) -> None:
        def framed(body: bytes) -> bytes:
            return struct.pack(">i", len(body)) + body

        session = framed(struct.pack(">iqiq", 0, 0, 4000, 0) + framed(bytes(16)) + b"\0")
        open_to_all = struct.pack(">ii", 1, 31) + framed(b"world") + framed(b"anyone")
        list_root = framed(struct.pack(">ii", 1, 8) + framed(b"/") + b"\0")
        create = framed(struct.pack(">ii", 1, 1) + framed(b"/probe") + framed(b"") + open_to_all + bytes(4))
        for node in self.nodes("metastore"):
            for port in listening_ports(node["pid"]):
                for request in (list_root, create):
                    answer = self.answer(port, session, request)
                    self.assertNotIn(b"zookeeper", answer)
                    self.assertNotIn(b"/probe", answer)

    @staticmethod
    def answer(port: int, *requests: bytes) -> bytes:
        answer = b""
        with socket.create_connection(("127.0.0.1", port), timeout=0.3) as link:
            try:
                for request in requests:
                    link.sendall(request)
                    time.sleep(0.2)
                while chunk := link.recv(4096):
                    answer += chunk
            except OSError:
                pass  # Silence and a reset are both refusals.
        return answer
