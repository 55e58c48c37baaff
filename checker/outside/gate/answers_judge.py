"""Holds what the callers and watchers were told against the log and the loop."""

import json
from bisect import bisect_left
from collections import Counter
from itertools import accumulate
from typing import Callable, Iterable

from ..record import Entry
from ..verdict import Verdict
from .loop import Due, Message, Place, Truth
from .plan import OUTPUTS, TOKEN_GRACE_MS

OPEN = (0, 503, 504)


def is_row(output: str, row: Entry, due: Due) -> bool:
    """A reject's reason is free, and its record is in the form of the stage that threw."""
    return output == due.output and ({name: str(cell) for name, cell in row.items() if name not in ("reason", "record")}
                                     == {name: str(cell) for name, cell in due.row.items()})


def first_sent_ms(calls: list[Entry]) -> dict[str, int]:
    return {call["key"]: call["sent_ms"] for call in sorted(calls, key=lambda call: -int(call["sent_ms"]))}


def judge_what_is_stored(verdict: Verdict, log: dict[Place, Message], calls: list[Entry]) -> bool:
    """Returns whether the loop can read all of it."""
    bodies = _first_bodies(calls)
    may_be_stored = {call["body"] for call in calls if not 400 <= call["status"] < 500 and not _flaw(call, bodies)}
    stored = Counter(message.value or "" for message in log.values() if not message.trace)
    for body, copies in stored.items():
        if copies > 1:
            verdict.breach(6, f"the record {body} is in the log {copies} times")
        if body not in may_be_stored:
            verdict.breach(6, f"the record {body} is in the log, though it was refused or never sent")
    return all(map(_is_one_object, stored))


def judge_answers(verdict: Verdict, log: dict[Place, Message], truth: Truth, calls: list[Entry],
                  jobs: list[Entry]) -> None:
    bodies, begun_ms = _first_bodies(calls), first_sent_ms(calls)
    places = {message.value: place for place, message in log.items() if not message.trace}
    latest_before = _latest_batch(calls)
    answers: dict[str, str] = {}
    for call in calls:
        key, status, due = call["key"], call["status"], truth.rows.get(places.get(call["body"], (-1, -1)))
        said = f"{call['url']} answered {key} at {call['answered_ms']} with {status} {call['answer']}"
        # A restored job has no job until its submit, a job does not run during an upgrade, and tokens are judged apart.
        if status not in (*OPEN, 401, 409, 429, *[404] * bool(call["site"]), *(_flaw(call, bodies) or (200, 410))):
            verdict.breach(6, said)
        elif status == 410 and not (due and due.row["batch"] < jobs[call["site"]]["first_batch"]):
            verdict.breach(6, f"{said}, though its rows are kept: {due}")
        elif status == 200:
            if not due or not _is_answer(call, due):
                verdict.breach(6, f"{said} at {call['place']}, and the loop has {due}")
            if answers.setdefault(key, call["answer"]) != call["answer"]:
                verdict.breach(6, f"{said}, after {answers[key]}")
            if call["place"][0] <= latest_before(begun_ms[key]):
                verdict.breach(6, f"{said}, though it began after an answer from batch {latest_before(begun_ms[key])}")
    statuses = Counter(call["status"] for call in calls)
    if not answers or statuses[200] == len(answers) or not statuses[400] or not statuses[422]:
        verdict.breach(6, "so few calls were decided, repeated or refused that the run does not test them")
    doubted = {call["key"] for call in calls if call["status"] in OPEN} & answers.keys()
    took_ms = sorted(call["answered_ms"] - call["sent_ms"] for call in calls
                     if call["status"] == 200 and call["sent_ms"] == begun_ms[call["key"]]) or [0]
    verdict.note(6, f"{len(answers):,} keys were decided, {len(doubted):,} of them with a try left open; a first try"
                    f" took {took_ms[len(took_ms) // 2]} ms at the median; tries by status: {sorted(statuses.items())}")


def judge_looks(verdict: Verdict, truth: Truth, looks: list[Entry], calls: list[Entry]) -> None:
    """A state is held only against the answers of its own cluster, since a restored job begins further back."""
    latest_before = {site: _latest_batch(call for call in calls if call["site"] == site)
                     for site in {look["site"] for look in looks}}
    ever = {frozenset(truth.counters(batch).items()) for batch in (-1, *truth.records)}
    judged: Counter[str] = Counter()
    for look in (look for look in looks if look["status"] == 200 and look["answer"]):
        kind, answer = look["kind"], look["answer"]
        said = f"{look['url']} showed {answer} at {look['answered_ms']}"
        if kind == "state":
            if answer.get("value") != (due := truth.count(look["card"], answer["batch"])):
                verdict.breach(6, f"{said} for card {look['card']}, and the loop has {due}")
            if answer["batch"] < (seen := latest_before[look["site"]](look["sent_ms"])):
                verdict.breach(6, f"{said}, though a caller had an answer from batch {seen}")
        elif kind == "metrics":
            if frozenset((+Counter(answer)).items()) not in ever:
                verdict.breach(6, f"{said}, which are the counters of no batch")
        elif answer["state"] != "importing":
            if +Counter(answer["counters"]) != (sums := truth.counters(answer["committed_batch"])):
                verdict.breach(6, f"{said}, and the rows count {sums}")
        judged[kind] += 1
    if len(judged) < 3:
        verdict.breach(6, "the run has no answer for a key's state, the job's status or its metrics")
    verdict.note(6, f"looks at a key's state and at the counters: {dict(sorted(judged.items()))}")


def judge_tokens(verdict: Verdict, steering: list[Entry], calls: list[Entry], looks: list[Entry]) -> None:
    revoked_ms = {step["token"]: step["answered_ms"] for step in steering if step["verb"] == "revoke"}
    late = [call for call in calls
            if call["token"] in revoked_ms and call["sent_ms"] >= revoked_ms[call["token"]] + TOKEN_GRACE_MS]
    for call in late:
        if call["status"] not in (0, 401, 429):
            verdict.breach(6, f"the revoked token {call['token']} got {call['status']} at {call['answered_ms']}")
    for request in (*calls, *looks):
        if request["status"] in (401, 403) and not request.get("token"):
            verdict.breach(6, f"{request['url']} refused a sound token at {request['answered_ms']}")
    oversteps = [step for step in steering if step["verb"] == "overstep"]
    for step in oversteps:
        if step["status"] not in (0, 403, 429, 503):
            verdict.breach(6, f"a token that may not {step['request']} got {step['status']}")
    if not any(call["status"] == 401 for call in late) or not any(step["status"] == 403 for step in oversteps):
        verdict.breach(6, "no token was refused, so the run does not test them")
    verdict.note(6, f"{len(revoked_ms)} revoked tokens were tried {len(late):,} times")


def _is_answer(call: Entry, due: Due) -> bool:
    answer = json.loads(call["answer"])
    rows = [(output, row) for output, listed in answer.items() for row in listed]
    return (sorted(answer) == sorted(OUTPUTS) and len(rows) == 1 and is_row(*rows[0], due)
            and call["place"] == [due.row[part] for part in ("batch", "partition", "offset")])


def _first_bodies(calls: list[Entry]) -> dict[str, str]:
    """A key is sent with another body only once it has had a 200."""
    return {call["key"]: call["body"] for call in reversed(calls)}


def _flaw(call: Entry, bodies: dict[str, str]) -> tuple[int, ...]:
    """The status with which the call must be refused, if any."""
    if not call["key"] or not _is_one_object(call["body"]):
        return (400,)
    return (422,) if call["body"] != bodies[call["key"]] else ()


def _is_one_object(body: str) -> bool:
    try:
        return isinstance(json.loads(body), dict)
    except ValueError:
        return False


def _latest_batch(calls: Iterable[Entry]) -> Callable[[int], int]:
    """Gives the highest batch from which a caller had an answer before a time."""
    seen = sorted((call["answered_ms"], call["place"][0]) for call in calls if call["status"] == 200)
    highest: list[int] = list(accumulate((batch for _, batch in seen), max, initial=-1))
    return lambda ms: highest[bisect_left(seen, (ms, -1))]
