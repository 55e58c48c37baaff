# Holding producers back

**The problem.** Workers read only what fits their buffers, so an overloaded job is safe, but its input log grows
until a broker's disk is full. Producers have to be slowed or refused, and nothing may be dropped. They come in two
kinds: HTTP clients, which Takt answers, and plain Kafka producers, which never talk to Takt.

This entry was written from the code of b638d2b. Only the chosen design is in the history, so the others have no figures.

| question | chosen | against |
| --- | --- | --- |
| Who measures? | The leading coordinator, from the job's consumer group, twice a second. | Workers know their lag sooner, but report nothing when they all stall, which is when it matters. |
| How is HTTP refused? | 429 at the bound, counting what was admitted since the last measurement. | The measurement alone would let half a second of requests through. |
| How are plain producers slowed? | A quota on brokers that Takt runs, lifted a quarter below the bound. | Each change of a quota is a metadata write, so it must not flap at the bound. |

**What it costs.** Kafka's quotas cannot tell topics apart, so one job over its bound slows every plain producer of
those brokers. On other people's brokers Takt sets no quota, and only HTTP is held back.

**What failed.** Both were found by using the API by hand, and fixed in ddb9232.

- A backlog was found by the job's name. After a delete and a new submit under that name, requests went to the old
  job's topic until the next measurement. Each request now asks which job has the name.
- Ingest split a body more simply than the `files:` source reads a file. Records with a byte order mark, a header in
  another case or a leading zero were acknowledged, and then rejected by the job.
