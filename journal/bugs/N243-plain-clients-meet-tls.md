# N243: Kafka clients without TLS filled the heap when their brokers get it

**How it showed.** A tester of the operator's tools gave a cluster from `init --no-tls` certificates while two Kafka jobs were active. With heaps of 1 GB every worker ran out of memory. With 4 GB another job stood still for 20 to 85 s,
and the lead changed several times. No data was lost.

**Cause.** Kafka's client reads the first four bytes of a TLS alert as the size of an answer, and takes 352 MB for it on each connection.

| option | why not |
| --- | --- |
| a setting | Kafka's admin client, consumer and producer have none for the largest answer, and take no selector of ours. |
| a probe before a client is made | It misses brokers that start later, as here, and clients that already run. |
| set the selector's bound by reflection | A client's thread connects before its constructor returns, and a SASL login reads its answers past that bound. |
| a relay in front of every plain connection | It copies every byte. |
| change `NetworkReceive` as it is loaded | Chosen. Every client reads every size there, and the brokers' process already changes Kafka's classes so. |

The first four were judged from Kafka's classes, and not built.

**Fix.** `AnswerLimit` ends a connection whose answer claims 352,518,144 bytes or more, which is how a TLS alert starts. That also covers an HTTP or SSH server at a broker's port, which claim 1.2 and 1.4 GB.
The client tries again as after any lost connection. The node's log says once a minute that a broker asks for TLS. A version of Kafka that reads the size otherwise is refused.

**What is left.** If other code in a process has used Kafka's clients before Takt's first connection, the class is loaded already, and a warning says so. Only tests with a broker in their own process are known to do that.

**Cost.** One comparison for each answer. An honest answer of that size is refused; it would need a record batch of over three times the largest request that a broker takes by default.

**Test.** `TlsAlertTest` gives both answers to the admin client, a consumer, a producer and Takt's own wire, each with and without SASL, in a process with a heap of 100 MB.
