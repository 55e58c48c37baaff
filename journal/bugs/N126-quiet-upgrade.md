# N126: a quiet job took an upgrade that could not open its file

**How it showed.** A tester of the core found it, with no fault. A job had a file parameter and no recent input. An upgrade whose opener throws on that file succeeded,
and the job failed.

**Cause.** New code opens the file only in its trial, which ran no batch without input.

**Fix.** The trial then runs one empty batch, which opens what any batch would.
The files are fetched before it, for up to 15 s: at first the trial waited only 3 s for them and refused a sound upgrade, which `LargeJarTest` showed.

**Cost.** The leading coordinator needs a quiet job's files too, as it does for a busy one's.

**Test.** `ModelTest.anUpgradeThatCannotOpenTheFileIsRefusedThoughNoInputComes`.
