# N724: an archived job's upgrade never ended if its sink was not yet open

**How it showed.** In the outside check on starved cores, faults kept a new job's sink from opening for two minutes. Then came its first upgrade. The job stayed `stopping`, and said that its workers wait for the archive to note the sink's opening.

**Cause.** A circle of three waits. The upgrade waits for the sink to have all rows. The sink writes none before the archive has its opening. And the archive described no job with a pending upgrade.

**Fix.** If a sink has opened during an upgrade, the archive describes the job as it was before that. No batch has run under the new code, so that description is true. To refuse the upgrade instead would leave no way out for a job that has failed before its sink opened.

**Test.** `ArchiveTest.anUpgradeEndsThoughItBeganBeforeTheSinkWasOpened`. The check would have waited for ever too, and now calls that a breach after ten minutes.
