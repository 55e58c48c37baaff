# Rows that reach no topic

**Found by** reading the manual. **State:** no fix is possible for a large row. A new output is as the manual says, and no attempt was made to publish it.

**A row over the limit.** The broker refuses it in any request. Pieces or a pointer would be other records than the row, and waiting would let one row stop all others. It cannot follow once the limit is raised, since later rows of its key are there.
So the reject names it and `takt read` has it. Later rows [take a raised limit](R4-D11-raised-limit.md).

**An output that an upgrade adds** goes to the store. `takt upgrade` says so, and the job's sinks then show it as `OUTPUT=store`. To publish it, the upgrade would have to pin a further sink.
But a sink's stored progress begins at the job's first batch, which retention has removed, and a login may lack the right to make the topic. The way on is an export.
