"""Drills of CSV over HTTP: a 200 means that each row is scored as its sender meant it."""

import re
import signal
import threading

from .account import Account
from .answers import judge_keyless
from .feeder import NOTHING_STORED, as_csv
from .findings import Findings, arrange
from .site import Site
from .story import Pay

SWAPPED = ("id", "time_ms", "cents", "account")
REFS = ("01234", "90210", "1e3", "true", "x y")


def _pays(job: Account, count: int = 20) -> list[Pay]:
    return [job.feeder.pay() for _ in range(count)]


def _post(job: Account, pays: list[Pay], columns: tuple[str, ...] = Pay._fields[:4]) -> str:
    """Returns the receipt."""
    answer = job.feeder.post(job.name, pays, as_csv(pays, columns), f"request-{pays[0].id}")
    job.findings.insist((21,), answer.status == 200, f"a sound request got {answer.status}: {answer.body}")
    return answer.body


def _repeat(job: Account, pays: list[Pay], columns: tuple[str, ...], receipt: str) -> None:
    answer = job.feeder.post(job.name, [], as_csv(pays, columns), f"request-{pays[0].id}")
    job.findings.require((23,), (answer.status, answer.body) == (200, receipt),
                         f"a request got {receipt}, and its repeat {answer.status} {answer.body}")


def new_columns(site: Site, findings: Findings) -> None:
    """An upgrade adds a number and a text to the input. Requests have them at once, and are repeated later."""
    job = Account(site, findings, "widened")
    requests: list[tuple[list[Pay], tuple[str, ...], str]] = []
    job.submit(*job.source())
    pays = _pays(job)
    requests.append((pays, Pay._fields[:4], _post(job, pays)))
    job.must_change("upgrade", code=2, fields="wide")
    for _ in range(2):
        pays = [pay._replace(fee=1 + pay.id % 90, ref=REFS[pay.id % len(REFS)]) for pay in _pays(job)]
        requests.append((pays, Pay._fields, _post(job, pays, Pay._fields)))
        job.must("stop", promises=(34,))
        job.must("resume", promises=(34,))
        for request in requests:
            _repeat(job, *request)
    job.finish((21,))


def swapped_columns(site: Site, findings: Findings) -> None:
    """An upgrade reorders the fields of a topic in CSV. It is refused, or no value changes its column."""
    job = Account(site, findings, "swapped")
    job.submit(*job.source(format="csv"))
    _post(job, _pays(job))
    job.reaches("records", 20)
    job.change("upgrade", code=2, fields="swapped")
    for columns in (Pay._fields[:4], SWAPPED):
        _post(job, _pays(job), columns)
    job.finish((21, 35))


def broken_bodies(site: Site, findings: Findings) -> None:
    """A body with broken quotes, a missing column or a short row is refused whole."""
    job = Account(site, findings, "broken")
    job.submit(*job.source(), fields="wide")
    for number, (line, old, new) in enumerate(((2, "$", '"open'), (5, "$", '"cut'), (0, "cents", "dimes"),
                                               (3, ".+", "1,2"))):
        pays = _pays(job, 5)
        lines = as_csv(pays, Pay._fields).splitlines()
        lines[line] = re.sub(old, new, lines[line])
        answer = job.feeder.post(job.name, pays, "\n".join(lines), f"bad{number}")
        findings.require((21, 51), answer.status == 400, f"broken body {number} got {answer.status}: {answer.body}")
        _post(job, _pays(job))
    job.finish((21, 22))


def request_without_a_key(site: Site, findings: Findings) -> None:
    """While most brokers are frozen, a request without a key ends stored whole with a 200, or not at all."""
    job = Account(site, findings, "keyless", 1)
    job.submit(*job.source(accept="requests_without_key"))
    _post(job, _pays(job))
    leader = f"k{site.topics()[job.topic][0]['leader']}"
    # Only a leader that runs lets a request begin to store. The others are mostly refused with 429.
    followers = [node for node in site.brokers if node != leader]
    arrange(_post_while_frozen(job, followers) not in NOTHING_STORED, "a request that has begun to store")
    for frozen in (site.brokers[:2], site.brokers[1:]):
        _post(job, _pays(job))
        _post_while_frozen(job, frozen)
    job.finish((24,))


def _post_while_frozen(job: Account, frozen: list[str]) -> int:
    """Sends a request without a key, and returns its status."""
    pays = _pays(job, 5000)
    body = as_csv(pays).encode()
    job.site.send(signal.SIGSTOP, *frozen)
    thaw = threading.Timer(8, job.site.send, (signal.SIGCONT, *frozen))
    thaw.start()
    answer = job.site.ask_leader("POST", f"/v1/ingest/{job.name}", body, {"Content-Type": "text/csv"}, seconds=300)
    job.findings.notes.append(f"the answer was {answer.status}")
    job.feeder.note(pays, answer)
    thaw.join()
    job.findings.require((24,), answer.status in (200, *NOTHING_STORED),
                         f"a request without a key got {answer.status} in a passing outage: {answer.body}")
    return answer.status


def repeat_without_a_key(site: Site, findings: Findings) -> None:
    """A request without a key is sent twice, as after a lost answer. It is refused, and stores nothing."""
    job = Account(site, findings, "resent")
    job.submit(*job.source())
    body = as_csv(_pays(job)).encode()
    statuses = [site.ask_leader("POST", f"/v1/ingest/{job.name}", body, {"Content-Type": "text/csv"}).status
                for _ in range(2)]
    judge_keyless(findings, statuses, len(job.consume(job.topic)))
