# The Kafka reader's memory had no bound

**How it showed.** A compressed batch of 227 kB that unpacks to 4.5 GB stopped its job for good, and failed others. So did large headers, and 200 partitions with a backlog of one timestamp.

**Cause.** A batch was inflated whole and kept whole, though only its values were weighed. And a batch needs up to the cap of every partition at once.

**Fix.** `Unpacker` streams, keeps only values, and stops at a bound; the cursor keeps a batch that is larger, and goes on inside it. A lane drops values beyond its share of the heap, and fetches them again when
the batch runs. Fitting the cap to the partitions would have been simpler, but the cap decides the batches, so a backfill would differ once a partition was added.

That left about 50 bytes for each record, or 13 MB for a partition of tiny ones at the cap. So once those fill the lane's share too, only a few partitions fetch on. As soon as one's batch's end is known,
the lane keeps that end and drops the records. An entry of seals then no longer waits for partitions that are held back. Merging records into spans was the other option, but another job's seal or the cap can fall inside a span, which
could not be split without reading it again.

With a heap of 600 MB, a batch of 20 million records of one byte in 100 partitions then took 85 s on three crowded cores. Batches in the formats from before Kafka 0.11 are still unpacked whole.

A value of over 128 MiB was at first read as empty. A job's own decoder could make a record of that, with no word but a log line, and the formats rejected it for a wrong reason.
Now a fixed text stands in for it, and `OversizeValue` rejects that before any decoder.

**Cost.** A value of over 128 MiB is a reject, and each record passes one more comparison of its length. A backlog beyond the bound is fetched twice, and one of tiny records a few partitions at a time, with an append of seals for each. Values are copied once more; that was not timed.

**Test.** `ReaderMemoryTest`, `CrowdedReaderTest` and `OversizeValueTest`.
