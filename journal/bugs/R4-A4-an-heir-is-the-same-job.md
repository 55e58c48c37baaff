# A4 and N972: a wrong heir filled sinks and answered calls

**Found by** the independent tests of archives and of a fraud team's daily work. N972 came from the independent test of the fence.

**How it showed.** An heir with `fee=50` for `fee=5` wrote 100 wrong rows and ran on. With two sinks, it filled the one that was behind before the other stopped it, and no right heir could follow.
An heir with a newer jar and the sink `store` gave 20 of 20 repeated calls a second answer. And a job from an export took the default for a forgotten option if the jar was named.

**Cause.** An heir was trusted first and checked later. Code was compared only if a Kafka sink was taken over, and values never. Each sink's `Takeover` compared by itself, after the commit, and only from the sink's last archived progress on.

**Fix.** There are two parts.

1. *The submit compares the arguments.* `ArchiveChoice` refuses any heir with other code, other names of options, another `Fingerprint` of their values, or a source that no longer follows the cuts. Semantics, interval, key groups, parameters and skips
   are taken from the description, so they need no hash, and a refusal can say what differs. For any `--from`, the leader refuses a missing option if the code asks for it.
2. *The commit compares the results.* Before the heir's first attempt, `Probation` stores the digests of the archived lineage and of all inherited sinks' listings, from the checkpoint on. `PrecedentCheck` fails the job before it commits a batch that differs.
   Until the last of them, the heir takes no change, and its descriptions keep the forebear's checkpoint, lineage and fingerprint.

| where the gate is | |
| --- | --- |
| After the commit: publishers, gateways and readers wait for a stored verdict | Every way out needs the check, also in older clients. A sink would wait for another's batches, which a stop never runs. No call is answered during the replay. |
| A replay in the submit | It takes as long as the replay, on one thread. |
| **Before the commit** | Chosen. Rows, answers, reads and checkpoints all follow it, and nothing waits. |

| what stands for the values | |
| --- | --- |
| A hash with its key in the deed | The bucket alone would betray nothing. But there is no deed in a mirror or without cuts, and that of a stopped job expires. Those are the restores with the fewest digests. |
| A digest of each option | It would name the wrong one. But each could be guessed by itself, at 0.1 s an option for every submit. |
| **32 bits of PBKDF2 over all, without those that may be logins** | Chosen, as in [N310](N310-password-digest-in-an-export.md). |

An export has no fingerprint. Another value there is a documented use, as for more `--iterations`.

**A wrong guess.** That the heir's own descriptions could stay as they were. A wrong heir would then have replaced the forebear's lineage and fingerprint with its own, and barred the right one.

**Cost.** Export version 4, and a new entry in the metastore of up to 0.8 MB for the time of the replay. An heir starts only once the leader has read each lineage pack and each sink's listing, and each of its attempts reads one more entry.
An heir with the sink `store` can no longer bring new code; it is upgraded afterwards. Nor can code that is not deterministic have an heir, though it can have a copy.

**What is left.** A value without a fingerprint (a login, or any in an archive of c9991584) that changes no known batch goes unnoticed; the submit names those options. A weak secret under a harmless name can be tried against the digest by whoever knows all other values.
Beyond 30,000 runs of batches, the commit compares a sample, and `Takeover` the rest from its mark. An heir that moves the archive does not copy the lineage. A cluster below level 5 has neither fingerprint nor precedents.

`SameJobTest` once met the first of these on busy cores. It cancelled its job before the sink had listed a batch, and a sparse job fills no page of lineage, so the wrong heir ran on. It now waits for the listing.

**A wrong heir with other sinks.** The independent test of these fixes found that a wrong heir with the sink `store` and the same archive barred the right one, though it failed with no record.
Its description had its own sinks, progress and facts, so the right heir was refused: "the export does not say what the job wrote to topic".

| on probation, the description has | |
| --- | --- |
| The forebear's sinks alone | A new sink writes once the archive has its opening. It would wait for the probation's end, and a stop with it. |
| **The heir's, and the forebears' as `FormerSinks`** | Chosen. The submit takes those of which it can take over most. Nothing waits, and the description is larger meanwhile. |

**Tests.** `SameJobTest`, `WrongHeirTest`, `FingerprintTest`, `PrecedentsTest`, and `RestoreTest.anOptionThatTheCodeAsksForIsNeededWhetherOrNotTheJarIsNamed`.
