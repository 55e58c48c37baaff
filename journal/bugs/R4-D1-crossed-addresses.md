# D1: a node at another's address took that node's connections

**Who found it.** The independent test against Kubernetes, with workers. The independent test of metastore members then showed it among members, and in iterative jobs.

**How it showed.** Two nodes restarted, at least one at the other's address, and DNS gave the old addresses for 10 s.

- Jobs committed batches that lacked up to 59 of their records, or over 600 wrong models, and ran on. A worker often stayed `down` for good.
- A member on an empty disk counted a lagging member twice, and up to 63 committed batches were lost.
- Two members that had each dialed itself waited for each other for good.

**Cause.** Only the dialer named itself in the handshake. A connection was filed under the name that had been dialed, and kept while it was open.
A frame did not name its receiver, and a wait ended on a count of frames. A member's answer did not name the member. ZooKeeper's own links have the same gap.

**Fix.**

| Where | Rule |
| --- | --- |
| `Handshake`, `LinkNames` | The dialer names the node that it meant, under its proof. The acceptor refuses a mismatch before it files the connection, so a crossed dial displaces no good link. Each dial looks the name up anew. |
| `MemberLogin` | The same on ZooKeeper's election and quorum links, as the realm of their SASL login. |
| `FrameTransport`, `AwaitedFrames` | A frame and its pieces name their receiver, and a wait needs each sender by name. Shuffles, merge trees, receipts, handovers and remakes all wait there. |
| `RemakeParts` | An invite to a remake names its worker, since it has that worker's chunks. In storm 3591 one reached a worker outside the team, which met a defect. |
| `Inquiry` | An answer names its member, and counts for no other. All of Takt's own majorities of members are made of such answers. |

[The brokers](R4-D1-crossed-brokers.md) had the mistake too. [How links name their ends](../decisions/link-names.md) has the options.

**Tests.** `CrossedAddressesTest`, `MemberLoginTest`, `CrossedMembersTest`, `AwaitedFramesTest` and `AddressChangesTest`. The last has the simulated network accept crossed links:
without the frame's receiver, its job fails with "A parcel has a record of group 2, which is not here", as real ones did.

**Cost.** Two names more in a handshake, with no further round trip, and 2 or 3 bytes a frame. A worker or coordinator that is dialed under another name than it advertises is refused; Takt never does that.

**What is left.** A link with a node of c9991584 at either end is not checked, and its frames name no receiver. That ends with the upgrade.
While DNS is wrong for a node, it cannot reach the node that moved until that one dials it.
