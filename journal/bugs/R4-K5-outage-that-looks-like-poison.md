# K5: an outage that throws like a bad value rejects sound records

**Found by** the reading of [its first fix](K5-outages-became-rejects.md). **State:** open.

**Why Takt cannot tell.** Take a function that throws `NullPointerException` for one record for ever, and one that does so until an outage ends at time T. Before T every call gives the same answer.
A rule that rejects the first at some time also rejects the second, for any later T. Trying a record that has passed shows nothing if the outage hits only some keys, and is a call that the job never had.

So the only rule that loses nothing holds the batch for every undeclared throw. One record with a null would then stop each job that relies on the manual's table. That would break released programs, and was not done.
[N81](N81-poison-in-many-windows.md) is the same choice for windows: one bad record and broken code give the same throws.

**Test.** `JobDriverTest.anOutageThatLooksLikeABadValueRejectsNothing` is expected to fail.
