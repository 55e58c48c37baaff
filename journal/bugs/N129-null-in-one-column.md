# N129: in one column of CSV, a null looked like an empty text

**How it showed.** A tester of the connectors found it by reading, and a test showed it. `takt read` prints a null as an empty field, but printed `""` if the output had one column.

**Cause.** Such a row has only two spellings: `""`, which is the empty text's, and a blank line. Takt's own reader of files skips a blank line, and so does Python's `csv.DictReader`.
For any other type than text, `""` is no value and so is clear.

**Fix.** No spelling is right for every reader, so `takt read`, `takt replay` and CSV over HTTP stop before such a row. The ways on are JSON, or `--blank-nulls` for a reader that takes
a blank line. A third spelling, such as one space, would be read as a text. In Kafka a record is a row however short it is, so there the null is an empty value, as it is in `Rows.csv()`.

**A wrong guess.** cfa8ba0a gave the empty value only to new jobs, for fear that other bytes would reorder a half-published batch. A tester of the fix saw that `RowOrder` goes by the columns' values,
so every job gets it.

**Cost.** A command that printed `""` for such a null now fails without the flag. Over HTTP, an answer whose rows have begun is cut without a message. A running job's sink changes its spelling
with the release, and a sink of your own that joins rows into lines writes a blank one.

**Tests.** `ModelTest.aNullInAnOutputOfOneColumnDiffersFromAnEmptyText` and `KafkaJobsTest.aNullInACsvRowOfOneTextIsAnEmptyValue`.
