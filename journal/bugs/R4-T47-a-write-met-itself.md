# A conditional write met its own first try (T47)

**Found by** CI, which failed once in `ArchiveInS3Test.aWriteIsConditionalOnTheVersion`. The first write of a missing object was refused.

**Cause.** The SDK sends a request again after 10 s of silence, or after a 500. If the first try had taken effect, the second gets 412, and `Bucket.replace` reported that another
writer had won. `create` knew of this, and `replace` did not. An archive then looked at its description again, and a submit's trial of the store went on from the version that it found, so no data was at risk.

CI kept no log of the server, so this is the likely cause and not a proven one. Two trials support it:

| trial | result |
| --- | --- |
| A proxy loses the answer to the write. | The same exception as in CI. |
| 7,200 conditional writes of new names to SeaweedFS 4.18, on busy cores, with no retries. | None got a false 412. Six got 500, and the slowest took 13 s. |

Our other guess, that SeaweedFS refuses a new name now and then, found no support in the second.

**Fix.** A write that is refused after more than one try reads the object. If that has just its bytes, the write counts. A write that was sent once reads nothing, so a lost race costs no more than before.
To let the test accept an empty answer would have eased it, and left each caller to handle the case.

**Test.** `ArchiveInS3Test.aWriteWhoseAnswerIsLostIsNotTakenForAnothers`, which fails without the fix.
