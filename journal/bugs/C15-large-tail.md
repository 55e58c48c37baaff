# An iterative job with a large model filled the metastore

**How it showed.** Two of three workers were killed under a job with a model of 120 KB. Within a minute, metastore members ran out of disk or heap, and did not return.

**Cause.** An iteration's rows and carry are in its manifest, so its commit needs no second disk. Sealing does, and waited. The tail was bounded by 1,024
entries, which was 400 MB.

**Fix.** The log's head counts the tail's bytes, and commits wait at 8 MiB. The count is in the head so that a twin or a new attempt does not start at zero.

**Cost.** A job with large manifests waits sooner while sealing does. It was not timed. The log's head is at version 3.

**Test.** `StoreLimitsTest.anIterativeJobWithOneWorkerLeftKeepsLittleInTheMetastore`.
