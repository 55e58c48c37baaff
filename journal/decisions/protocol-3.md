# Why protocol version 3 refuses version 2

ef2796fd promised that later releases would run beside it, one node at a time. The upgrade from it stops all nodes instead. That is the largest cost of the fixes.

A mixed cluster would have kept the worst bugs open for as long as one old node could lead or write, and would have added new ones:

- A leader of ef2796fd deletes the blocks of every job that it does not list (L1), and takes a deleted job's name back to version 0 (L5).
- Its nodes name no cluster in the handshake, so the new ones could not tell a foreign node from an old one.
- Its committers drop the fallback checkpoint that the new log head relies on (L6).
- It stops at a stored version that it does not know. The fixes need new versions of the job's record, the log head, the roster, and Kafka's pinned forms.
- Its workers cannot compute by `Semantics.V3`.

The protocol's own rule, to read a version one release before writing it, would have put the fixes off by a release. A switch that is thrown once the last old node has gone
would avoid that, but needs both behaviours of every fix, and a stored fact that keeps old nodes out afterwards. We did not build it. An old node or client is refused
by name, and what it stored opens.
