# N210: a submit timed out while one of three brokers was frozen

**How it showed.** A tester of the connectors froze one broker and submitted jobs with new sinks. 2 of 17 submits timed out, in `listNodes` or `describeConfigs`. In a later run 1 of 12 timed out in `createTopics`, after four tries and 42 s. Nothing was lost.

**Cause.** Kafka's admin client draws a broker by lot for most calls, and stays with one that takes the connection and answers nothing.

- It sends changes of topics to the broker that the last metadata named, and asks for new metadata only after five minutes. So trying again with the same client did not help.
- For other calls it prefers a broker that it is connecting to, and may connect to the silent one again after 50 ms.
- A sink's submit also reads the settings of each leader, which only that broker can tell.

| setting of the client | `describeCluster` timed out | `createTopics` timed out |
| --- | --- | --- |
| as it was | 1 of 60 | 17 of 60 |
| `metadata.max.age.ms=1000` | 0 of 60 | 0 of 60 |
| `reconnect.backoff.ms=250` | 0 of 60, and none took 5 s | 15 of 60 |

Each figure is of one run, with new clients and one of three brokers silent.

**Fix.** The admin client has both settings. Every call that any broker can answer and that is safe to repeat goes through `Topics.askAnyBroker`, which makes up to four tries while some broker answers.
For a leader that is silent, the submit checks the settings of the partition's other copies (`LeaderSettings`).

In one more run of the tester's case, all 12 submits succeeded, in 6 to 23 s.

The last outside check killed a broker during two submits, which failed with "cannot list the groups". That call is now repeated too. One of 34 submits beside a frozen broker still timed out,
on a very crowded machine; it did not repeat, and its cause is not known.

**The rest (K16).** Calls for a partition's leader or a group's coordinator were at first not repeated, on the guess that Kafka's client follows a lead that moves within the call. It does, but only if the lead moves within the call's 10 s.
Now the listing of offsets and every call for a group go through `askAnyBroker` too, and a list of groups that has a hole is taken up to four times.

| still tried once | why |
| --- | --- |
| a running job's progress and signs of life (`Topics.tryingOnce`) | They are written again in any case. With four tries, a silent coordinator of groups would delay a new partition by 40 s. |
| a trim | It must not begin later than 20 s after it was announced, or a new job could lose its input. |
| a broker's own settings | No other can answer, and the submit asks the other copies. |
| the brokers' clock, their quotas, and the address of one that is down | No submit fails for lack of them. |

One of three brokers was frozen or killed, in turn, 0.7 to 2.4 s after a submit's command began. All 14 submits succeeded, in 5 to 26 s. So did all 14 on 721f7938, in 5 to 25 s, so that run shows no gain: Takt's brokers move a lead within 2 s. Only the tests show the difference.

**Cost.** Each open admin client asks for the list of brokers once a second. With no broker in reach, such a call fails after 12 s instead of 10. A submit waits 10 s for each silent leader, and does not check that broker's own `producer.id.expiration.ms`.

**Tests.** `AskAnyBrokerTest` and `GroupsTest` make each call time out once. `SilentBrokerTest` has a real silent broker.
