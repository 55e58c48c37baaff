# One home for each idea

**The problem.** The engine had three ways to skip empty batches, three ways around a slow link, 60 tests of a job's mode, and 339
numeric constants in 113 files, most with no reason given. The aim was to gather them with behaviour and speed unchanged.

| idea | home | what stays apart, and why |
| --- | --- | --- |
| skipping empty batches | `EmptyBatches` | One rule, asked at three moments. Without the first shuffle's, a backlog's bursts would not overlap. Without the receipt's, a run that could not be announced would be run batch by batch. |
| a way around a link | `Detour` | When to ask again. A frame is late after 20 ms, a block's put backs off, and a publisher's news is small enough to send twice. |
| a job's mode | `JobMode`, `ModeTuning`, `Head.shownZero`, `JobRecord.dueAtMs` | Tests that choose a behaviour, not a number, such as whether to keep parcels. |
| tuning numbers | `takt.engine.policy` | Limits of formats and requests, and the timers of code that the client shares. |
| comparing digests | `Digests.firstStageUnlike` | The messages, since the remedies differ. |

- **`JobMode` is an enum, not a sealed interface.** Java 17 checks a switch over an enum for completeness, but not one over a sealed
  type. There are four modes and not three: an iterative job may load by the clock.
- **The digests' three comparisons differed.** Twins padded both sides with zeros. A replay cut its own digests to the manifest's length,
  and so would have overlooked work in a further stage. A remake took any difference in length for a mismatch. All now pad both sides.
- **Records are copied through a private `Draft`,** so a new component is added in one place and not in every `with` method. It saves few
  lines. An annotation processor would save them all, at the price of one more tool in the build.
- **`KeyedLoop` and `ScanLoop` still share 29 lines.** Each is copied for every step so that its call to `process` sees one target.
  A common base class would share that call among all steps. It was not built: runs on the shared machine varied by a third, far more
  than a call a record costs, so no benchmark there could have shown that nothing is lost.

The simulator's first 200 seeds passed after each step.
