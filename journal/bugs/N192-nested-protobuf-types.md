# N192: A nested Protobuf message after a map field was read as its neighbour

**How it showed.** A tester of the connectors wrote `Day.Pay` with Confluent's Python serializer. Takt read it as `Day.Refund`, so two amounts changed places, with no
reject.

**Cause.** A record names its type by indexes. That serializer counts as protoc does, where each map field has a hidden nested type. Confluent's Java code counts only the
messages in the text, as Takt did. Nothing in a record says who wrote it.

**Fix.** Under semantics V3, `MessageIndexes` follows both countings. If only one gives a message, or both give the same, the record is read. Otherwise it is rejected,
and the reason names both types and the remedy.

**Cost.** A Java producer's records of such a type were read right and are now rejected, until the schema declares its maps last. Top-level messages are not affected.

**Test.** `MisfitsTest.aNestedTypeThatSerializersCountDifferentlyIsNotGuessed`.
