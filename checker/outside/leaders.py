"""Promise 4: who led when, and whether what a coordinator confirmed came true."""

import json

from .record import Entry
from .verdict import Verdict

# An outage shorter than this may end before a standby is due to take over.
TAKEOVER_MS = 4000


def judge_epochs(verdict: Verdict, polls: list[Entry], faults: list[Entry]) -> None:
    """A deposed leader may still believe that it leads; the other judges would see it commit."""
    leaders: dict[int, str] = {}
    claims = []
    for poll in sorted(polls, key=lambda poll: int(poll["answered_ms"])):
        answer = json.loads(poll["answer"]) if poll["status"] == 200 else {}
        if answer.get("leader"):
            claims.append((poll, answer["epoch"]))
            if leaders.setdefault(answer["epoch"], poll["url"]) != poll["url"]:
                verdict.breach(4, f"{poll['url']} and {leaders[answer['epoch']]} led epoch {answer['epoch']}")
    first_claims = {epoch: poll for poll, epoch in reversed(claims)}
    for epoch, poll in first_claims.items():
        if any(later > epoch and other["answered_ms"] < poll["sent_ms"] for later, other in first_claims.items()):
            verdict.breach(4, f"{poll['url']} took over with epoch {epoch}, after a higher one")
    took_ms = []
    for fault in faults:
        if fault["roles"] == ["coordinator"] and fault["what"].startswith("full-disk"):
            # A coordinator needs its disk only for its log, so it may go on leading.
            if not any(fault["at_ms"] + TAKEOVER_MS <= poll["sent_ms"] <= fault["until_ms"] for poll, _ in claims):
                verdict.breach(4, f"no coordinator led during '{fault['what']}'")
        elif fault["roles"] == ["coordinator"] and fault["until_ms"] - fault["at_ms"] >= TAKEOVER_MS:
            before = max((epoch for poll, epoch in claims if poll["answered_ms"] < fault["at_ms"]), default=0)
            taken_ms = min((poll["answered_ms"] for poll, epoch in claims if epoch > before), default=None)
            if taken_ms is None or taken_ms > fault["until_ms"]:
                verdict.breach(4, f"no coordinator took over during '{fault['what']}'")
            else:
                took_ms.append(taken_ms - fault["at_ms"])
    verdict.note(4, f"{len(leaders)} epochs seen; takeovers were seen after {took_ms} ms")


def judge_weights(verdict: Verdict, requests: list[Entry], job: Entry) -> None:
    """The plain loop uses the weights that status lists, so this ties the answers to the output."""
    own = [request for request in requests if request["path"].split("/")[3] == job["name"]]
    listed = [(change["from_batch"], json.loads(change["json"])) for change in job["parameters"]]
    sent = [json.loads(request["body"]) for request in own]
    for from_batch, weights in listed:
        if weights not in sent:
            verdict.breach(4, f"{job['name']} has weights from batch {from_batch} that nobody sent")
    confirmed = [request for request in own if request["status"] == 200]
    for request in confirmed:
        from_batch, weights = json.loads(request["answer"])["from_batch"], json.loads(request["body"])
        later = [json.loads(other["body"]) for other in own if other["answered_ms"] >= request["sent_ms"]]
        if not any(batch == from_batch and (value == weights or value in later) for batch, value in listed):
            verdict.breach(4, f"{request['url']} confirmed weights from batch {from_batch}, which are lost")
    verdict.note(4, f"{job['name']}: {len(confirmed)} changes of weights confirmed, {len(listed)} in force")
