"""The record of one job of AccountJob.java, its plain loop, and the judge of both. It needs no cluster."""

from collections import Counter
from dataclasses import dataclass, field, replace
from typing import Hashable, NamedTuple, Sequence

from outside.record import Entry

from .findings import Findings

Place = tuple[int, int]
WINDOW_MS = 2000
LAG_MS = 10_000


class Pay(NamedTuple):
    id: int
    time_ms: int
    account: int
    cents: int
    fee: int = 0
    ref: str = ""


class Sent(NamedTuple):
    """`place` is where it was acknowledged to be. Over HTTP, the log need not have the `value` as it was sent."""

    pay: Pay
    value: str | None
    place: Place | None
    refused: bool = False


class Row(NamedTuple):
    batch: int
    partition: int
    offset: int
    id: int
    account: int
    ref: str
    code: int
    total: int
    seen: int


def row_of(cells: Entry) -> Row:
    return Row._make((cells[name] or "") if name == "ref" else int(cells[name]) for name in Row._fields)


class Closed(NamedTuple):
    account: int
    start_ms: int
    payments: int
    first_id: int
    last_id: int


class Revision(NamedTuple):
    """A stopped job's change holds `from_batch` on. A running job's shows by its code, `from_id` on at the latest."""

    code: int
    seen: str
    bonus: bool
    from_batch: int | None
    from_id: int


class Setting(NamedTuple):
    name: str
    value: int
    from_batch: int


class View(NamedTuple):
    """What one reader got, in its order. It owes all rows `from_batch` on. A copy has only the first `settings`."""

    reader: str
    rows: list[Row]
    promises: tuple[int, ...] = (1,)
    from_batch: int = 0
    settings: int | None = None


@dataclass
class Story:
    """The first view and the rejects say which batch each record is in. The job begins at the offsets `starts`."""

    sent: list[Sent] = field(default_factory=list)
    log: list[tuple[int, int, str]] = field(default_factory=list)
    starts: dict[int, int] = field(default_factory=dict)
    revisions: list[Revision] = field(default_factory=list)
    settings: list[Setting] = field(default_factory=list)
    rejects: list[tuple[int, int, int]] = field(default_factory=list)
    views: list[View] = field(default_factory=list)
    skipped: list[Place] = field(default_factory=list)


def judge(findings: Findings, story: Story, promises: tuple[int, ...]) -> list[Row]:
    """Returns the plain loop's rows. A wrong row also breaks the drill's own `promises`."""
    inputs = _in_batches(findings, story, _judge_log(findings, story, promises), promises)
    revision_of = _revisions_by_batch(findings, story)
    due, rejects = _loop(story, inputs, revision_of)
    findings.require((15,), sorted(story.rejects) == rejects, f"rejects: {difference(story.rejects, rejects)}")
    findings.require((1,), due, "no row was due, so nothing is tested")
    for view in story.views:
        batches = [row.batch for row in view.rows]
        findings.require((3,), batches == sorted(batches), f"{view.reader} went back in its batches")
        if 17 in view.promises:
            findings.require((17,), view.rows == sorted(view.rows), f"{view.reader} is not in the order of origin")
        own, _ = _loop(replace(story, settings=story.settings[:view.settings]), inputs, revision_of)
        owed = [row for row in own if row.batch >= view.from_batch]
        findings.require((*view.promises, *promises), sorted(view.rows) == owed,
                         f"{view.reader}: {difference(view.rows, owed)}")
    return due


def difference(got: Sequence[Hashable], due: Sequence[Hashable]) -> str:
    missing, extra = Counter(due) - Counter(got), Counter(got) - Counter(due)
    return (f"of {len(due)} due, {missing.total()} are missing {list(missing)[:1]},"
            f" and {extra.total()} are wrong or repeated {list(extra)[:1]}")


def _judge_log(findings: Findings, story: Story, promises: tuple[int, ...]) -> dict[Place, Pay]:
    """Returns what the senders meant by each record that was acknowledged, or is in the log."""
    log = {(partition, offset): value for partition, offset, value in story.log}
    meant = {sent.place: sent.pay for sent in story.sent if sent.place}
    lost = [sent for sent in story.sent
            if sent.place and (sent.place not in log or sent.value not in (None, log[sent.place]))]
    findings.require((4, *promises), not lost, f"{len(lost)} acknowledged records are not in the log: {lost[:1]}")
    shared = sum(bool(sent.place) for sent in story.sent) - len(meant)
    findings.require((4, *promises), not shared, f"{shared} records were acknowledged at another's offset")
    unsure = {sent.value: sent.pay for sent in story.sent if not sent.place and not sent.refused}
    strange = []
    for place in sorted(log.keys() - meant.keys()):
        if log[place] in unsure:
            meant[place] = unsure.pop(log[place])
        else:
            strange.append((place, log[place]))
    findings.require((22, 25, 26), not strange,
                     f"{len(strange)} records in the log were refused, never sent or there already: {strange[:1]}")
    return meant


def _in_batches(findings: Findings, story: Story, meant: dict[Place, Pay],
                promises: tuple[int, ...]) -> list[tuple[int, int, int, Pay]]:
    batches = {(partition, offset): batch
               for batch, partition, offset in [row[:3] for row in story.views[0].rows] + story.rejects}
    owed = sorted(place for place in meant if place[1] >= story.starts.get(place[0], 0))
    unanswered = [place for place in owed if place not in batches]
    findings.require((4, *promises), not unanswered, f"{len(unanswered)} records have no row: {unanswered[:3]}")
    answered = [place for place in owed if place in batches]
    early = [after for before, after in zip(answered, answered[1:])
             if before[0] == after[0] and batches[after] < batches[before]]
    findings.require((3,), not early, f"records are in a batch before their turn: {early[:3]}")
    return sorted((batches[place], *place, meant[place]) for place in answered)


def _revisions_by_batch(findings: Findings, story: Story) -> dict[int, int]:
    """Each batch that has rows, and the index of the revision that must have made it."""
    revisions, by_batch, index = story.revisions, {}, 0
    for row in sorted(story.views[0].rows):
        if row.batch not in by_batch:
            index = max([index] + [each for each, revision in enumerate(revisions)
                                   if revision.from_batch is not None and revision.from_batch <= row.batch])
            if row.code != revisions[index].code:
                index = next((each for each in range(index + 1, len(revisions))
                              if revisions[each].code == row.code and revisions[each].from_batch is None), index)
            by_batch[row.batch] = index
    stale = [row for row in story.views[0].rows
             if any(row.id >= revision.from_id for revision in revisions[by_batch[row.batch] + 1:])]
    if len(revisions) > 1:
        findings.require((32, 35), not stale, f"{len(stale)} records that were sent after a confirmed change of code"
                                              f" met older code: {stale[:1]}")
    return by_batch


def _loop(story: Story, inputs: list[tuple[int, int, int, Pay]],
          revision_of: dict[int, int]) -> tuple[list[Row], list[tuple[int, int, int]]]:
    totals: Counter[int] = Counter()
    seen: Counter[int] = Counter()
    rows, rejects, index = [], [], 0
    for batch, partition, offset, pay in inputs:
        if pay.cents < 0 or (partition, offset) in story.skipped:
            rejects.append((batch, partition, offset))
            continue
        passed, index = index, revision_of.get(batch, index)
        if any(revision.seen == "no" for revision in story.revisions[passed:index + 1]):
            seen.clear()
        revision = story.revisions[index]
        values = {setting.name: setting.value for setting in story.settings if setting.from_batch <= batch}
        totals[pay.account] += (revision.code * pay.cents + pay.fee + values.get("model", 0)
                                + revision.bonus * values.get("bonus", 0))
        seen[pay.account] += revision.seen != "no"
        rows.append(Row(batch, partition, offset, pay.id, pay.account, pay.ref, revision.code, totals[pay.account],
                        seen[pay.account]))
    return rows, rejects


def judge_windows(findings: Findings, story: Story, closed_at_ms: dict[int, int], late: set[Place],
                  got: list[Closed]) -> None:
    """Windows that end a lag before the last record may still be open."""
    inputs = _in_batches(findings, story, _judge_log(findings, story, ()), ())
    wronged = [(partition, offset) for batch, partition, offset, pay in inputs
               if (partition, offset) in late and closed_at_ms[batch] - pay.time_ms < LAG_MS]
    findings.require((14,), not wronged, f"{len(wronged)} records came within the lag and were late: {wronged[:3]}")
    windows: dict[tuple[int, int], list[int]] = {}
    for _, partition, offset, pay in inputs:
        if (partition, offset) not in late:
            windows.setdefault((pay.account, pay.time_ms - pay.time_ms % WINDOW_MS), []).append(pay.id)
    last_ms = max([pay.time_ms for *_, pay in inputs], default=0) - 2 * LAG_MS
    last_ms = max([last_ms] + [window.start_ms for window in got])
    due = sorted(Closed(*window, len(ids), ids[0], ids[-1]) for window, ids in windows.items() if window[1] <= last_ms)
    findings.require((2, 14), due and sorted(got) == due, f"windows: {difference(got, due)}")
