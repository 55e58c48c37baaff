# D1 among brokers: calls and Kafka's own links reached the wrong broker

**Who found it.** The search for [D1](R4-D1-crossed-addresses.md)'s mistake elsewhere.

**How it showed.** Two of three real brokers exchanged addresses, and the third's DNS lagged for 20 s. A minute after DNS was right, the third still turned clients away and was in sync for no partition.
By reading: a broker that caught up checked who answered its first question, but then took votes, metadata and logs from whoever had the address. So it could count one broker's copy as two.

**Cause.** `PeerBroker` looked the name up for each call, and only a standing names its broker. Kafka 4.4 checks the node's id for clients and in votes, but not on its brokers' other links.
A follower that has reached the wrong broker is told that this is not the leader, and asks again on the same connection.

**Fix.** Each call of `PeerBroker` connects, asks the same address for its standing, and only then sends its request. That needs no new `CatchUpServer.VERSION`, and so also checks brokers of c9991584.
`NamedLinks` has each of Kafka's connections between brokers name the broker that it meant, in its request for versions, and any other refuses it.

Kafka's own fields for that were the first choice. But its controllers ignore them, and it sends them only from a client that answers a refusal by closing the connections in its metadata, which a broker's clients do not keep.

**Tests.** `PeerBrokerTest` and `CrossedBrokersTest`.

**Cost.** A second short connection for each call of `PeerBroker`: two a second for each peer while all is well. One more round trip when a fetcher connects. Four more of Kafka's classes are patched.
