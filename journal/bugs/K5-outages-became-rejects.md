# K5: an outage turned sound records into rejects

**How it showed.** A function threw `IllegalStateException` for 5 s while a licence file was away. The sound orders of those seconds went to `rejects`, for good.

**Cause.** Takt guessed whether a throw was poison or an outage: by 2 s of pauses, by lists of clients' class names, and by an exception's line and message.
[W8](W8-faults-as-rejects.md) shows that no guess can be right, since both give the same answer to every call until the outage ends.

**Fix.** The classes of a throw decide, and nothing else (`RejectRule`). What is not known to be about the record holds its batch (`HeldBatch`), and an operator can skip one record (`Skip`).
`Patience`, `Retries`, `Symptom`, `VainWait`, the pauses, and the names of Redis's, Spring's and gRPC's exceptions are gone. A class that a record names ([N52](N52-class-named-by-a-record.md)) now holds the batch too, and fails no job.

## Which throws reject

A wrong hold costs time and a wrong reject costs a record, so every doubt holds.

| question | choice | the other way would |
| --- | --- | --- |
| wrapped causes | Every cause must be about values, or a bare wrapper. | With the outermost, `IllegalArgumentException(ConnectException)` rejects. With the innermost, so does `IOException(NumberFormatException)`, a proxy's garbled answer. |
| `NoSuchElementException` | It holds, though `Optional.get` throws it. | reject for a connection pool that has run dry |
| `UnresolvedAddressException` | It holds, though it is an `IllegalArgumentException`. | reject while DNS is down |
| `rejectOn(Exception.class)` | It leaves out I/O failures, as the last release did. | make the one line that restores the old rule worse than the old rule |
| parsers' class names | Five stay, as a fixed list. | hold a job for each bad record of any decoder that calls Jackson |
| tries at once | Six stay, for a throw that would hold the batch. They can turn no throw into a reject. | With a call that fails 1 time in 100 and 1,000 records a batch, a try passes 1 time in 23,000. |

Code that belongs to no record, such as a merge or a resource's opener, still fails the job for all but an I/O failure. That loses nothing.

## Holding

| option | why it lost or won |
| --- | --- |
| The lane sleeps and tries the record again. | It looks like code that hangs and like a slow worker, and a `set` or a stop would have to interrupt it. Not built. |
| Each try is a new attempt. | It won. I/O failures took that way already, and no request needs a special case. A held job costs one fence and one undo in 3.2 s. |

Three things had to be added.

- **A limit on the plan.** A backlog runs far ahead of its commits, so the held batch ended each attempt before earlier ones were committed. The next attempt now runs only up to it, and then that batch alone.
- **No exclusion for an unknown throw.** One record throws on one worker, so that worker "alone could not reach" something, and was left out. The first fix ended that for every throw. But one cut link to a schema registry
  then held the job until someone acted, which broke P45. So an I/O failure still counts against its worker, as in 721f7938 (`aWorkerWhoseCodeAloneMeetsAnOutageIsLeftOut`).
- **No live upgrade from a held attempt.** It would give the new code only the batches after the held one.

## Skipping

| option | why it lost or won |
| --- | --- |
| Reject the record if it throws. | The outage may end between two twins' runs, or before a replay, and the digests would differ. |
| Reject it in the stage that threw. | Every loop over records would need a check, and a name would need the record's whole path. |
| Reject it where it comes from. | It won. Two loops read input, and two fire timers and windows. The record leaves no half effect, and a skip also gets past code that hangs or overflows the stack. |
| a list of its own in the job's record | Live batches, replays, remakes, trials and exports would each have to pass it on, and two formats would change. |
| a parameter with a reserved name | It won. All of those pass parameters on already, and retention already prunes them. |

A timer or window is named by its batch and a hash of its step, time and key. A later stage finds the key at the start of its record's path. The batch is part of the name since a key may fire for the same time again.

## Batches of earlier releases

A committed batch had no throw but its rejects, so its replay needs no list: whatever throws is rejected, and the digests check that. It waits only for the JDK's own I/O failures, which V2 and V3 never rejected. That is 15 lines.
An unknown outage during such a replay makes the digests differ, and `takt resume` goes on after it.

My first plan chose the rule by the semantics alone. But a job of V3 runs new batches until the leader has upgraded it, and an outage can put that off. It would then have had the old rule without its pauses.
So a step says whether it is live (`Step.Purpose`), and every live batch gets the new rule. That rejects only what the old one did, so both replay alike.

A run on the last release's folders then showed a job that stayed on V3. Its recent input had a record that V3 had rejected for an `EOFException`, which is now an I/O failure, so the upgrade's trial refused.
A trial now refuses at once only for what always waited, and counts the rest.

## The budgets stay

Without them a `NullPointerException` in new code would reject every payment. Holding in place of failing would gain only the `takt resume`. A class that the job names is meant, and so has no budget. See [N81](N81-poison-in-many-windows.md) for the rest.

## A parameter that makes the code throw (K16)

By the old code, a model of the wrong shape threw an exception of no known kind for every record, each new message or row got its 2 s of pauses, and the coordinator saw only slow workers. Now the batch is held at once, `waiting_for` has the exception, and the next `set` applies from the held batch.
If the model throws an exception about values, the budget fails the job with that exception, and `set` and `resume` go on.

**Cost.** An input record or a firing pays one test for skips. `LaneBenchmark` on 4 lanes of a busy machine, in ns for each event, before and after in turn: 934, 1,096 and 878 against 1,034, 876 and 844. That shows no cost above the noise.
A fault that outlasts the tries at once costs a recovery, where a pause in the lane was enough before. Poison of an unknown kind now needs a declaration or an operator.

**Tests.** `RejectRuleTest`, `PassingFaultsTest`, `SkipTest`, `HeldBatchTest`, and the checker's scene `holds`. The tests of the pauses are gone with them. W8's two known bugs became `anOutageOfAnyLengthChangesNothingInAnyStep` and
`aLongOutageRejectsNothingBlamesNoWorkerAndIsTriedEverMoreSlowly`. N52's demanded a reject that cannot be told from a missing driver, and became a case of `anyOtherHoldsTheBatch`.
The jobs of `LaneStormTest` and `ErrorShareTest` threw `IllegalStateException` for poison. The first now declares it, and the second throws an exception about values. The outside scripts for W4, W8 and C2 hold with no declaration.
