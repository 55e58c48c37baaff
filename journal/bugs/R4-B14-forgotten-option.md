# An upgrade gave a forgotten option its default

**Found by** the independent test of mirrors, at c9991584.

**How it showed.** `takt upgrade` without `--option fee=100` turned the fee into 0, and printed only "upgraded".

**Cause.** Options belong to a revision, and nothing compared them with the last one's.

**Fix.** The leader refuses an upgrade whose code asks for an option that the job has and the request lacks. `--drop NAME` asks for the default, and a rollback does so for all.
The check is at the one place that commands, clients and HTTP all pass.

An option whose value is the new code's default may be left out. At first that was refused too, which broke the script of A7's rollback and gained nothing (`LeftOutOptionTest`).

Carrying options over would be shorter to type. But a script that follows the old manual, and leaves one out to get its default, would then change its meaning in silence.

**Test.** `ModelTest.anUpgradeKeepsAForgottenOptionOrIsRefused`.
