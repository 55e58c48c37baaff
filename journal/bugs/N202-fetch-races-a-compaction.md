# N202: A fetch during a compaction made a sound broker restart Kafka

**How it showed.** A tester of the brokers' fixes read a compacted topic from its start again and again. With no fault, brokers reported damage and restarted Kafka three times in 80 s. ef2796fd does the same.

**Cause.** A fetch is checked without the log's lock. While a compaction swaps segments, the read and its check can see different ones, or a merged segment beside those that it replaces.

**Fix.** A fetch that fails its check is repeated under the log's lock, as a look-up by time is, and only that try counts.

**Cost.** None for a fetch that passes. One that meets damage is read twice, and holds up the partition's appends meanwhile.

**Test.** `GuardsTest.aFetchThatRacesACompactionFindsNoDamage`.
