# N58: brokers without a quorum spent their processors on connecting to each other

## How it showed

In the outside check, on starved cores, one broker was killed and came back. All three then turned clients away for two minutes, and the quorum went through 53 epochs.

## The cause

Starvation began it, and the fix of [W7](W7-cut-off-broker-leads.md) added load at the worst time. A broker that hears no quorum ends each connection, also those of its followers.
A broker has up to 12 fetchers for each leader. Each connected again after 50 ms, began a TLS handshake and logged a stack trace. The quorum's threads, which have 0.5 s for an election, competed with those.

## The fix

A broker that hears no quorum does not fetch. Five brokers with TLS and 40 idle partitions shared six cores of a crowded machine, and two voters were killed. These are the other three together, over 15 s, in one run each:

| | cores, with a quorum | cores, without | connections a second, without | log a second, without |
| --- | --- | --- | --- | --- |
| before | 1.4 | 5.1 | 696 | 597 kB |
| now | 1.5 | 0.75 | 34 | 2 kB |

A longer `replica.fetch.backoff.ms` would slow every change of leader. A broker that held new connections back would keep clients from trying another.
Brokers that are starved by something else needed [a fix of their own](R4-N58-starved-brokers-lost-their-quorum.md).

The scene `changes` was run again with the fix, with the same seed and twins on, on three shared cores at a load of about 220. No broker turned clients away, and five drills were kept.
`rivals_from_one_export` **broke P37**: its two jobs published nothing for 200 s, though the sink's leader never changed. Their workers did not get the sink open, said that
they could not reach its brokers, and were replaced again and again. Rows came as the other drills ended, and one rival was then stopped, as it should be. We suspect
short timeouts on starved cores, and did not prove it.

## What it cost

A broker that reaches a leader but not the quorum no longer keeps up meanwhile, and has more to copy when it returns. Its fetchers go on up to 200 ms after it hears the quorum.
Each round of a fetcher takes one more lock, which was not timed.

## The test

`FetcherPauseTest`.
