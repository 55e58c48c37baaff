# N187: compaction gave damage a new checksum

**How it showed.** A tester of the brokers' fixes flipped a bit in a key and one in a value, in a closed segment of one broker of three. After the next compaction one key had a wrong value, one was gone, and a third had its value. Nothing was logged, and no later check could find it.

**Cause.** Only fetches were guarded. Kafka's cleaner reads segments directly, checks no checksum, and writes a new one for each batch from which it drops a record.

**Test.** `GuardsTest.compactionGivesDamageNoNewChecksum`.
