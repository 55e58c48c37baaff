# T6: an archive that was split over two stores looked healthy

**Found by** the independent test of the operator's tools. Workers had another `AWS_ENDPOINT_URL` than coordinators, and both stores had the bucket. The status named no trouble, and neither store gave an heir.

**Cause.** A pack counted as stored on its worker's word. The sweep found it missing a minute later, and had it written to the wrong store again, in silence.

**Fix.** A pack counts only once the leader has seen it, at its full size, in the store that gets the description. Otherwise another worker gets it, and the archive's `trouble` names the worker and the remedy.
So the archive keeps its last whole checkpoint. A trial at the submit would have missed a worker that is added or restarted later. A report by the sweep would have left the description naming packs that are not there.

**Cost.** One `HEAD` for each pack. A new job with a jar does not start while all its workers have the wrong store.

**Test.** `ArchiveRepairTest.packsThatWorkersWriteToAnotherStoreAreNeverDescribedAndTheStatusSaysSo`.
