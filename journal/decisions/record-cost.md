# The cost of a record, a third time

**The problem.** From Kafka to Kafka at 2 million a second, 0.5.0 took 6.4 to 7.3 cores, and the aim was a fifth less. Flat out, the aim was a fifth more events, and for the job with text and decimals 3 µs.
**All three are missed.** The first gained 12 to 14%, the second 15%, and the third nothing.

## Old and new in turn

A virtual machine with 32 AMD EPYC vCPUs that ran nothing else, Java 25, no TLS. "New" is the main branch when this was written, so **it also has the round's other changes,** such as those to the shuffle and the sink.

| | 0.5.0 | new |
| --- | --- | --- |
| `LENGTH=70 benchmarks/figure unpaced`, million a second; a new seed each, every digest right | 21.7, 23.3, 21.1 | 25.0, 24.7, 25.4 |
| lists of text and decimals with a window, on 2 workers of 2 lanes, µs a record; not checked | 6.4, 5.2, 5.7 | 5.5, 5.8, 5.4 |
| Kafka to Kafka at 2 million, the engine's cores | (8.6), 6.6, 6.4 | (7.7), 5.8, 5.5 |
| its p99 in ms | (17,140), 223, 204 | (4,960), 211, 200 |

Kafka had three unchanged brokers with their logs in memory, 16 partitions and 4 workers of 4 lanes, for 20 s after 25. Each record was answered once. In the bracketed pair the host kept back 490 to 730 CPU seconds, and the producers
themselves fell behind. An earlier run of 0.5.0 was disturbed in that way too, at 9.5 cores.

| threads, in hundredths of a core | 0.5.0, the calm runs | new |
| --- | --- | --- |
| fetching | 102, 100 | 66, 65 |
| decoding | 81, 80 | 61, 48 |
| lanes | 153, 150 | 142, 138 |
| the sink's encoding | 112, 106 | 103, 99 |
| the workers' loops | 68, 67 | 69, 68 |
| the compiler | 69, 69 | 69, 63 |

## Each change by itself

| change | gain | measured by |
| --- | --- | --- |
| A broker gathers a third of a partition's limit, and not 48 KB | fetching 1.17 to 0.79 cores, decoding 0.91 to 0.79 | one such Kafka run each |
| `PlainObject.readCounts` takes expected keys with whole numbers in one loop | 230, 186, 238 to 121, 143, 172 ns | one thread, in turn, on a busy machine |
| `Unpacker.keepUsual` parses from the array | 182, 153, 188 to 139, 162, 174 ns: within the noise. About half is lz4. | the same |
| One helper decodes eight slices in turn | Not timed alone. With the two above, decoding went from 0.79 to 0.43 cores, and fetching from 0.79 to 0.71. | one Kafka run each |
| A block of input is saved and compared once, and `KeyBlock.isFull` takes fewer loads | 8 to 9 ns in stage 0, from the first; 2 to 3% of the lanes | two builds in one thread, [as before](record-path.md#how-it-was-measured-1) |
| A new key's write is a straight line, with no copy of what its entry held. A checkpoint no longer diverts a write. | the card stage 424 to 392 ns while many keys are new | the same, one run |
| A saver reads a page's stamps in a bare loop, and picks without branches | checkpoints 105 to 91 ns a record, with the same number of bytes | the same, one run |

**The wrong guess** was that fetching pays for buffers and copies. It paid for fetches: twelve a batch, each some hundreds of microseconds of cold code, system calls and wake-ups. Reused buffers and decoding in place were not built. Their copies are about 1% of the profile.

## What failed

| tried | result |
| --- | --- |
| Decoding on the thread that fetches, while the records are in its cache | Dropped before it was timed. A record's constructor is the job's code. If it hangs, fetching stops, and `takt skip` could not get past it. |
| Ordering arrivals by their rank in a bitmap, in place of the radix sort | 0.978 of the time, against 0.972 without; in another run 0.979 |
| Fetching entries without sorting them by slab | The card stage rose from 218 to 228 ns. |
| No fetching ahead for a store that fits in the cache, as the merchants do | That stage rose from 252 to 269 ns, on a very busy machine. |
| Choosing among a probe's first two slots without a branch | 5 to 13% slower in the keyed stages, in the same run |
| `ColumnPacker` with conditional moves, and a short way for equal values | 1.4 ns less for a constant value, and nothing for others on Java 25. Checkpoints got no quicker. |
| Its minimum and maximum by arithmetic | 4.8 ns a value, against 2.2 |

## What is left

- **Flat out** no method has over 5%. Of the workers' time, fetching state is 16%, the keyed steps 27%, writing shuffles 10%, reading and sorting them 9%, the source 10%, the loop 8% and the compiler 9%. The failed changes each removed instructions or a branch, and each waited longer for memory.
- **The bytes on the network cannot be halved** for this job. A record takes 43 to 52. Of those, 24 are random keys: the card once and the merchant twice. A checkpoint has 16 such bytes in each card's entry. Only a dictionary of merchants, shared by all lanes, could go lower. It was not tried.
- **With text,** the user's loop over 50 elements is 37% of the lanes' time, and making their strings 15%. Java makes no `String` without a copy, short of reaching into its private fields.
- **From a batch's close to its begin** there are still three round trips in series on a busy partition: the fetch that the broker held until the close, the one that brings the closing record, and the count of partitions.
  The count could follow the fetch on its connection without waiting. That was not built, and the cut's round is unchanged too.

## A fourth time

**Flat out, nothing more was gained, and the gate of a fifth is still missed.** `LENGTH=70 benchmarks/figure unpaced` ran in turn on the same kind of quiet machine, with every digest right. "New" is the main branch with the changes for large values below, and with more `dontinline` flags, which were then dropped.

| | million a second | the compiler's cores, in 12 s of the measured span |
| --- | --- | --- |
| 2b5a7ad3 | 23.4, 22.4, 26.4 | 0.54, 0.55, 0.57 |
| new | 24.7, 26.7, 27.4 | 0.58, 0.69, 0.50 |
| new, with the optimizing compiler's thresholds about 8 times as high | 21.8, 27.5, 27.1 | 0.16, 0.17, 0.20 |

That is 14% by the medians, and one build's runs differ by as much. The lanes took 13.3 of the 16 cores, or 500 ns an event, and the loops 1.1.

**The wrong guess** was that the compiler's share could be won. A fifth of its time goes to the JDK's own making and loading of classes, but that is over before the measured span. Higher thresholds freed 0.4 cores, and the lanes took none of them.

The other changes were timed with several builds in one thread, taking batches in turn. Two equal builds differed by under 1% on the fraud job, and one change's gain differed by 4 points between runs.

| change | time, with the build before as 1 | kept |
| --- | --- | --- |
| A loop of its own for hashing keys of one word | 1.01 on the fraud job | no |
| A bare loop for the hot keys' sample | 0.99 | no |
| Lists, maps and long values are fetched for 32 keys at once, and not 256. A history and its objects take 7 KB, so the first had left the cache. | 0.94 with lists of numbers; 0.94 to 0.98 with lists of text; 0.97 with the list inside the value | yes |
| A short string's bytes pass through one array for each thread | 0.97 and 0.98 with lists of text, and 0.99 with the list inside the value. It allocates 4.7 KB a record in place of 6.9. | yes |
| `Skipper` knows its kind, and where a record's marks lie | 0.97 with lists of text, together with the next row | yes |
| Decimals are written without a `BigInteger`, and lists read without a copy | 1.01 with the list inside the value | no |

All that was kept gave 0.96 on both jobs with text. The goal of 3 µs is missed: the user's loop with the making of its 50 strings and 100 decimals is still 40% of the time.
On a cluster of four cores, on a machine with a load of about 100, the gain did not show: 8.5, 7.5 and 8.5 µs a record, in turn with 2b5a7ad3's 8.5, 10.1 and 8.3.

### The bytes

Nothing was built, since the count shows how little there is to win. These are the bits of a fraud record on 256 lanes, early in a run, as the layouts have them:

| | keys that are random | origin and id | the rest | in all |
| --- | --- | --- | --- | --- |
| to the card | 128 | 36 | 62 | 226 |
| to the merchant | 64 | 51 | 20 | 135 |

That is 45 bytes, of which 24 are keys. Each buffer has about 6 records. We reckon that its lane, sizes and count add 3 bytes a record, and its layout 5 on the average hop, since in the last hop no two buffers share one.

| idea | bytes saved, of about 53; reckoned and not measured |
| --- | --- |
| Shorter trailers, and layouts whose shape comes before their bases | 5 |
| A base for each partition's offsets and ids, and late times as exceptions | 4 |
| A key's hash in place of the key, without the bits that its lane implies | 2 |
| A dictionary of the 4,096 most frequent keys, which all workers would have to share | 7 |

All of them together would save a third, in four changes of the wire. A checkpoint's entry has 16 random bytes too, of about 35 by the disks' writes on 248 machines. A grid of three hops carries a record 2.5 times where one of four does 3.0 times, which is as much as the first two ideas.
