# How links name their ends

[D1](../bugs/R4-D1-crossed-addresses.md) needed each connection to prove whom it had reached, beside nodes of c9991584, and without locking out users who reach a member under another name.

## What the dialer means

| Option | Verdict |
| --- | --- |
| The dialed address must be the advertised one, on every link. | Right for workers and coordinators, whose addresses come from the metastore. It breaks `--cluster localhost:7400`, a Service, a port forward and a proxy. |
| A member's index, on every link to a member. | Right between members, whatever their lists call each other. A client's list may be in any order, or partial. |
| A worker's id. | `Network` knows only addresses, so every sender would change. An advertised address that passes to another worker is the case that this leaves: frames, invites to remakes and block requests name their receiver, and the storms exchange such addresses. |
| **Each of the first two where it is right. From a client, a member takes any name but another member's.** | Chosen. |

Two names in a client's list can still lead to one member. That member answers a client on its newest connection, so answers came under the wrong name.
Having the client hang up on the second connection is worse: the member has by then replaced the first, and can never dial a client. So a client has a name of its own for each entry of its list.

A crossed dial counts as a closed port, so waiting messages are dropped and the leader need not wait for a timeout. It is no denial, six of which end a client.

A wrong guess: that whatever serves the metastore finds itself in its own list. A rehearsal's does not, since it takes its port first. `RehearsalTest` caught that.

## ZooKeeper's links

There the dialer sends its number, and believes whoever answers. A follower could so join a leader whose history `GuardedPeer` had not checked. That was found by reading, and not shown.

| Option | Verdict |
| --- | --- |
| Check host names in TLS. | All nodes share a certificate, and some clusters have none. |
| A preamble before ZooKeeper's bytes. | An older member hangs up, and a second try without it is unchecked. |
| A SASL user for each member. | An older member knows only one. |
| **A SASL realm for each member.** | Chosen. ZooKeeper's dialer takes any realm, and its acceptor offers a known one, so neither side needs a second try. ZooKeeper cannot be given a realm, so `MemberLogin` runs the JDK's SASL itself. |

A cluster of c9991584 with TLS went through 12 restarts of members between the two releases while a job ran, with old and new leaders and followers, and then had its workers and coordinator upgraded.
Commands of both releases reached it by its names, and by bare addresses in another order.

## The simulator

A further `Fault` would give every seed another storm. So address changes come beside the drawn faults, in seeds over 3,000 that leave 3 when divided by 4, of which no test named one.
Seed 3591 showed that the simulated network was stricter than the real one: a worker with a stale roster opened a link to its own new address, which the real one ignores. Now both do.
