# A job that borrows a node's library fails after its own upgrade

**Found by** the second independent test of the core. **State:** open.

**How it showed.** A job of c9991584 used the node's Jackson for rare records only. Its own upgrade to V5 passed the trial, and the next such record failed the job by name. `rollback` was refused. Seen in 1 of 1 runs.

**Cause.** The fix of [H8](R4-H8-a-jars-own-libraries.md) hides Takt's libraries under V5, and a trial loads only the classes that it meets.

**What helps.** The changelog has the step, and `upgrade` takes a jar with the library. A job could also stay on V4 if its jar's classes name one that V5 hides. That was not built: optional dependencies would keep sound jars from all of V5's fixes.
