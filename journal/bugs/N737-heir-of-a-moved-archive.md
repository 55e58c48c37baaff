# N737: a submit from an archive's former address ended the job

**How it showed.** An heir had moved the archive with `--archive`, and a parameter was set. A submit from the old prefix, as from an outdated runbook, claimed the sink. That ended the sound job.
The new one lacked the parameter, and failed at a digest. An heir from the right prefix then lost its claim to the failed one, and was sent back to the wrong archive. No row was wrong.

**Cause.** The old prefix looked like one whose heir had died at once.

**Fix.** A takeover notes where the archive goes, and a submit is refused if a description is there. If none can be read, the old archive is all there is, and serves.
A stale replica of the bucket can still end a running job. The message now says that a second submit from the right one goes on.

**Test.** `HeirTest.anArchiveThatHasMovedHasNoSecondHeir`.
