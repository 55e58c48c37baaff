"""Judges of what a drill saw beside a job's rows. They need no cluster."""

import json
import re
from typing import NamedTuple

from outside.record import Entry

from .findings import Findings
from .story import Place, Row, row_of


class Stamp(NamedTuple):
    """A producer took a record at `taken_ms` or later, and held it until `released_ms`."""

    taken_ms: int
    released_ms: int
    stamp_ms: int


class Submit(NamedTuple):
    """How a submit ended, what it said, and whether there is such a job afterwards."""

    status: int
    said: str
    left_a_job: bool

    def is_refused(self) -> bool:
        return self.status == 1 and not self.left_a_job


class Call(NamedTuple):
    """A final answer to a request with a key, for the payment `id`. `body` is that of /v1/decide or /v1/ingest."""

    id: int
    stage: str
    gateway: str
    status: int
    body: str


def judge_calls(findings: Findings, calls: list[Call], due: list[Row], rejects: list[tuple[int, int, int]]) -> None:
    """Each key has one answer, and a decision is the loop's row. The story judges where a receipt puts its record."""
    refused = [call for call in calls if call.status != 200]
    findings.require((23, 64), calls and not refused, f"{len(refused)} sound requests were refused: {refused[:1]}")
    answers = [(call, json.loads(call.body)) for call in calls if call.status == 200]
    first = {call.id: answer for call, answer in reversed(answers)}
    changed = [(call, first[call.id]) for call, answer in answers if answer != first[call.id]]
    findings.require((23, 64), not changed, f"{len(changed)} repeats got another answer: {changed[:1]}")
    rows = {row.id: row for row in due}

    def is_right(id: int, answer: Entry) -> bool:
        rejected = [(each["batch"], each["partition"], each["offset"]) in rejects for each in answer["rejects"]]
        got = [row_of(each) for each in answer["totals"]]
        return (got, rejected) == (([rows[id]], []) if id in rows else ([], [True]))

    wrong = [(id, answer) for id, answer in first.items() if "totals" in answer and not is_right(id, answer)]
    findings.require((63,), not wrong, f"{len(wrong)} decisions are not the loop's: {wrong[:1]}")


def judge_hold(findings: Findings, name: str, waiting_for: str, place: Place | None) -> None:
    """A held job names the command that skips the record at this place."""
    named = re.search(rf"`takt skip --name {name} (\d+):(\d+)`", waiting_for)
    findings.insist((15, 48), named and (int(named[1]), int(named[2])) == place,
                    f"the record is at {place}: {waiting_for}")


def judge_keyless(findings: Findings, statuses: list[int], stored: int) -> None:
    findings.require((23,), (statuses, stored) == ([400, 400], 0),
                     f"a request was sent twice without a key, got {statuses}, and {stored} records are stored")


def judge_group(findings: Findings, group: str, due: int, got: str) -> None:
    """`got` is the group's offset, or 'none'."""
    findings.require((26,), got == str(due), f"the offset of {group} should be {due}, and is {got}")


def judge_stamp(findings: Findings, topic: str, by_brokers: bool, seen: Stamp) -> None:
    holds = seen.stamp_ms >= seen.released_ms if by_brokers else seen.taken_ms <= seen.stamp_ms < seen.released_ms
    findings.require((56,), holds, f"{topic} is not stamped by its {'brokers' if by_brokers else 'producers'}: {seen}")


def judge_claim(findings: Findings, claims_ms: list[int], rows_ms: list[int]) -> None:
    """Takes the timestamps in a sink's topic of claims, and those of its rows."""
    findings.require((57,), claims_ms and rows_ms and min(claims_ms) <= min(rows_ms),
                     f"the first claim is of {sorted(claims_ms)[:1]}, and the first row of {sorted(rows_ms)[:1]}")


def judge_refusal(findings: Findings, who: str, was_served: bool, said: str) -> None:
    findings.require((55,), not was_served and re.search("protocol|format version", said),
                     f"{who} shares no protocol with the cluster, and is not refused for that: {said[-300:]}")


def judge_secrecy(findings: Findings, promise: int, secret: str, texts: dict[str, str]) -> None:
    shown = [where for where, text in texts.items() if secret[3:-3] in text]
    findings.require((promise,), texts and not shown, f"of {len(texts)} places, {secret} shows in {shown}")


def judge_damage(findings: Findings, key: str, submit: Submit) -> None:
    """The submit needed the damaged object with this key."""
    findings.require((76,), submit.is_refused() and key.rpartition("/")[2] in submit.said,
                     f"the damaged {key} is not refused by name: {submit}")


def judge_kept_input(findings: Findings, next_batch: int, rows: list[Row], kept: set[Place]) -> None:
    """A restored job would begin at `next_batch`. The rows were committed before the log was seen to have `kept`."""
    needed = [(row.partition, row.offset) for row in rows if row.batch >= next_batch]
    gone = [place for place in needed if place not in kept]
    findings.require((76,), needed and not gone,
                     f"the archive needs {len(needed)} records, of which {len(gone)} are trimmed: {gone[:3]}")


def judge_flawed_mirror(findings: Findings, place: Place, submit: Submit) -> None:
    """The mirror lacks or repeats the last record before this place."""
    named = re.search(rf"partition {place[0]}\b.*offset {place[1]}\b", submit.said)
    findings.require((77,), submit.is_refused() and named, f"a flaw before {place} is not refused by name: {submit}")


def judge_sound_mirror(findings: Findings, first_batch: int, submit: Submit) -> None:
    named = re.search(r"[Ff]rom batch (\d+) on", submit.said)
    findings.insist((77,), not submit.status and named and int(named[1]) == first_batch,
                    f"decisions are made again from batch {first_batch} on: {submit}")
