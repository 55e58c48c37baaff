"""Judges of what a drill saw beside a job's rows. They need no cluster."""

import re
from typing import NamedTuple

from .findings import Findings
from .story import Place


class Stamp(NamedTuple):
    """A producer took a record at `taken_ms` or later, and held it until `released_ms`."""

    taken_ms: int
    released_ms: int
    stamp_ms: int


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
    findings.require((55,), not was_served and "protocol" in said,
                     f"{who} shares no protocol with the cluster, and is not refused for that: {said[-300:]}")
