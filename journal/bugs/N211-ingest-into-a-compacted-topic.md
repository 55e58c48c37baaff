# N211: HTTP ingest into a compacted topic got 503 for ever

**How it showed.** A review of the code found it, and a test showed it. The answer said that records may be stored, and told the client to send them again. The same happened without the ACL Write on the topic.

**Cause.** Records from HTTP have no Kafka key, which a compacted topic refuses. Nearly every error of a write counted as one that may follow an append.

**Fix.** A broker gives these two refusals before it appends. They get 409, which names the cause and says that nothing was stored. The request's key can be used once the topic takes records.
A request that has stored some records before the refusal still gets 503.

**Cost.** None.

**Test.** `RefusalsTest`.
