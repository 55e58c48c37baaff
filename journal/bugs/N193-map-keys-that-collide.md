# N193: An Avro map lost entries whose keys parse to one value

**How it showed.** A tester of the connectors sent the keys `7` and `007` to a job that reads `Map<Integer, Long>`. One entry vanished. The same map in JSON is rejected.

**Cause.** Both binary formats let the last value of a key count, and Takt compared the keys after it had converted them.

**Fix.** Under semantics V3, keys that differ as written and are equal as read make the record a reject, in Avro and Protobuf.

**Cost.** A second sorted map while a map is read. It was not timed.

**Test.** `MisfitsTest.keysThatDifferOnlyAsWrittenDoNotReplaceEachOther`.
