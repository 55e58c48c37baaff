"""Drills of refusals and of secrets."""

import stat

from .account import Account
from .answers import judge_secrecy
from .findings import Findings
from .site import Site

PASSWORD = "Zq7pw0rdOfTheDrill"
LOGIN = 'sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="u" password='
UNSAFE = {"flush.messages": "1000", "unclean.leader.election.enable": "true", "cleanup.policy": "compact",
          "retention.bytes": "1000000", "retention.ms": "60000", "min.insync.replicas": "1"}
WRONG_SETTINGS = ("acks=1", "isolation.level=read_uncommitted", "group.id=mine", "enable.idempotence=false")
UNFIT = ("12.0", "1.5", '"12"', "1e2", "9223372036854775808", "null", "true", "[1]")


def source_with(job: Account, name: str, *lines: str) -> tuple[str, str]:
    """With these lines after the usual client settings."""
    file = job.site.folder / f"{name}.properties"
    file.write_text((job.site.keys / "kafka.properties").read_text() + "\n".join(lines))
    return "--source", f"kafka://{job.site.cluster.brokers}/{job.topic}?config={file}"


def refusals(site: Site, findings: Findings) -> None:
    """Unsafe topics, wrong client settings, unknown options and unreadable files are refused by name."""
    job = Account(site, findings, "refused")
    cases = {"colour": job.source(colour="red"), "shade": (*job.source(), "--option", "shade=1")}
    for index, (setting, value) in enumerate(UNSAFE.items()):
        site.create(f"unsafe{index}", 1, f"{setting}={value}")
        cases[setting] = ("--source", site.cluster.address(f"unsafe{index}"))
    for index, line in enumerate(WRONG_SETTINGS):
        cases[line.split("=")[0]] = source_with(job, f"wrong{index}", line)
    for file, text in (("short.csv", b"id,account\n1,2\n"), ("wide.jsonl", '{"id":1}\n'.encode("utf-16")),
                       ("buffer-segment.xlsx", b"PK")):
        folder = site.folder / f"files{len(cases)}"
        folder.mkdir()
        (folder / file).write_bytes(text)
        cases[file] = ("--source", f"files:{folder}")
    for cause, args in cases.items():
        result = job.call("submit", site.jar, *args)
        findings.require((51,), result.returncode == 1 and cause in result.stderr and "\tat " not in result.stderr,
                         f"{cause} is not refused by name: status {result.returncode}, {result.stderr[-300:]!r}")
        findings.insist((51,), not site.job(job.name), f"the submit with {cause} has made a job")


def unfit_values(site: Site, findings: Findings) -> None:
    """No value is rounded or converted."""
    job, file = Account(site, findings, "unfit"), site.folder / "unfit.jsonl"
    file.write_text("".join(f'{{"id":1,"time_ms":1,"account":1,"cents":{value}}}\n' for value in ("7", *UNFIT)))
    job.submit("--source", f"files:{file}", "--wait")
    got = [row.total for row in job.rows()], sorted(offset for _, _, offset in job.rejects())
    findings.require((15, 51), got == ([7], list(range(1, len(UNFIT) + 1))), f"the totals and rejects are {got}")


def passwords(site: Site, findings: Findings) -> None:
    """A password shows in no answer, error, log, export or metastore file, and only its owner can read an export."""
    job, export = Account(site, findings, "secretive"), site.folder / "secretive.export"
    job.submit(*source_with(job, "login", f'{LOGIN}"{PASSWORD}";'))
    job.feeder.burst(300)
    job.finish(())
    job.must("export", "--to", export)
    broken = source_with(job, "broken", "security.protocol=SASL_SSL", "sasl.mechanism=PLAIN",
                         f'{LOGIN}"a"{PASSWORD}@b";')
    texts = {"a submit's error": job.call("submit", site.jar, *broken, name="leak").stderr,
             "status": site.call("status", "--json").stdout}
    texts |= {path: site.ask_leader("GET", path).body for path in ("/", "/metrics", "/v1/overview", "/v1/status")}
    texts |= {f"the log of {node}": site.log(node) for node in site.nodes}
    for folder in (export, *map(site.disk, site.members + site.coordinators)):
        texts |= {str(file): file.read_bytes().decode("latin-1") for file in folder.rglob("*") if file.is_file()}
    judge_secrecy(findings, 53, PASSWORD, texts)
    findings.require((53,), not export.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO), "others can read an export")


def reconnect_elsewhere(site: Site, findings: Findings) -> None:
    """`reconnect` refuses other input and another sink, and takes the same ones."""
    job, other = Account(site, findings, "relinked"), Account(site, findings, "unlinked")
    job.submit(*job.source(), *job.sink())
    with job.feeder.feeding():
        for address in (other.source(), other.sink()):
            findings.require((36,), job.call("reconnect", *address).returncode == 1, f"{address} was not refused")
        job.must("reconnect", *job.source(), *job.sink(), promises=(36,))
        job.must_move((36,), "after a reconnect")
    job.finish((36,))
