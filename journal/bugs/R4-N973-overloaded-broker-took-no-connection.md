# An overloaded broker without TLS took no new connection

**Found by** the [independent test of the heir's fence](N970-around-the-fence.md), at a load average of 200 and with about 12,000 sockets.

**How it showed.** Open connections worked, and new ones timed out for minutes.

**Cause.** To learn a connection's user, the broker read Linux's lists of all sockets. With 7,000 sockets that took 52 ms of processor time in the kernel alone. Each client that gave up left one more socket in the lists. The outage itself was not reproduced.

**Fix.** `SocketLookUp` asks for the one socket, by netlink. Java 17 cannot open that, so it calls the C library through JNA. A broker first looks up a connection of its own. If that fails, as in a sandbox without netlink or where JNA cannot load its library, it reads the lists as before. Tests that open many connections show the gain: on a crowded machine, `CopyComparisonTest` fell from 41 and 94 s to 7 s.

| option | why not |
| --- | --- |
| Stop reading at the wanted line | It halves the time at best. |
| Run `ss` | It starts a process for each reading, and Linux still walks all sockets. |
| Let a connection in when the check is slow | Any user can make it slow. |

**Cost.** The archive has JNA, 2 MB, which only a broker without TLS loads.

**N4 stays.** Netlink too names no user for [a socket that was closed at once](N4-plain-brokers-check-of-users.md), so the proof there holds. Only a login could tell the owner, and plain clients would then need settings that the manual promises to spare them. `LoopbackPeersTest.theOwnerIsHeardThoughItHasClosedAtOnce` is expected to fail.

**Tests.** `LoopbackPeersTest.aConnectionIsLetInWithoutReadingAboutTheMachinesOtherSockets`. `OtherUsersTest` shows that strangers still stay out.
