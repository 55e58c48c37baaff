# A held record was logged whole

**How it showed.** When a job's code threw on a payment, a worker and the leader logged the record, with its card number.

**Cause.** One sentence serves the job's status, its events and the logs. It quotes the record, for a timer the key, and the exception, whose message often quotes a value too.
The same sentence is in a job's failure, an error budget's example, a warm-up's or a replay's trouble and the report of code that hangs. The worker also logged the exception's messages in its stack trace.

**Fix.** The layout through which all lines pass cuts such a message after the record's place, keeps the exception's class, and prints that event's stack without messages (`RecordText`).
Exceptions of code that merges records are treated alike. A failed read of a key logs only the exception's class. Rejected records were never logged.

| option | |
| --- | --- |
| Leave the record out of the status too | An operator needs it to decide on a skip. |
| A second text for logs | The sentence travels as a string through heartbeats, the job's record and a dozen other messages, also from nodes of the release before. |
| Mask numbers that look like cards | It misses names and addresses, and hits ids. |
| **Cut at the record's place** | Chosen. It depends on that wording, which `RecordTextTest` takes from real throws. |

**Left.** Exceptions of a jar's own source or sink are logged with their messages, since those are mostly all that tells of an outage.

**Tests.** `RecordTextTest`, `LoggingTest`.
