# W8: passing faults became rejects, and broken windows never failed a job

[K5](K5-outages-became-rejects.md) has since replaced the guessing that this entry describes.

**How it showed.** A resource failed to open once, inside the usual `catch (Exception e) { throw new RuntimeException(e); }`. The job
finished with 999 of 1,000 rows, and its replay then differed. A wrapped `ClassNotFoundException`, a missing native library behind a future
and PostgreSQL's closed connection were rejects too. A job whose result function always threw finished with all 150 windows in `rejects`.

**Causes.** Only the outermost throwable was looked at, and only a list of types counted as outages. Windows and timers shared their
budget with the input records, which paid off their debt.

**Fix.** The first three hang on semantics V3, since V2 batches have such rejects in their digests.

- A record that throws is taken back and tried again, in every kind of step, and is rejected only if it throws each time (`Patience`). Its
  message need not be the same, or poison with an address in its message would stop a job. Exceptions that speak of values get two tries at
  once. All others get six in 2 s, unless that was in vain at the same place within the hour.
- All causes are searched for a class that cannot be loaded and for the job's own failure. SQL states, gRPC statuses and cancelled tasks
  are outages.
- A resource that cannot be opened ends its stage even if the function catches that (`ResourceFaults`).
- Each operator's firings have a gate of their own. A job does not finish if several fired and all threw.

**Options that lost.**

| option | why not |
| --- | --- |
| reject nothing but `RejectedException` | One poison record would stop a job. |
| run the whole batch again a second later | With 1 poison record in 1,000, every batch has some, and the job never keeps up. |
| try an earlier good record again, to tell an outage from poison | With state, a good record may rightly throw the second time, as a duplicate. The job would then wait for ever. |

**What stays open.** An outage of no known type that outlasts the 2 s looks just like poison, and no finite wait can tell them apart. It
rejects records up to the error budget. `PassingFaultsTest.aLongerOutageOfNoKnownKindRejectsNothing` shows it.

**Cost.** A record that does not throw passes one more argument. A firing adds one to a counter, and a window's value is encoded once more if it
has an array, list or map. A stage sets a thread-local once a batch. Poison of an unknown type holds up its batch for 2 s, once an hour for
each place, which breaks the latency promise then. `RejectedException` costs nothing. A job with windows now also has the 1 in 10
rule after its shuffles. 

Timed on one thread of a busy machine, in `LocalRun` with 1,000 keys, in ns for each record, ef2796fd and this in turn: a keyed `map`
took 162, 154 and 155 against 114, 121 and 129, and a tumbling count 98, 87 and 86 against 97, 91 and 108. Neither shows a cost above the noise.

**Tests.** `PassingFaultsTest`, `MachineFaultsAreNoRejectsTest`, `BrokenWindowsTest`.

## What the fix broke, and what it had left

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A decoder that unmasks its bytes in place gave the row 3 for the record 4, where the last release gave a reject. | A retry decoded what the first try had left. | The bytes are put back, as [N50](N50-decoders-in-place.md) describes. | `RetriesTest` |
| With poison from four lines, each 1 record in 20,000, on three workers, 171 of a job's first 600 batches took over 300 ms, the last at 45 s. | Each worker paused for 2 s at each place, in turn. On 30 workers one line would break the latency promise for good. | A vain wait goes to the committer with the batch's errors, and from there to all workers (`VainWait`). | `PoisonTest` |
| One serialized record with a damaged class name failed the job, also after `resume`. The last release rejected it. | Every `ClassNotFoundException` among the causes counted as a fault of the jar. | One from an object stream, or behind a parser's complaint, is about the record. | `ErrorsTest` |
| After poison, an outage of 1 s in the same method rejected records. | A place was a method. | It is a line. | `PassingFaultsTest` |
| One poison record in 30 sliding windows of a lone key failed the job. | The firings' gate has 10 to spare. | Records that a firing made have the job's greatest overlap to spare as well. | `PoisonTest` |
| With a worker lost every 7 s, a job whose windows all threw never used up its budget. A recovery likewise put off the failure of a job whose records were all late. | The steps' balances were in the committer's memory. | They are in the log's head. The job's record counts its restarts after a failure, so that `resume` still starts them anew. | `BrokenWindowsTest` |

**Cost.** The log head and the job record of version 3 each have one more component, about 5 bytes and 15 for each window. A receipt and the
committer's news have one more list, which is nearly always empty. Each input record costs two tests of a local variable.

Poison of an unknown type still holds a job up for 2 s, once an hour for each line that throws it. A worker that has just loaded the job
knows of no vain wait until the committer's first news, and a committer that has just loaded it knows of none at all.

**The long outage, tried again.** Running an earlier good record or the whole batch again finds an outage only if that record needs the
service too, and a lone record in its batch has none before it. A job gets the same answers, call for call, from an outage of any length as
from poison, until the outage ends. So a rule that ever rejects poison rejects in some outage. One that strikes over ten records beyond the
share in a batch fails the job before the commit, and loses nothing.

## An outage at a line that has had poison

**How it showed.** One bad record made a service answer `status 400`, and the job paused 2 s in vain. For the next hour, `status 503` from the same line got no pause, so an outage of 1 s rejected records.

**Fix.** Two more kinds of evidence are used. Neither bears on a record that always throws, so no digest changes.

- The message. Known poison is a class, a line and the start of a message (`Symptom`). It begins as the whole message. A second vain wait at that line shortens it to the words that both share, since messages often name their record.
  Half a surrogate pair counts as `?`. It did not survive the wire, so each worker paused anew for such a message.
- The row. An outage strikes each record that reaches the line, and scattered poison does not. The third and the ninth in a row get the pauses, with a vain wait of their own (`Retries`). If one passes, the
  records before it were probably struck by the same outage, so the batch is run again as after an I/O failure. That happens once for a batch at most, or poison before a record that always stumbles would stop the job.

The row also helps with longer outages: one of up to 4 s rejects nothing if a core has three of its records in the batch, and one of up to 6 s if it has nine.

**Cost.** A record that does not throw pays nothing. Poison whose messages name their records holds a job up for 4 s an hour in place of 2 s, and for 8 s if the messages share no first word. Several kinds of such messages
at one line cost 4 s each. Poison in rows of three adds 2 s an hour, and in rows of nine 2 s more. A batch that is run again costs a recovery.

An upgrade's trial makes no pauses. They would use up its 3 s on the first eight records, which are too few to show most broken code.

**Tests.** `PassingFaultsTest`, from `anOutageIsToldFromPoisonAtItsLineByItsMessage` on, and `PoisonTest`.

**Why the rest has no fix.** What is left is an outage whose exception is that of known poison in class, line and message, and that strikes only one or two records of a core in some batch. Compare two runs. In the
first, a record is poison. In the second, an outage of 1 s begins at that record, and no other record needs the service in that second. For that second both give the same answer to every call.
So the job either rejects within it in both, which is wrong in the second, or holds the batch in both. Batches are committed in order, so holding means that each poison record makes a second's results late. With 1 poison record in 1,000,
which the manual allows, that is all results, for good. With keyed state the next batch cannot start either, so the job falls behind without end. The same two runs with an outage of any length show that no
finite wait is enough. Only the job's author can tell the two apart, by throwing `RejectedException` or an I/O failure. `anOutageThatLooksLikeEarlierPoisonAndStrikesOneRecordRejectsNothing` is expected to fail.
