"""SeaweedFS on loopback, as the job's object store."""

import json
import os
import random
import re
import socket
import subprocess
import time
from pathlib import Path

from ..network import SHARED_LOOPBACK

KEY, SECRET = "check", "the-secret-of-the-store"
BUCKET = "archives"
PORTS = ("s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port",
         "filer.port.grpc")


class Store:
    """From its making on, every process that the check starts has this store and login, and asks for no other."""

    archive = f"s3://{BUCKET}/gate"

    def __init__(self, weed: str, folder: Path) -> None:
        folder.mkdir()
        ports = dict(zip(PORTS, filter(_is_free, random.sample(range(10_000, 20_000), 1000))))
        self.url = f"http://{SHARED_LOOPBACK}:{ports['s3.port']}"
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_ENDPOINT_URL=self.url, AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID=KEY,
                          AWS_SECRET_ACCESS_KEY=SECRET, AWS_EC2_METADATA_DISABLED="true")
        (folder / "s3.json").write_text(json.dumps({"identities": [{
            "name": KEY, "actions": ["Admin", "Read", "Write", "List"],
            "credentials": [{"accessKey": KEY, "secretKey": SECRET}]}]}))
        with (folder / "log").open("wb") as log:
            self.process = subprocess.Popen(
                [weed, "server", f"-dir={folder}", f"-ip={SHARED_LOOPBACK}", "-master.telemetry=false",
                 "-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=400", "-s3", "-s3.config=s3.json",
                 "-s3.port.iceberg=0", *(f"-{name}={port}" for name, port in ports.items())],
                cwd=folder, stdout=log, stderr=log)

    def wait_until_ready(self) -> None:
        for _ in range(120):
            self._ask(BUCKET, b"")
            if self.put("ready", b"?"):
                return
            time.sleep(1)
        raise RuntimeError("SeaweedFS does not take an object")

    def end(self) -> None:
        self.process.kill()
        self.process.wait()

    def put(self, key: str, data: bytes) -> bool:
        return not self._ask(f"{BUCKET}/{key}", data).returncode

    def objects(self, prefix: str) -> dict[str, bytes]:
        """Without those that are deleted meanwhile."""
        listed = self._ask(f"{BUCKET}?list-type=2&prefix={prefix}")
        listed.check_returncode()
        answers = {key: self._ask(f"{BUCKET}/{key}") for key in re.findall("<Key>(.*?)</Key>", listed.stdout.decode())}
        return {key: answer.stdout for key, answer in answers.items() if not answer.returncode}

    def _ask(self, path: str, body: bytes | None = None) -> subprocess.CompletedProcess[bytes]:
        put = [] if body is None else ["-X", "PUT", "--data-binary", "@-", "-H", "Content-Type: binary/octet-stream"]
        return subprocess.run(["curl", "-sf", "-m", "10", "--noproxy", "*", "-u", f"{KEY}:{SECRET}", *put,
                               "--aws-sigv4", "aws:amz:us-east-1:s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                               f"{self.url}/{path}"], input=body, stdout=subprocess.PIPE)


def _is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((SHARED_LOOPBACK, port))
        except OSError:
            return False
        return True
