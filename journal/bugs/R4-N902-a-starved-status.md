# A starved `takt status` said that the metastore had no majority (N902)

**Found by** the outside check, before c9991584.

**Cause.** The members had 1.5 s, which a new JVM on busy cores can spend on its own handshakes. The message then claimed that nothing was committed.

**Fix.** No limit can tell a slow asker from a frozen member, so the message now says only what is known. If most members are silent, they are also asked once more, for 2.5 s, on the same connections.
Members that refuse a connection cost no wait.

**Cost.** With a frozen majority, the command takes 2.5 s longer.

**Test.** `MemberProbeTest`. The starved case itself was not run again.
