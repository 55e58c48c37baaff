# N212: a job from an export of an export repeated rows in the first job's sink

**How it showed.** A review of the code found it, and a test showed it. A job had `--sink A`, and ran on after its export. A second job from that export had `--sink all=B`. A third from the second's export was accepted with `--sink all=A`, though A had the batches that it would write.

**Cause.** A sink keeps its progress under its name. The submit asked under the plain name only if the exported job had no sink of this name, and an export says nothing of the sinks of earlier jobs.

**Fix.** It now also asks whenever the sink has nothing under its own name.

**Cost.** A submit from an export that moves an output to a new place opens that place once more. It is refused if a job of the line filled that place as its plain `--sink`, even with other outputs.

**Test.** `SinkAcrossRevisionsTest.alsoByAJobFromTheExportOfAnExport`.
