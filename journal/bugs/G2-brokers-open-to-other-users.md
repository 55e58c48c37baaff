# G2: other users could read the brokers' records, and an error showed part of a password

| how it showed | the cause | the fix |
| --- | --- | --- |
| In a `--dir` made with `mkdir`, a broker's segments were readable by all. | Its `data/` was made as the umask says. | Each start sets that folder to 0700, also one of an earlier release. |
| The user `nobody` read a local cluster's topics. | Plain brokers took whoever reached loopback. | Each connection's user is looked up in `/proc/self/net/tcp` and `tcp6`, on all three ports. Only the broker's own and root stay. |
| A JAAS password with a quote in it was partly shown. | Whole words of secret settings were masked, but Kafka's parser cuts words elsewhere. | No error of that parser is quoted. A value that has swallowed a secret's line is masked too. |

A login would have broken every plain client in the manual. Linux soon lists a closed socket as root's, so root's counts only while a process holds it.
Anybody may still ask the third port whether the broker serves, given the cluster's id. Other systems have no such list; there a broker warns and takes all.

The first version refused 4 of about 5,100 of the owner's own connections under heavy churn, and once a kcat in a test. It counted a closed socket's row
against a waiting connection, though a new connection can take that port while the list is read. With that mended, the same load had no refusal in 7,100. A reading now
[counts only for connections that were accepted before it](N4-plain-brokers-check-of-users.md).

It also refused brokers on loopback addresses in separate network namespaces, whose sockets are in no list that it can read, so they never served. A peer
that no list has is now taken if its loopback address cannot be bound here. Only an administrator can route such an address in.

## What it cost

A plain client of another user needs a cluster with TLS now. Reading one list took 10 ms on a machine with 32 cores, and a new plain connection needs one reading,
or two from a client without IPv6. Connections that wait share it. A starting broker pays that for each request for a copy. Records on an open
connection, and brokers with TLS, pay nothing.

## The tests

`OtherUsersTest`, whose second test needs root; `LoopbackPeersTest`; `KafkaAddressTest.noPieceOfAPasswordShowsInAnError`.
