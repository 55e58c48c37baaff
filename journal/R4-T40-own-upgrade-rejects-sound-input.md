# A job's own upgrade made it reject all its input

**Found by** the independent test of the decoders' fixes. **State:** open; fixed in part.

**How it showed.** Four sound jobs of c9991584 upgraded themselves to V5, rejected 500 of 500 unchanged records, and still ran. They read a double as a `float`, `default` as `_default`, CSV rows with a last delimiter, and Debezium's microseconds.

**Cause.** V5 is stricter on purpose, and code that has run gets no trial. The last case is a mistake: a unit that V4 did not pin comes from the topic's oldest stored schema, which the job may never have met.

**Fix.** Before an upgrade that nobody asked for, the leader decodes recent input by both rules (`StricterReading`). If over 1% of any source would become rejects, the job keeps its rules, and an event says why. It is tried again each minute, and `takt upgrade` takes the new rules at once.
The usual trial would have shown this too, but it runs the job's functions from empty state, which was A7.

At first all sources counted together, and a busy stream hid a small table, as the independent test of this fix showed.

**Left.** A source with under 10 recent records is not checked, so any pause of 4,096 batches ends the protection. The Debezium job gets V5 only by an export.

**Test.** `SemanticsUpgradeTest`.
