# N12: requests with one `?key=` changed their partition

**How it showed.** The tester of the promises found it by reading. After partitions were added, a key's requests went to another partition, so a later one could come
first in a batch.

**Cause.** The key's hash was divided by the topic's present number of partitions.

**Fix.** It is divided by the number at the submit, which a job from an export keeps.

**Cost.** Added partitions take only requests without `?key=`, until a new job is submitted.

**Test.** `ExportsTest.requestsWithOneKeyKeepTheirPartitionWhenOthersAreAdded`.
