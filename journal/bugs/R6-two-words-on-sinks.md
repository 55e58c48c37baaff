# A shard waited for shard 0 without end, and a refusal called a running job ended

**The wait.** No shard of a `Sink` commits beyond [shard 0](R5-K10-copies-and-turns.md). It waited for that with its transaction open, for as long as it took, and the status did not name the wait.
`LeadWait` now names it after 5 s, so that shard 0's own trouble is the older reason. After 30 s the shard gives its transaction up, and is claimed anew. `LeadWaitTest` covers the wait itself, and no test a whole cluster in it.

**The refusal.** A submit is refused while another job holds rows back in its topic. The message said that this job had ended, and offered `takt release`. A job of another cluster whose sink is stuck looks the same, and a release would open its rows out of order.
The brokers cannot tell the two apart, so the message now names both cases. `HeldRowsTest` has it.

**Not fixed.** `delete --drop-unpublished` still opens nothing while the brokers are away. Refusing it would keep a job for good whose brokers are gone, so it needs a further option.
Trying again later is not safe: by then a job from an export may hold rows under the same id and name.
