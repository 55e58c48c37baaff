# Dead ends in releases

| how it showed | cause | fix |
| --- | --- | --- |
| No rollback once a new parameter had been set. | Every stored value was checked against the new code. | `--drop` takes a parameter, and a rollback drops those that its code lacks. |
| A broken sink could not be mended once the input had ended. | The attempt's end waited for the old sink, and then discarded the upgrade. | The upgrade is installed first. |
| An upgrade without the job's sink was accepted. | The trial never opened the sinks. | It opens each with the new jar. |
| A value was checked by one revision, and failed the job in another. | It applied from the next batch, which a predecessor might run. | It applies from the latest code's first batch. A `set` and an upgrade each refuse if the other came between their check and their write. |
| An upgrade that raced a delete was never answered. | Its edit waited for a write that had ended the job. | The job refuses all its open requests as it is deleted. |
| After a rollback, `submit --from` demanded the option `takt.drop`. | The list of drops was stored among the code's options. | It is removed once the trial has used it. |

**Cost.** An upgrade that drops a parameter takes the way with a stop, since workers learn parameters from an attempt's start. An upgrade during which a parameter
is set must be given again.

**Tests.** `CommandsTest`, `SinkAcrossRevisionsTest` and `HeirsTest`.
