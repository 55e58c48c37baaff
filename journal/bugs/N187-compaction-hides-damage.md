# N187: compaction gave damage a new checksum

**How it showed.** A tester of the brokers' fixes flipped a bit in a key and one in a value, in a closed segment of one broker of three. After the next compaction one key had a wrong value, one was gone, and a third had its value. Nothing was logged, and no later check could find it.

**Cause.** Only fetches were guarded. Kafka's cleaner reads segments directly, checks no checksum, and writes a new one for each batch from which it drops a record.

**Fix.** `CleanerGuard` scans every segment that a cleaning may read before it begins, and checks the checksums again in each buffer that the cleaner reads. At damage the segment is suspected, and Kafka leaves that log uncompacted until the restart that mends it. Damage that was compacted before this fix is found by [comparing the copies](R4-N187-compacted-copies-are-compared.md).

Offsets have no checksum, and are checked only by the scan. So it is repeated once the keys are mapped, and before segments are replaced. An offset that has moved [within a gap](N189-offset-within-a-gap.md) needed a fix of its own.

**Cost.** A cleaning reads its segments twice more, the uncompacted ones three times, and sums each buffer. That was not timed. A damaged log that no other broker can mend is no longer compacted, and grows.

**Test.** `GuardsTest.compactionGivesDamageNoNewChecksum`, and the other cases of compaction there.
