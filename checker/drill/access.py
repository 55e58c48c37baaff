"""Drills of what a client gets that lacks the secret or a certificate."""

import json
import shutil
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from ipaddress import ip_address
from pathlib import Path

from outside.network import CLIENTS

from .account import Account
from .findings import Findings, arrange
from .site import START_S, Site

HTTP_PORTS = (7411, 7430)
SILENCE_S = 4


def without_the_secret(site: Site, findings: Findings) -> None:
    """With the certificates but a wrong secret, or none, requests and commands learn and change nothing."""
    job, keys = Account(site, findings, "guarded"), site.folder / "wrong-secret"
    shutil.copytree(site.keys, keys)
    (keys / "secret").write_text("0" * 64)
    job.submit(*job.source())
    job.feeder.burst(300)
    path = f"/v1/jobs/{job.name}"
    requests = [("GET", each) for each in ("/", "/metrics", "/v1/status", "/v1/overview", path, f"{path}/batches",
                                           f"{path}/outputs/totals")]
    requests += [("POST", each) for each in ("/v1/jobs", f"{path}/stop", f"{path}/cancel", f"/v1/ingest/{job.name}",
                                             "/v1/workers/w0/retire")] + [("DELETE", path)]
    body = json.dumps({"id": 0, "time_ms": 1, "account": 1, "cents": 1}).encode()
    for node in site.coordinators:
        for token in ("", "Bearer " + "0" * 64):
            login = {"Authorization": token}
            findings.require((52,), site.ask(node, "GET", "/health", None, login).status == 200, "no health check")
            for method, each in requests:
                answer = site.ask(node, method, each, body if method == "POST" else None, login)
                findings.require((52,), answer.status == 401, f"{node} answers {method} {each} with {answer[:2]}")
    stranger = replace(site.cluster, folder=keys)
    for verb, *args in (("read", "--batches"), ("state", "total", "0"), ("cancel",)):
        result = subprocess.run(stranger.command(verb, "--name", job.name, *args), capture_output=True, text=True,
                                timeout=START_S)
        findings.require((52,), (result.returncode, result.stdout) == (1, ""), f"with a wrong secret: {result}")
    findings.require((52,), job.status()["state"] == "running", f"a stranger has ended the job: {job.standing()}")
    job.finish((52,))


def without_a_certificate(site: Site, findings: Findings) -> None:
    """Each port but HTTP's speaks TLS 1.3, and refuses a client with no certificate or another cluster's."""
    foreign = site.folder / "foreign-keys"
    site.init(foreign)
    ports = [(node, port) for node in site.nodes for host, port in _listeners(site, node)
             if port not in HTTP_PORTS and not _is_loopback(host)]
    arrange({node for node, _ in ports} == set(site.nodes), f"a port of each node: {ports}")

    def judge(node: str, port: int) -> None:
        for keys in (None, foreign):
            findings.require((52,), not _is_let_in(site, node, port, keys),
                             f"{node}:{port} lets in a client with the certificate of {keys}")
        findings.require((52,), _is_let_in(site, node, port, site.keys),
                         f"{node}:{port} does not take the cluster's own certificate over TLS 1.3")

    with ThreadPoolExecutor(len(ports)) as pool:
        list(pool.map(judge, *zip(*ports)))
    findings.notes.append(f"{len(ports)} ports: {sorted({port for _, port in ports})}")


def local_cluster(site: Site, findings: Findings) -> None:
    """A cluster from `up` without TLS listens only on loopback, and refuses a node that would not."""
    folder, before = site.folder / "local", set(_listeners(site, CLIENTS))
    subprocess.run([site.takt, "cluster", "up", "--dir", folder, "--workers", "2", "--cores", "1", "--kafka", "1"],
                   check=True, capture_output=True, timeout=START_S)
    ports = set(_listeners(site, CLIENTS)) - before
    findings.require((52,), ports and all(_is_loopback(host) for host, _ in ports), f"it listens on {ports}")
    for role in ("worker", "coordinator"):
        result = subprocess.run([site.takt, "node", role, "--cluster", folder, "--dir", site.folder / f"local-{role}",
                                 "--listen", site.network.addresses[CLIENTS]], capture_output=True, text=True,
                                timeout=START_S)
        findings.require((52,), result.returncode and "certificates" in result.stderr, f"off loopback: {result}")
    subprocess.run([site.takt, "cluster", "down", "--dir", folder], check=True, capture_output=True, timeout=START_S)


def _listeners(site: Site, host: str) -> list[tuple[str, int]]:
    listed = subprocess.run([*site.network.on(host), "ss", "-Hltn"], capture_output=True, text=True, check=True).stdout
    places = [line.split()[3].rpartition(":") for line in listed.splitlines()]
    return [(address, int(port)) for address, _, port in places]


def _is_loopback(host: str) -> bool:
    return host != "*" and ip_address(host.strip("[]").removeprefix("::ffff:")).is_loopback


def _is_let_in(site: Site, node: str, port: int, keys: Path | None) -> bool:
    """A refusal follows the client's handshake, as an alert or a reset. A mere end may be for the client's silence."""
    context = ssl.create_default_context(cafile=site.keys / "ca.pem")
    context.check_hostname, context.minimum_version = False, ssl.TLSVersion.TLSv1_3
    if keys:
        context.load_cert_chain(keys / "node.pem")
    with socket.create_connection((site.hosts[node], port), START_S) as plain:
        try:
            with context.wrap_socket(plain) as link:
                link.settimeout(SILENCE_S)
                link.recv(1)
        except (ssl.SSLError, ConnectionError):
            return False
        except TimeoutError:
            pass
    return True
