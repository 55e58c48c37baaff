# N50: a decoder that works in place still gave wrong rows

**How it showed.** A decoder unmasks its bytes where they lie.

- Its source kept a batch's bytes, and the batch was run again after an I/O failure. The records 4 and 6 gave the rows 3 and 5.
- It changed only some records, and a passing fault struck the first of those. That record was rejected without a second try.
- A reject showed the changed bytes, where the manual promises the record as it came.

**Cause.** Bytes were saved only once a decoder had been seen to change some, and were put back only before a retry.

**Fix,** under semantics V3. Every record's bytes are saved, and put back after each try if they differ. Earlier batches keep the changed bytes in their rejects.

**Cost.** A copy and a comparison of each input record, and a buffer as large as the largest on each lane. Timed on one thread of a busy machine, in `LocalRun` with a keyed `map`, in ns for each record, without and with the fix in turn:
records of 256 bytes took 156, 173 and 169 against 180, 197 and 183. Those of 48 bytes took 129, 184 and 133 against 126, 127 and 101, which is noise.

**Tests.** `RetriesTest`. Three of its cases expected the changed bytes in the reject, and now expect the record.
