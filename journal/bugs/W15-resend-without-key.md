# W15 and K7: a request that is sent again without a key was scored twice

**How it showed.** A client timed out while two brokers were frozen, and sent its 100 transactions again. They got 300 decisions. With a key they got 100.

**Why no such request can be stored safely.** Take two clients. One sends a body, loses the answer and sends it again. The other sends the same body twice on purpose, as for two equal
payments, and its first answer is lost too. The server sees the same bytes at the same times, and must store them once for the first and twice for the second.
Dropping by content would lose acknowledged input, which is worse.

**The first decision, which was wrong.** 721f7938 only had the manual's examples send a key, since a refusal would break every client without one. But such a client works until its first timeout,
and then scores payments twice in silence. A 400 at its first request is the cheaper way to learn that.

**Fix.** A request without a key gets 400 before anything is stored, and the answer says what to send. `accept=requests_without_key` in the source's address takes the risk. `takt reconnect` sets it on any job,
also one of an earlier release, and takes it away again if the address lacks it. It is stored in the pin, so the leader needs no job's code to know it. A job from an export does not inherit it.
With it, Takt still withholds its answer while it can learn the outcome.

| option | why not |
| --- | --- |
| Let jobs of earlier releases go on without keys | Their clients are the ones at risk. |
| A header with which a request takes the risk | A client that can add that header can add a key. |
| A setting of the cluster | Whether a repeat does harm depends on the job. |

**What the switch gains.** A key costs one more round of replication a request, and a topic takes about 1,600 new keys a second. Neither was measured again.

**What is left.** A client that makes a new key for each try has the same fault, and nothing can tell.

**Tests.** `KafkaJobsTest.aRequestNeedsAKeyUnlessItsSourceTakesTheRisk` replaces `AppenderTest.aRequestThatIsSentAgainWithoutAKeyIsStoredOnce`, which demanded the impossible.
The drill `repeat_without_a_key` now requires two refusals and no record. `request_without_a_key` and the checker's long run accept the risk, so they still test P24.
Of the outside scripts, only `promise-check` sends without a key besides `resend-without-key`. It takes a 400 as a refusal, so it needs the `accept` only to go on testing such requests.
A tester who had no part in the fix made a copy of `promise-check` whose source has `accept=requests_without_key`. That is the only difference, in one line. The copy was not run then.

**A drill that tested nothing.** `request_without_a_key` froze two fixed pairs of brokers. If the partition's leader is one of them, the request cannot learn where the log ends, and gets 429 before it stores anything.
That could happen in both rounds, and the drill then passed. It now first freezes just the two followers, and gives no verdict unless that request has begun to store. A 503 in any round is a breach.
