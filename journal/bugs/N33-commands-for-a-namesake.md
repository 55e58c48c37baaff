# A command for a deleted job changed its namesake

**How it showed.** A `submit --from` was held up while it stored the state. Its job was deleted, and another import began under that name. The first command then started
the second one's job, which did not have its state yet, and reported success.

**Cause.** The client checked the job's id, but each request named the job by its name alone. A command of several requests also looked the name up anew for each.

**Fix.** Each request about a job carries the job's id in `Takt-Job-Id`, and the leader refuses it for any other. An import finds its job by its submit's token, and a rollback
upgrades the job whose revision it has chosen.

**Cost.** A new header, which is optional. A request without it goes by the name, as before.

**Test.** `HttpApiTest.aCommandForADeletedJobLeavesItsNamesakeAlone`.
