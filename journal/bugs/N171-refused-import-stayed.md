# N171: a refused submit from an export left the job importing

**How it showed.** A tester of the fixes suspected it, and a test showed it. The new code could not open the exported job's model file. The command failed, and the job stayed
`importing`: it kept its name, so the corrected command was refused, and it held its input.

**Cause.** The job is made first, and its parameters' files are sent and checked afterwards.

**Fix.** `Importer` deletes the job, by its id and only while it is importing, if its state or a file is refused or cannot be read. It does not try that when the cluster has stopped
answering, or once it has asked the job to start. Checking all files before the job is made would send each twice, and would miss a store that refuses one.

**Cost.** None in a submit that succeeds.

**Test.** `ModelTest.aModelsFileAppliesFromOneBatchThroughARollbackAReplayAndAnExport`.
