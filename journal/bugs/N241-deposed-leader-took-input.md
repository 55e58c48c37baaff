# N241: a deposed leader acknowledged HTTP input that was then lost or cut short

**How it showed.** The tester of the promises cut the leader off from the metastore, and changed the job on its successor. The former leader still answered 200. After an
upgrade it dropped the new CSV columns. After a delete and a submit of the same name, it appended to the deleted job's topic, where the records got no row. A frozen
leader did so when it woke.

**Cause.** Ingest took the job from its coordinator's memory, and a leader that hears nothing from the metastore does not learn that it is deposed.

**Fix.** Each request first asks the metastore for the latest epoch, and a leader of an earlier one redirects. Without an answer in 5 s the request gets 429. Requests
share a question, but never one that was put before they came.

**Cost.** Each request waits for one or two reads of the metastore. While no majority of the metastore answers, HTTP input is refused, where it was stored up to the
backlog's bound. Kafka's own producers are not affected.

Requests of one record ran in turn with 653a308b, three times each, on five crowded cores. One client made 39 to 70 a second against 123 to 166, and 16 made 416 to 496 against 740 to 1,085.
Ingest stalled for 2.6 s when the metastore's leader froze, and for 0.7 s when it was killed, against 0.1 s.

**Test.** In the server's `GuardsTest`, `norDoesItTakeInputByWhatItKnowsOfTheJobs` and `aLeaderOfAnEarlierEpochTakesNoInput`; and `MetastorePulseTest`.
