# A job that borrows a node's library fails after its own upgrade

**Found by** the second independent test of the core. **State:** fixed.

**How it showed.** A job of c9991584 used the node's Jackson for rare records only. Its own upgrade to V5 passed the trial, and the next such record failed the job by name. `rollback` was refused. Seen in 1 of 1 runs.

**Cause.** The fix of [H8](R4-H8-a-jars-own-libraries.md) hides Takt's libraries under V5, and a trial loads only the classes that it meets.

**Fix.** The jar keeps [tolerant rules](R4-T40-own-upgrade-rejects-sound-input.md), under which it sees the node's libraries. To search its classes for their names would miss reflection, and count optional dependencies.

**Test.** `JarClassLoaderTest.aJarSeesTheJdkButNoneOfTheNodesLibraries`.
