# A job from an export scored the past with later code or a later model

**How it showed.** A running job was upgraded live, or given a file, and exported before its next checkpoint. The job from that export gave other rows
in every batch up to the change, and other counts for good.

**Cause.** The export paired the old checkpoint with the newest jar, and dated the newest file from batch 0. The new job also pinned its sources
and sinks anew, and so lost what the exported job had fixed: first offsets, the backlog's end, and each output's topic.

**Fix.** Files go along with their first batches, and the importer puts each in the place of its stand-in. Connectors give their `facts` to the
export, and get them back in `pinFrom`. Code cannot go along in the same way: a predecessor needs its options' values, which may be secrets. So the export
asks the committer for a checkpoint past the upgrade, and waits. A job that does not run and has such batches is refused.

**Options that lost.** A checkpoint with a stop needs no new message, but would make batches late for an export. A checkpoint after every live
upgrade would cost every upgrade for the few that an export follows.

**Cost.** The export's format is version 2, and there is a new message. An export soon after an upgrade needs a coordinator, and lasts as long as a checkpoint does.
A job that has finished since a live upgrade, without a later checkpoint, cannot be exported. `takt export` loads the jar's connector classes on its own machine.

**Tests.** `HeirsTest`, which also gives random commands and compares each heir with its ancestor, and `UnrulyCodeTest.aJobFromAnExportKeepsWhatItsSourceHadPinned`.

## The fix broke programs that export

`Exporter.export` had got a further argument from the module `server`, so a program for ef2796fd no longer compiled. The old form is back, and has the leader ask the connectors. It therefore needs a coordinator,
which it did not before. `UnrulyCodeTest.aProgramExportsWithoutLoadingTheJobsConnectors` shows it.
