# Starved brokers lost their quorum

**Found by** the outside check, on starved cores. [The first fix](N58-fetchers-without-a-quorum.md) removed only the load that followed.

**How it showed.** The quorum went from one election to the next, and all brokers turned their clients away.

**Cause.** A follower gives the controller 1 s, and an election gets 0.5 to 1 s. Brokers that are held up for that long take each other for dead, and each new election fails in the same way.

**Fix.** A broker measures how long its own process is held up (`Stalls`). It adds three times the second-longest stall of the last 20 s, and at most 8 s, to the quorum's timeouts and to those of its requests to controllers and coordinators. Stalls under 250 ms and a single freeze add nothing. A broker that runs well stays impatient, so two such still replace a starved controller.

Each of three brokers was paused at random for a minute, and ran for 0.2 to 0.6 s between pauses. A producer sent about 600 records. The old code had two runs for each row and the new one, on crowded cores:

| pauses | elections, before | after | times turned away, before | after | records acknowledged, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 0.45 to 0.9 s | 14, 13 | 0 | 4, 4 | 0 | 550, 546 | 578 |
| 0.75 to 1.5 s | 27, 20 | 2 | 9, 10 | 1 | 304, 276 | 569 |
| 1.25 to 2.5 s | 15, 13 | 2 | 11, 6 | 2 | 3, 1 | 145 |

| option | why not |
| --- | --- |
| Longer timeouts for all | Each failure of a controller would cost that much more. |
| Double them with each election | A few ordinary failures in a row would make the next one slow. |
| Also lengthen the silence after which clients are turned away | A starved broker that is cut off would [answer as leader](W7-cut-off-broker-leads.md) for longer. |

**A wrong guess.** We first starved them with a busy loop and the lowest priority. They then hardly ran at all, and held no election either.

**Cost.** A controller that dies while the others are starved is replaced up to about 25 s later. One thread wakes every 50 ms. A broker that hears nothing for 5 s still turns its clients away until it does. Threads that get little time while a sleeping one is woken promptly are not noticed.

**Tests.** `StarvedBrokersTest` and `StallsTest`.

**Open, from the independent test of the fix.** After one broker was paused twice for 3 s, a kill of the controller stopped writes for 11 s. Probably the paused follower refuses pre-votes until its longer timeout ends. It has no test.
