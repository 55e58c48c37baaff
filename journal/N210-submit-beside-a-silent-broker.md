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

A call for a partition's leader or a group's coordinator is not repeated. No other broker could answer it, and Kafka's client follows a lead that moves within the call.

The last outside check killed a broker during two submits, which failed with "cannot list the groups". That call is now repeated too. One of 34 submits beside a frozen broker still timed out,
on a very crowded machine; it did not repeat, and its cause is not known.

**Cost.** Each open admin client asks for the list of brokers once a second. With no broker in reach, such a call fails after 12 s instead of 10. A submit waits 10 s for each silent leader, and does not check that broker's own `producer.id.expiration.ms`.

**Tests.** `AskAnyBrokerTest` makes each call time out once. `SilentBrokerTest` has a real silent broker.
