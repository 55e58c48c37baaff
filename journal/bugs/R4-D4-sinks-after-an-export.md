# D4: a sink got no more rows after `submit --from`

**Found by** the independent test of a fraud team's daily work.

**How it showed.** In three ways, each with exit status 0. A job with two topics was given one, and the other ended for good. The manual's PostgreSQL sink wrote another output than before, once an upgrade had added one further up in the code.
And with code that added a column, each of its inserts failed.

**Cause.** The command checked only that there was some `--sink`. A job from an export numbered its outputs by its code, while a sink keeps its numbers through upgrades and the new job has the old one's id there. The example's `pin` only made missing tables.

**Fix.** `ExportedSinks` knows which outputs went to which sink.

- The leader refuses a submit that lacks a named sink, and the command one that lacks the sink without a name, since only it can tell the default from `--sink store`. One address that replaces all sinks still makes a copy.
- A jar's sink keeps each output at its index, also one that was dropped, and new outputs follow. If other `--sink`s would shift an index in a sink that has rows, the submit is refused.
- An export has the outputs' order if it is not its code's (version 4). For one of c9991584, the outputs that upgrades added are known by their sinks and go last. That an upgrade swapped or dropped outputs cannot be told from such an export.
- The example adds missing columns in `pinFrom`.

Having Takt call `widen` at the submit was rejected: its default refuses, and advises this very submit.

**Cost.** A command that left a sink out on purpose must now say `--sink OUTPUT=store`.

**Tests.** `RestoreTest.aSinkThatIsLeftOutIsRefusedByName` and `aSinkKeepsEachOutputAtItsIndex`. The added column was checked on a real PostgreSQL only.
