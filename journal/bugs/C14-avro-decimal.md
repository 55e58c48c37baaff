# C14: an Avro decimal of any length was taken

**How it showed.** `decimal(9,2)` took two million digits, and three such records held a job for 33 s.

**Cause.** The precision was not checked.

**Fix.** From `Semantics.V3`, a decimal beyond its precision or the text formats' 1,000 digits is a reject. Its bits are counted before its digits.

**Cost.** None measured.

**Test.** `MisfitsTest.anAvroDecimalKeepsToItsPrecision`.
