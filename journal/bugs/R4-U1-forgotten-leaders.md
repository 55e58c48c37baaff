# U1: an old copy of the metastore passed after 16 more leaders

**Found by** the review of the known bugs, in [the entry on identity](L1-cluster-identity.md).

**How it showed.** Members and coordinators are put back from a copy, and the coordinators restart often before any worker starts. The workers then join, and the leader has their later batches replaced.

**Cause.** The lease listed 16 leaders, and a note from before those counted as sound. Not knowing was taken for agreement.

**Fix.** A note that the lease has forgotten is refused, with a message of its own. The lease lists 1,024 leaders, so that this is rare. Only that node ends: a coordinator does not hear it, and does not take it for a witness of a restore.

| option | why not |
| --- | --- |
| Refuse after 16 | A worker that is away during a few rollouts would need an operator. |
| Forget leaders only once every worker of the roster has been heard | The list would usually stay short. But a copy's roster lacks the workers that joined later, and coordinators have notes too. |
| An entry for each leader | The lease stays small, but each check needs more reads, and the entries need a bound too. |

**Cost.** Each write of the lease has up to 15 bytes for each leader that the cluster has had: 1.5 KB after 100, and 15 KB at most, where it was 240 bytes. It was not timed. A node that is away for over 1,024 leaders needs one file removed. The format is unchanged.

**What is left.** A leader of c9991584 still cuts the list to 16. A note from before such a cut passes until the list is full, as nothing is stored to compare it with.

**A copy of a whole cluster: no fix is possible.** Stop all nodes and copy all folders. In one history the copy starts at once, as in a move to other machines, and must run. In the other the original runs first, and is then switched off.
The copy reads the same bytes in both, so it runs in both. Only a witness that was not copied can tell: a node of the original, whose note now always refuses the copy, a Kafka sink that is ahead, or an archive.

**Tests.** `IdentityTest.workersRefuseAnOldCopyThatManyLeadersHaveLed` and `aWorkerWhoseLastLeaderIsForgottenEndsAloneAndSaysWhy`. Both are in the simulator; it was not run on real processes.
