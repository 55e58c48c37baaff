# R4-A17, R4-T12, N821 and N972: a restore proves what it promises, or is refused

All four were known, and each had a marked test. In each, the submit went on where it could not know that the result was right.

## R4-A17: a place in a mirror

A landmark counts the equal records of its millisecond. If the topic had trimmed the first of them, or they lay over 4 MiB back, the count was too low, and a lagging mirror matched an earlier twin. [The first fix](R4-A17-place-in-a-mirror.md) called that unfixable, since the same mirror can be exact.
That is the reason to refuse. A landmark is now ambiguous unless the count began at a record of an earlier time, or at offset 0. A single record of that kind still serves in a mirror that has it at the very offset.

A new flag for "proved" would have covered older landmarks too, but a leader would then write, for every job, what the last release cannot read. The existing `is_ambiguous` needs no new version. So a landmark that an earlier release wrote keeps the hole, until the next checkpoint or export replaces it.
**Cost.** A partition whose retention has reached the job's position needs `accept=inexact_mirror`, though the offset that the refusal names is mostly right.

## R4-T12: skips and keys

A skip names an offset of the old topic, and idempotency keys are kept under its id. Both were dropped, the first with a notice. Both now refuse the submit. Landmarks say `has_keys`, in version 3, which only such a topic gets.
A new job with a `start` loses the state, so `accept=lost_skips` and `accept=lost_keys` are ways on too. One `accept=inexact_mirror` for all would have let a wrong position pass with a loss that the operator meant.

That left a topic whose very first key came after the archived checkpoint. Nothing of the old brokers is left to ask, so the keys are unknown in every mirror.

| option | |
| --- | --- |
| Refuse every submit in a mirror | It hits all jobs that never took a request. |
| Hold a topic's first key until the archive says `has_keys` | Gateways would wait for the store, and an export or a replica that lags would still not know. |
| Make a `KeysTrace` in the mirror that names no topic | It would stop the keys of other jobs on that topic, and outlast a refused submit. |
| **Refuse the keys, in that job** | Chosen. A job that takes no keys notices nothing. |

The source's pin has `lacks_keys_until_ms`, 24 hours after the submit, which is twice a key's life. Until then, or `accept=lost_keys`, ingest and gateway answer 409 to a key that the mirror does not know (`LostKeys`).
The facts carry the time on, or a second restore on the mirror would forget it. Nodes of 2b5a7ad3 cannot read that pin, so during an upgrade the submit is refused instead.

## N821: no fence without stored cuts

[No remedy keeps all promises](R4-N821-no-fence-without-cuts.md), so the submit needs `--original-stopped`. It is needed also if the archive says that the job had stopped, since that job can be resumed, and a replica can be stale. A copy needs none.

## N972: an option that is only named like a login

`group_key` was left out of the fingerprint, so a restore with another value passed. A job with an archive must now call such an option `secret.NAME` or `plain.NAME`, and the code reads it by `NAME`.
The mark is part of the stored name. A list of marked names beside the options would have changed the job record, the code archive and the export. Unmarked options of existing jobs stay left out, so their fingerprints still match, and a restore, a rollback or an upgrade may give them as they were.

## Three leads

- **Input for a job that reads `TOPIC._batches`** would have been written into a sink's list of batches. `TopicIngest.whyClosed` refuses it.
- **A restore from the true archive was refused as stale while `set` commands ran.** By reading, that is right: the command read the description, and a change was confirmed before the leader looked. A retry can lose the same race for ever. The message now says to let nobody change the job meanwhile.
- **A job in a mirror takes a new `end=latest`.** By reading, only a copy does, as it may on the topic itself. `ArchiveChoice.check` refuses a restored job that adds an `end`, in a mirror too, and an exported range has no landmarks.

**Tests.** `MirrorTest`, `SkipInMirrorTest`, `AnsweredBatchesTest`, `SameJobTest`, `FingerprintTest` and `BeginningTest`.
