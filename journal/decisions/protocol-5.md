# The formats and the protocol after c9991584

**The problem.** Fixes of the handshake, the archive, the cuts and the idempotency keys all change what nodes send or store. Two releases in a row had stopped the whole cluster for such changes (P55).
The rule that should have prevented that was "read a version one release before it is written". Nobody kept it, since it makes the fix of a loss wait a release.

## When a new format may be written

| option | why, or why not |
| --- | --- |
| Refuse the old release, as twice before | Breaks P55 a third time. |
| Read now, write a release later | The archive's fixes would not be in force in this release. |
| An operator's command that ends the upgrade, as Kafka has | Going back would work for as long as one likes. But whoever forgets the command keeps the bugs, and a default must be safe. |
| New facts in entries of their own, which old nodes do not see | An old leader would then rewrite a description without them, and an old worker would run a batch by old rules, both in silence. A refusal by name is safer. |
| **A level in the roster, which the leader raises by itself** | Chosen. Every node and client reads the roster already. |

Workers tell their version in the heartbeat. Coordinators send none, so the leader asks for their clocks, which c9991584 answers too; silence and an old release are thus told apart.

No answer rests on when the level rises. From then on the leader gives an older worker no seat, and an older coordinator or client cannot read roster version 5.
So the one timer, five minutes for a silent node, only decides how long an operator can go back. Without it a coordinator that is gone for good would hold the level for ever, since nothing removes it from the list.

**The cost.** Going back works only while one coordinator or worker is still old. Clients must be upgraded first, where the manual said last, since they read the metastore themselves.

## Which version is written

The first idea was to pass the level to each `encode`. That needs the roster in some twenty places, among them clients that write exports.
Instead `StoredFormat.encode` writes the oldest version that loses nothing: it encodes in the old one, reads that back, and compares. So only the code that *makes* a new fact asks for the level.
A format with two live versions pays three more passes for each write. The formats on the commit's path have one version, and pay nothing.

## The versions

Each format gets at most one new version before the next release, and that version may grow until then. [The manual](../../docs/formats/README.md) has those that exist.

| format | next version | for |
| --- | --- | --- |
| handshake | protocol 5 | the name of the node that was meant; only between two ends that have 5 |
| roster | 5 | the level |
| export | 4 | the fingerprint of a revision, and earlier checkpoints for a replica |
| job record, code archive | 5 | one new `Semantics`, for every change of what a job computes |
| landmarks, cuts | 2 | a unique place in a mirror; cuts that close on proof |
| idempotency keys | 3 | keys that only time forgets |

`Semantics.V5` needs one more step in `WireField.constant`, which refuses to write an enum's new constant before `OLDEST` has it. It must instead count as needing the new version.

`ClusterLevelTest` has an old worker, an old coordinator, one that is gone, and the refusal. `StoredFormatsTest` checks that a released version's golden bytes are written again as they were.
