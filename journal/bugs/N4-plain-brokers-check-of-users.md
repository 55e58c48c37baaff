# N4, N5, N7 and N23: flaws in the check of a plain broker's peers

All come from the fix of [G2](G2-brokers-open-to-other-users.md), which stays, since any local user could read and write every topic before it. None touches brokers with TLS.

## N7: another user wrote through a reset connection

`nobody` sent a produce request with `acks=0` from each of 100 ports, and reset them. The owner then connected from five of those ports. A verdict went by address and
port alone, so a dead connection that still waited got the verdict of the owner's new one, and Kafka read its bytes. Three rounds stored 15 rows.

Two connections with the same ends cannot both be established. So a listed socket is the accepted one's peer if the reading began after the accept, if that socket is
past connecting, and if the accepted one has not been reset by the reading's end. All three are now required. A selector shows a reset without taking any bytes. The
same three rounds store no row, and all 15 of the owner's connections are served.

The third port is not asked for a reset. It changes nothing, and an answer on a reset connection reaches nobody.

## N5: a flood of dead connections shut the owner out

A reset socket is in no list, so each cost three readings of all sockets, on the accepting thread. Now a connection that is reset already costs none. The others are
accepted at once, and Kafka does not read them until one thread has looked up all that wait, in one reading. A socket that it misses joins the next reading, and holds up nobody.

`nobody` opened connections for 12 s, and closed or reset them in turn, while the owner connected again and again. The broker and both clients shared three cores of a crowded machine:

| broker | the flood, a second | the owner's connections | failed | median | worst |
| --- | --- | --- | --- | --- | --- |
| before | 340 | 3 | 2 | timed out at 10 s | timed out |
| now, two runs | 350 | 36 and 30 | 0 | 0.2 and 0.2 s | 1.8 and 2.0 s |
| now, two runs | 2,900 and 2,700 | 34 and 21 | 0 | 0.1 and 0.5 s | 1.3 and 1.4 s |

A reading still takes longer the more sockets the machine has, closed ones of the last minute included. Asking for one socket needs netlink, which Java 17 cannot open.

## N23: brokers in separate namespaces never served under another locale

An address counted as another namespace's if binding it failed with "Cannot assign requested address". That text is in the system's language. Now any refusal to bind
counts, unless it reads like that of a port that is taken.

## N4: what the owner sends just before it closes is dropped. No full fix is possible

The owner sent a produce request with `acks=0` as a connection's first, and closed the socket at once. None of 29 was stored. This is what Linux 7.3 shows of a socket that has sent 100 bytes and is closed:

| time | state | user, for root's | user, for `nobody`'s | inode |
| --- | --- | --- | --- | --- |
| until its end is acknowledged, by 60 to 70 ms here | `FIN_WAIT1` | 0 | 65534 | 0 |
| from then on | `FIN_WAIT2`, as a time-wait entry | 0 | 0 | 0 |

From then on the two rows differ in nothing but their ports. `ss -e`, which asks by netlink, gives no user and no cgroup either, and `SO_PEERCRED` gives -1 for any TCP
socket. The kernel acknowledges the end by itself, also before the accept, so a broker that is not scheduled for that long sees the same for the owner as for a stranger. It must take
both or neither. Taking both would let any user write. The smallest receive buffer held the acknowledgement back for 20,000 bytes, but not for 100.

A closed socket that still names the owner is now let in. That stored 19 of 29 in one run and 1 of 29 in another, so it is nothing to rely on.
It does nothing for root, whose number also stands for no user. Clients that wait for any answer before they produce are not affected: kcat with `acks=0` stored 29 of 29,
before and now, since it first asks for the broker's versions.

A later attempt was to withhold that acknowledgement, by a socket filter on the listener that drops a peer's end until its user is looked up. The peer would stay in
`FIN_WAIT1`, with its user. Linux 7.3 refused the filter to an ordinary user (`SO_ATTACH_FILTER` on a TCP socket gave `EPERM`), so it was not built into the broker.

## What it cost

A new plain connection waits for the reading that is under way, and then for its own. At most 1,024 wait, and further ones stay in the system's queue.
Before each poll, a network thread looks each of its connections up in two tables that are mostly empty; that was not timed.

## The tests

`LoopbackPeersTest`, `ConnectionGateTest` and `NamespacesTest`, which is skipped where a user cannot make a namespace. `aPeerCountsOnlyWhileItsUserIsListed` shows N4.
