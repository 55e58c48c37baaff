# N137: on starved cores, brokers never registered or stayed fenced

A tester found it in a run of `checker/check` with a load of 130 on seven cores. After all nodes were restarted, broker 2 did not register in 100 s.
The other two were fenced and stayed so for the last 40 s, though the quorum kept its leader.

## The cause

Kafka 4.4.0 takes the heartbeat interval, 250 ms in Takt, as the timeout of every request on a broker's heartbeat connection. That includes the request for versions
that opens the connection. After a timeout it ends the connection and makes another. Since [G2](G2-brokers-open-to-other-users.md), a new plain connection is not read
until its user has been looked up. That took from 10 to 74 ms of processor time, which on starved cores is more than 250 ms. So one late heartbeat ended a
connection that worked, and no new one got through. The voters' connections had the same flaw, at 1 s.

## The fix

The check of users is unchanged. `ControllerLine` changes how a broker waits:

- A new connection to a controller has 10 s for its first answer, between voters too. It stays while the requests behind it expire, and serves the next.
- A heartbeat or a registration has half a session, 1 s. With the whole 2 s, a tester of the fix saw one dead connection get a healthy broker fenced, 7 times of 7; now 0 of 3.
  The starved run below had the 2 s.
- The short timeout was how a broker got away from a frozen controller. Now a waiting request moves when the quorum has another leader, which is looked at every 100 ms.
  That holds for all of a broker's requests to the controller.

Three plain brokers shared one core with 24 busy loops, and the quorum's leader was frozen for 3 s. One run each:

| brokers | fenced |
| --- | --- |
| before | all three, until the run ended 43 s later |
| now | only the frozen one, for 3.7 s |

## What it cost

Three more of Kafka's classes are changed as they load. Each thread that talks to the controller wakes ten times a second. If a peer's machine vanishes between a connection's
start and its first answer, that connection is given up after 10 s, not after 250 ms or 1 s.

Replacing a frozen leader takes as long as before. In four freezes without load, its broker was fenced after 2.7 to 3.0 s, before and now, and no other broker was.

## What is not known

Clients and the fetchers of replicas still give a request 2 s, on a new connection too. A look-up that always took longer would shut them out. That has not been seen.

A tester of the connectors saw a broker not ready after 93 s on a crowded machine, after bits were flipped in its logs and it was killed. Its log is gone, so that this was
the cause is likely but not shown. The same script, with only that kind of fault and without the crowd, ran on the unfixed code: all seven damaged brokers came back, three of
them after flips in a running one, and all 189,987 acknowledged records were output.

Submits that timed out while they listed the brokers fit too, since Kafka lists no fenced broker. They were not reproduced.

## The tests

`SlowConnectionsTest`. One test holds each new connection to a controller for 2.5 s; without the fix the brokers were not ready after 90 s. Another has a silent controller replaced, and the third checks that a second heartbeat fits in the session.
