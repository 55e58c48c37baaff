# N243: Kafka clients without TLS fill the heap when their brokers get it

**How it showed.** A tester of the operator's tools gave a cluster from `init --no-tls` certificates while two Kafka jobs were active. With heaps of 1 GB every worker ran out of memory. With 4 GB another job stood still for 20 to 85 s,
and the lead changed several times. No data was lost.

**Cause.** Kafka's client reads the first four bytes of a TLS alert as the size of an answer, and takes 352 MB for it on each connection.

**Fix.** None. Kafka's admin client, consumer and producer have no setting for the largest answer, and take no selector of ours. A probe before a client is made would miss brokers that start later, as here, and clients that already run.
What is left is a relay in front of every plain connection, which was not tried. With the jobs stopped first, no node was harmed in one run, though the leader grew to 2 GB until the `reconnect`.

**Cost.** None.

**Test.** `TlsAlertTest` is expected to fail.
