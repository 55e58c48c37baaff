# T12: in a mirror, a skipped record is run again

**Found by** the independent test of the operator's tools. **State:** open. The submit names each such skip.

**How it showed.** An operator skipped a payment, and the job was lost before its next checkpoint. Its heir, in an exact mirror, scored that payment.

**Cause.** A skip names an offset of the old topic, and only a checkpoint's positions have [landmarks](R4-A17-place-in-a-mirror.md).

| remedy | verdict |
| --- | --- |
| Shift the skip as the position was shifted | A marker or a gap after the checkpoint makes it reject a sound record, which is worse. |
| Refuse the submit | The operator could only accept it, since `skip` needs the job to exist. |
| Store a landmark with each skip | The right one. The archive's description of a skip would have to read the input first, and so wait for the brokers. Not built. |

**Test.** `SkipInMirrorTest`, which is marked.
