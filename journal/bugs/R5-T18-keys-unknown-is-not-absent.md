# R4-T18 and R4-A19: lost or hidden keys counted as never used

## R4-T18: a purge looked like old age

Where Takt may not alter `takt-requests-*`, the topic kept its first setting, a day's retention. A gateway without an index took an emptied log for one that had aged out, and scored a repeat again. [Two earlier fixes](R4-T18-purged-keys.md) added reasons to doubt that setting.

The topic is now made with no limit of age, so age explains no gap, and `hasAgedOut` reads no settings. `KeyRoom.hasSized`, `Claims.hasYoungClaim` and `lostYoung` are gone.

- Without AlterConfigs the topic now grows until somebody bounds it. A limit of size from the start was the other choice, but a busy gateway would have refused keys at 512 MB, with no way to raise it.
- `KeyRoom` took "no limit of age or size" for an operator's wish, and would have left every new topic unbounded. It now tells a new topic by its segment size.
- An old topic that keeps its limit gives 429 for 12 hours to a gateway that starts after a quiet day. The upgrade steps say to lift it.

## R4-A19: a topic that the login may not see

Kafka leaves it out of its lists. `OpenClaims` now asks for the keys by name, and trims nothing if it is denied. A trace's name has the id of a topic that may be gone, so `KeysTrace` cannot ask for it. It asks for another name with the same prefix, and a denial refuses keyed requests and names the ACL.
A trace that cannot be made refuses them too, where it was only logged. That removes the in-memory substitute for a trace.

That left an ACL that denies just the trace's literal name. So a topic whose name is always known, `takt-keys-TOPIC_ID`, now has a record with each trace's name (`TraceNames`), written before a process takes its first key.
Both are asked for by name, and a denial of either refuses. Deleting the one trace that the message names is still the consent.

| option | |
| --- | --- |
| Read the ACLs | It needs another right, and shows nothing of other authorizers. |
| One trace with a fixed name, and the id in a record | Nodes of 2b5a7ad3 would make the old trace beside it, and the operator would have two to delete. |
| A second empty topic with a fixed name | It cannot tell a hidden trace from one that was deleted as consent. |
| **A topic of the traces' names** | Chosen. It costs one partition for each input that gets keys, and one read when a process first takes them. |

A trace that was hidden, and whose keys were deleted, before this release first served that topic stays hidden.

**Tests.** `KeyLifetimeTest`.
