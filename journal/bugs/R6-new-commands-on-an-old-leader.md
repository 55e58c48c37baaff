# A leader of 0.5.0 refused this release's `submit --from`

**How it showed.** In the middle of [the rolling upgrade](../measurements/upgrade-from-2b5a7ad3.md), a copy from an archive ended with `unknown query parameter 'try'`. The job had a file parameter.
The steps have the commands upgraded first. So from then until the last coordinator, no such job could be restored. Nothing was lost, and the import was withdrawn.

**Cause.** An import gives its files with `?try=false`, which is new, and a leader refuses every parameter that it does not know. `--no-try` and `delete --drop-unpublished` failed in the same way.

**Fix.** Both parameters only waive a check that 0.5.0 never makes. `Waivers` asks the same leader again without the one that it has refused.

| option | why not |
| --- | --- |
| Go by the roster's level | A leader of this release makes the checks before the level rises, so the waiver would be lost. |
| A header, which an old leader ignores | The API would have two ways to say one thing. |

**Test.** `WaiversTest`, and the drill `rolling`, which gives `set --no-try` to the old leader.
