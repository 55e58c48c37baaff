"""A client that sends single payments with idempotency keys to any gateway, and keeps repeating old ones."""

import json
import random
import threading
from contextlib import contextmanager
from typing import Iterator

from outside.cluster import Answer
from outside.record import Ledger, now_ms

from .account import Account
from .answers import Call, judge_calls
from .feeder import Feeder
from .findings import until
from .story import Pay, Row, Sent

# Beyond the ids of the job's own feeder.
FIRST_ID = 10 ** 9
NOT_FINAL = (0, 307, 429, 503, 504)


class Caller:
    """Even ids go to /v1/decide, and odd ones to /v1/ingest. Each try is a line of JOB.calls, with the `stage`."""

    def __init__(self, job: Account) -> None:
        self.job, self.site, self.stage = job, job.site, "before"
        self.random = random.Random(f"{self.site.setup.seed}/calls")
        self.payer = Feeder(self.site, "calls", 1, [])
        self.pays: list[Pay] = []
        self.calls: list[Call] = []
        self.tries = Ledger(self.site.folder / f"{job.name}.calls")

    @contextmanager
    def calling(self) -> Iterator[None]:
        enough = threading.Event()

        def keep_calling() -> None:
            while not enough.wait(0.3):
                self._send_new()
                self._call(self.random.choice(self.pays), self.site.coordinators)

        thread = threading.Thread(target=keep_calling, daemon=True)
        thread.start()
        try:
            yield
        finally:
            enough.set()
            thread.join()

    def repeat_all_from(self, stage: str) -> None:
        """Each gateway gets every key that was first answered in that stage, and some with another body."""
        first = {call.id: call.stage for call in reversed(self.calls)}
        pays = [pay for pay in self.pays if first.get(pay.id) == stage]
        for gateway in self.site.coordinators:
            for pay in pays:
                # A standby may send ingest on to the leader.
                self._call(pay, self.site.coordinators if pay.id % 2 else [gateway])
        statuses = {self._final(pay._replace(cents=pay.cents + 1), self.site.coordinators)[1].status
                    for pay in pays[:20]}
        self.job.findings.require((23, 64), statuses == {422}, f"keys from {stage} got {statuses} for another body")
        self.job.findings.notes.append(f"{len(pays)} keys from {stage} were all sent again {self.stage}")

    def judge(self, due: list[Row]) -> None:
        judge_calls(self.job.findings, self.calls, due, self.job.story.rejects)
        self.job.findings.notes.append(f"{len(self.calls):,} answers for {len(self.pays):,} keys")

    def _send_new(self) -> None:
        pay = self.payer.pay()._replace(id=FIRST_ID + len(self.pays))
        self.pays.append(pay)
        answer, place = self._call(pay, self.site.coordinators), None
        if answer.status == 200 and pay.id % 2:
            place = (json.loads(answer.body)["partition"], json.loads(answer.body)["first_offset"])
        elif answer.status == 200:
            place = (int(answer.headers["takt-partition"]), int(answer.headers["takt-offset"]))
        self.job.story.sent.append(Sent(pay, None, place))

    def _call(self, pay: Pay, gateways: list[str]) -> Answer:
        gateway, answer = self._final(pay, gateways)
        self.calls.append(Call(pay.id, self.stage, gateway, answer.status, answer.body))
        return answer

    def _final(self, pay: Pay, gateways: list[str]) -> tuple[str, Answer]:
        """The last try, if none gets a final answer."""
        path = f"/v1/{'ingest' if pay.id % 2 else 'decide'}/{self.job.name}"
        body = json.dumps(dict(zip(Pay._fields[:4], pay))).encode()
        tries = []

        def try_once() -> bool:
            gateway, at_ms = self.random.choice(gateways), now_ms()
            answer = self.site.ask(gateway, "POST", path, body, {"Idempotency-Key": f"pay-{pay.id}"}, 12)
            self.tries.add(at_ms=at_ms, until_ms=now_ms(), stage=self.stage, gateway=gateway, pay=pay,
                           status=answer.status, body=answer.body)
            tries.append((gateway, answer))
            return answer.status not in NOT_FINAL

        until(try_once, pause_s=0.3)
        return tries[-1]
