"""Promise 1 for batches that are made again: by `takt replay`, or by a job that starts from an export."""

from pathlib import Path

from .record import EXPORTED_JOBS, RESTORE_BATCHES, REPLAYED_JOBS, Entry, entries, lines
from .verdict import Verdict


def judge_recomputed(folder: Path) -> Verdict:
    verdict = Verdict()
    originals = {job: _digests(folder / f"{job}.batches.final") for job in REPLAYED_JOBS}
    for job, original in originals.items():
        _compare(verdict, f"the replay of {job}", _digests(folder / f"{job}.replay"), original)
    restores = list(entries(folder / "restoreds"))
    for restored in restores:
        _judge_restored_job(verdict, folder, restored, originals[restored["job"]])
    for job in set(EXPORTED_JOBS) - {restored["job"] for restored in restores}:
        verdict.breach(1, f"no export of {job} was tried out, so exports are not tested")
    verdict.note(1, f"replayed {sum(map(len, originals.values())):,} batches; {len(restores)} jobs began from exports")
    return verdict


def _judge_restored_job(verdict: Verdict, folder: Path, restored: Entry, original: list[list[bytes]]) -> None:
    due = original[restored["first_batch"]:][:RESTORE_BATCHES]
    _compare(verdict, f"the job from {restored['export']}", _digests(folder / f"{restored['export']}.batches"), due)
    _compare(verdict, f"the replay from {restored['export']}", _digests(folder / f"{restored['export']}.replay"), due)


def _digests(path: Path) -> list[list[bytes]]:
    """Each batch's number, records and digest."""
    return [line.split(b",")[:3] for line in lines(path)][1:]


def _compare(verdict: Verdict, what: str, got: list[list[bytes]], due: list[list[bytes]]) -> None:
    if got != due:
        first = next(((mine, theirs) for mine, theirs in zip(got, due) if mine != theirs), None)
        verdict.breach(1, f"{what} has {len(got)} batches of {len(due)}; the first that differs is {first}")
