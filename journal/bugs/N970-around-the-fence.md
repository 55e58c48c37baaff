# N970 to N973: what the heir's fence leaves open

These come from an independent test of [the fence](N723-fence-in-the-cuts.md), in the simulator and on two real clusters with SeaweedFS. Callers repeated their keys on both clusters.

**N970: two heirs from two replicas.** An heir looks for a rival's deed before it files its own, and each replica takes its own heir's conditional write. In the simulator, an heir whose rival's deed came between the two steps ran to its end.
Neither deed names the other heir, so only a Kafka sink's claim stops one. On real processes one try missed the gap, and the second heir failed as stale.
The remedy is to let the first deed decide, in the read that `Deeds.fence` already makes. The loser's replica must then give no heir either.

**N971: a forebear takes a change.** If the heir came from a replica, the forebear's own bucket knows of no heir. In the simulator, a stopped forebear took a `set` after its heir had passed it.
The fence bounds only its cuts, so nothing but its sink keeps it from making the batches before the deed with that change. There the sink did stop it before any commit, so a second answer is inferred and was not seen.

**N972: an heir answers before its digests are compared.** The gateway answers at the commit, and `Takeover` compares later. An heir with a wrong `--option` gave 134 of 677 keys a second answer.
Its sink listed no batch with records, so it never failed. Another wrong heir had committed batch 11,556 when it failed at the digest of batch 557.
The remedy for that one is to hold answers back until each inherited sink has its seam. The first needs a check of the options' values.

**N973: a broker without TLS took no new connection for minutes.** Its cores were shared, at a load average of 200 on 32 cores, and open connections worked meanwhile. Its log said that peers had closed their connections before they were let in.
The likely cause is that a reading of the socket lists, about 12,000 lines, took longer than clients wait. That was not confirmed.

**Tests.** None yet.
