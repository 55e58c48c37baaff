# Takt's brokers stamp by one time

**The problem.** Each leader stamped by its own clock. A slow one that was away while batches closed then [stamped into them](R4-T38-slow-broker-returns.md). One that was a week behind refused a sink's timestamps, so the sink [dated its rows by that clock](R4-T16-one-brokers-clock-empties-the-sink.md). Stamps of one that was over 30 s ahead were ignored.

| option | verdict |
| --- | --- |
| Readers remember an absent broker's lag | A new reader does not know it, and a clock can be set while its broker is down. Not built. |
| Stamp no lower than the log's last stamp | A quiet log has no stamp near the batch that closed. Not built. |
| A new leader first asks the others for their ticks | Each change of leader would wait for a frozen broker. Not built. |
| The later of the own and the agreed time | It leaves fast clocks, and a fast leader's tick is a promise that no successor keeps. Not built. |
| Give all of Kafka the agreed time | Its coordinators use the machine's clock whatever they are given, so two times would mix. Not built. |
| The median of all brokers' clocks | Most brokers beyond the third may be gone for good, and their last answers would decide. Not built. |
| **The middle one of the first three brokers' clocks** | Kept (`MiddleClock`). A broker starts only when all three answer or the other two serve, so it knows that time before its first stamp. |

**How it is known.** An answer bounds the other clock from both sides, and later answers narrow the bounds. They are carried on by the steady clock. A broker uses its machine's time while that is within the bounds, so right clocks stamp as before. Otherwise it uses the lower bound. It asks every 5 s, and within 100 ms of a step of its own clock.

Each answer also has the broker's last promise. A broker that restarts while the others stand after a step back then stands with them.

**What else had to follow.**

- Kafka's coordinators date markers and offsets by the machine's clock. Their appends are still judged by it, or a wrong broker would refuse its own.
- Readers take the brokers' time from the quorum's description, which had the controller's clock. It now has the stamps' time.
- A broker that loads its producers drops the old ones. That goes by the stamps' time too. A fast one forgot them all, and could have stored a retry twice.

**Cost.** A start waits for one round of questions, up to 3 s for each frozen broker. Each stamp takes one more lock and reads the steady clock, which was not timed. Request 7, which no release has, grew by 8 bytes. A client that shares a broker's wrong clock is now refused if it is over an hour ahead.

**What is left.** One broker has only its own clock. Two cannot tell which is wrong, and take the later, which deletes nothing. Brokers of c9991584 do not answer, so this holds once the first three are upgraded. If most clocks are wrong, the limits of [the proof](R4-proof-closes-a-batch.md) apply as before.

**Tests.** `WrongClocksTest`, `MiddleClockTest` and `StampClockTest`.

## A fault of this fix: half-upgraded brokers

**Found by** the independent test of the source's fixes. Two of three brokers were upgraded, and one of them, a follower, was 2 h ahead. The sound leader stamped 2 h ahead, and 20 of 20 decisions differed from a later job's.

**Cause.** The old broker tells no time, so the other two went by the rule for a cluster of two.

**Fix.** A witness that has not answered yet may have any time. The own clock then lies within the middle's bounds, and is used. The others' promises are ignored meanwhile, or a clock up to 30 s ahead would come in that way. So a slow broker stamps by its own clock until it has heard both others, as in c9991584.

**Test.** `AgreedClockTest`.
