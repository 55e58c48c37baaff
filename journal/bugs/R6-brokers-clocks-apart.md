# The brokers' agreed clocks were 60 ms apart

**How it showed.** On [57 machines](../measurements/kafka-on-57-machines.md), stamps of different brokers spread by about 30 ms either way. A batch closes by the broker that is furthest behind.

**Cause.** A broker compared clocks once, on a new connection. The handshake and the delayed sending of small packets made one way much longer than the other.

**Fix.** It compares four times on the open connection, without that delay, and takes the quickest. The spread was then 4 ms either way.

**Test.** None, since loopback shows no such spread.
