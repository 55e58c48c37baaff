# H1: one request, or a few, ended a coordinator or left it useless

**Found by** the independent tests of the clients' interfaces and of large state, on c9991584. No fault was needed.

| How it showed | Cause |
| --- | --- |
| One GET of a list of 8 million records, with a reading token, ended each coordinator in turn. | `KeyLookup` made a map of boxed numbers for each element, and then one string of them all. |
| Four readers of a batch of 573 MiB left the leader without ingest, calls or changes, with `/health` at 200. | Each reader was let one block of any size. The `OutOfMemoryError` stopped the loop of the HTTP API's client, which only marked itself broken. |
| 64 requests of wide CSV, within all limits, ended the leader. | The bound counted bodies of 4 MiB, and each became 61 MiB of JSON. |

The common cause: every bound counted requests, and none counted bytes. Reading for the same mistake found more:

- a JSON array sent to ingest became a tree, only to be refused, and a line of commas became millions of cells;
- a submit could have 170 MB of any JSON, since its limit was that of a jar;
- each repeat of a call had its own copy of a decision of up to 50 MB, until the client had read it;
- 1,024 readers of batches could each fetch 32 MiB ahead, and the samples of rejects and a parameter's `result` read whole blocks;
- 32 KiB of short headers, pipelined requests, and bodies in chunks of a byte took 20 to 80 times their size, before any token was checked;
- a throw ended the threads of long polls, backpressure, lookups and deadlines, and the node went on without them.

## The fix

- **One `ByteBudget`,** two fifths of the heap. Each request has a `Room` in it, and reserves before it allocates. No kind gets it all,
  and small requests have the last of it. What never fits gets 413 or 507, and what does not fit now waits, and then gets 429 or 503.
- **A block of over 8 MiB is read in slices** (`LargeBlock`), so neither the coordinator nor the worker holds it.
- **A key's state stays encoded,** and its JSON is sent as it is made. `takt state` does the same.
- **A throw on the client's loop, or on a thread that the API needs, ends the node.** What one job causes there is contained instead
  (`Decisions`, `Backpressure`), or it would end every coordinator in turn.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Requests learn their size as they go, so all may hold a part and wait for more. | The oldest is served first. The youngest that holds bytes gives way, but only if the oldest cannot go on otherwise. | The worst case up front: 90 MiB for each CSV request would let 6 run where 64 may. Refusing whoever lacks bytes: under steady load nobody might finish. |
| A block of up to 1,023 MiB, with one checksum. | Fetch it twice. The first pass checks it and notes a checksum at each slice, against which the second is checked. | Reserving the whole: a get that hedges, or is given up, still brings copies that nobody has reserved. A file: it needs gigabytes of a coordinator's disk. One pass with a cut at the end: damaged rows would have been sent. |
| How to fetch a slice. | Two more components of `Fetch`, which keeps the queue for readers, the search and the remaking. | `getParts`, the first guess. After 100 ms with one holder it fetches the whole block, and it does not know substitutes. |
| A key that does not fit even encoded. | 507, which names `takt state`. | Spilling: a later layer can change any page, so it would need a sorted store on the coordinator. |
| A broken client. | End the node, so that the standby takes over. | A failing `/health` alone: without a supervisor, the useless leader keeps the lead. |

## Trials

21 kinds of request at their limits went to a leader with a heap of 400 MB: alone, 3 to 500 at once, and all together. It sent a batch
of 985 MiB to three readers at once, and a value of 228 MiB as JSON to five, and kept the lead. The trials showed two mistakes:

- The reader was at first not given its bounds, and still fetched whole blocks. The script that had found the bug passed all the same,
  since the slow machine kept its readers apart. Only the small heap showed it.
- With all kinds together, small requests took the budget's last bytes, and 60 connections were cut where a 429 or 503 was due.
  Connections now have an eighth on top.

## Faults of the fix

The independent test of this fix found three. c9991584 had none of them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With one damaged copy of three, a large batch got 503 at every try. | A worker does not check a slice. The reader asked for a check that stops at the first sound copy, while its slices came from the second holder, since the first had once been slow. | `Blocks.doubt` has every worker read its copy. The request waits for that, and reads once more. | `RepairTest`, `LargeBlockTest` |
| An output of three short rows got 507 or a cut, since another output had 4,096 rows of 52 KB. | Memory was reserved for each block of rows before anyone looked at its output. | `LargeBlock` passes over other outputs' rows, also for samples of rejects and for a `result`. | `LargeAnswersTest` |
| A key's state of over 256 KiB got no answer in HTTP/1.0. | It became a stream, which HTTP/1.0 is refused. | The JSON is made once to count it, and sent with its length. | `LargeAnswersTest` |

A doubt costs a message to each worker, and a read of each copy. Asking only the holders would miss a copy that repair has not yet moved.

## Cost

- `Fetch` has two more components. Until the cluster has level 5 a large block is fetched whole, and one of over about 280 MiB gets 507.
- Over HTTP, a block of over 8 MiB crosses the network twice, and a reader fetches 8 MiB ahead where it had 32.
- 4,096 rows are unpacked together. If they have over 190 MiB they get 507, though one such reader alone used to fit.
- A request with over 256 headers gets 431. A heap under 2 GiB takes fewer connections.
- A call takes the budget's lock several times. That was not timed.

The reservations are estimates from reading the code, such as three copies of a body. The quarter of the heap that neither the budget nor
the idempotency keys have is their slack.

## Tests

`LargeAnswersTest` serves a real cluster from a heap of 200 MB. `ByteBudgetTest`, `LargeBlockTest`, and new cases in `WebServerTest`,
`BodiesTest` and `SubstitutesTest` cover the parts.
