# JSON on the way from Kafka to Kafka

With 2 to 16 one-core workers, unpacking and decoding took 442 to 527 ns a record, against 156 for a bare loop.
Encoding, sorting and lz4 took 597 to 851, against 199. No result, reject or published byte could change: replays are held
to digests, and a sink may have half of a batch.

Figures here are one thread's CPU time in ns a record, as the median (least-most) of three JVMs, old and new in turn. "Old" is 2c1c65d6.
They are from microbenchmarks on a machine with a load of over 50, where the bare loops took about 1.7 times as long as above.
Differences under a tenth are noise. No cluster was timed.

| the floor on that machine, Java 17, one run | ns |
| --- | --- |
| in: checksum and lz4 | 95 |
| in: nine fixed keys into columns, with no record made | 170 |
| out: the key's digits and hash | 31 |
| out: fixed columns to Kafka's records | 117 |
| out: lz4 and checksum | 206 |

## The profile

- Decoding the transaction, 64% of the samples were where a number is boxed. That overstates it: it includes the wait for the digits.
  The record took 270 bytes, of which 64 are the record itself.
- **The larger loss was not in the main job's profile.** One `null`, escape, letter outside ASCII, or nested or unknown object sent the whole
  record to Jackson, after the short way had read half of it. Most real records have one of those.
- Encoding was spread over Jackson's generator, a flush and a `ByteArrayOutputStream` for each row. In packing, the constructor of Kafka's lz4 stream
  stood out: it takes 128 KiB of new buffers for each record batch.

## Decoding

`PlainObject` reads sound JSON of every type into a `long[]` and an `Object[]`, and one method handle for each class makes the record from
those. Each key remembers which came next, in whatever spelling, and two masked words check that guess. What a key means is still decided by
`FieldNames` alone. The short way judges nothing: at any doubt the parser gets the record, and has all the messages.

| record | old, Java 17 | new | old, Java 25 | new | bytes allocated, on 17 |
| --- | --- | --- | --- | --- | --- |
| the transaction | 490 (449-569) | 263 (247-291) | 539 (535-570) | 255 (214-275) | 270 to 64 |
| in camelCase, with spaces | 500 (499-568) | 342 (332-354) | 606 (539-607) | 353 (341-379) | 270 to 64 |
| each in another order | 1,115 (973-1,157) | 848 (667-899) | 1,060 (946-1,190) | 796 (680-833) | 270 to 64 |
| with an unknown text and object | 2,965 (2,386-3,003) | 495 (441-505) | 2,571 (2,184-3,023) | 505 (314-547) | 1,174 to 64 |
| each with a key never seen before | 752 (698-765) | 640 (566-683) | 709 (576-749) | 699 (533-799) | 270 to 233 |
| a long and a double | 243 (223-290) | 111 (90-117) | 227 (179-244) | 112 (107-117) | 152 to 32 |
| a click: texts, an enum, nulls, missing keys | 1,516 (1,484-1,558) | 464 (431-493) | 1,152 (842-1,475) | 482 (466-504) | 658 to 160 |
| 90 words of ASCII | 1,380 (1,346-1,650) | 534 (526-567) | 1,162 (1,004-1,206) | 536 (416-566) | 770 to 714 |
| the same, a quarter with an escape or accent | 6,629 (6,511-6,728) | 5,712 (5,251-5,780) | 5,272 (4,181-5,833) | 3,664 (3,430-3,685) | 1,917 to 2,341 |
| nested: a time, a record, a list, a map | 9,116 (8,193-9,391) | 1,276 (1,065-1,535) | 7,846 (6,832-8,236) | 1,346 (1,343-1,551) | 6,886 to 666 |
| 40 mixed fields | 5,192 (4,756-5,480) | 2,721 (2,509-2,828) | 4,538 (4,536-4,964) | 2,715 (2,144-2,810) | 1,841 to 520 |
| the transaction in CSV, which shares the cursor | 438 (413-452) | 453 (429-460) | 394 (343-401) | 406 (405-413) | 270 |

Each part by itself, by taking it out again, on Java 17:

| without | record | with it | without it | |
| --- | --- | --- | --- | --- |
| any short way: Jackson alone | transaction | 277 | 1,340 (1,228-1,473) | kept |
| the guess of the next key | transaction | 277 | 534 (421-563); on 25, 241 and 506 | kept |
| one division for a double of up to 15 characters | a long and a double | 100 | 147 (115-153); on 25, 108 and 127 | kept; Jackson parses all others |
| reading a time in UTC by hand | nested | 1,276 | 3,820 (3,110-4,258) | kept; `DateTimeFormatter` reads all other forms |
| `FieldNames.mayResemble` | a new key each | 640 | 2,180 (2,144-2,271) | kept |
| trying a whole number first, and spaces as part of a key | transaction | 275 and 285 | 309 and 322 (two runs) | kept |

Unboxing was not measured apart from the new loop. A wrong guess: that the filter of new keys could go, now that keys are remembered. An input with ids
for keys then paid for two regular expressions each time, and was three times slower than before.

## Encoding and packing

`JsonText` writes a row from its columns into one array, with each column's key ready in two words. `takt read` and HTTP use it too.
"Encode" includes 33 ns for unpacking the columns, and the key.

| | old, Java 17 | new | old, Java 25 | new |
| --- | --- | --- | --- | --- |
| encode a decision | 361 (346-385) | 230 (210-241) | 355 (257-377) | 237 (171-240) |
| encode 90 words | 1,745 (1,498-1,796) | 1,201 (1,154-1,209) | 1,666 (1,619-1,685) | 995 (879-1,195) |
| encode 30 columns, 4 of them doubles | 3,206 (2,891-3,247) | 2,193 (2,162-2,450) | 2,622 (2,191-2,982) | 2,426 (1,959-2,489) |
| pack decisions, 4,000 a record batch | 382 (375-389) | 332 (320-383) | 358 (355-368) | 339 (323-340) |
| pack decisions, 100 a record batch | 622 (581-644) | 326 (307-331) | 602 (601-604) | 314 (310-317) |
| pack the 90 words, 1,000 a record batch | 2,144 (2,000-2,217) | 2,046 (1,981-2,163) | 2,001 (1,867-2,183) | 1,997 (1,857-2,083) |

| option, on Java 17 | result | |
| --- | --- | --- |
| Our own digits, eight at a time without a table (`Digits`, in 503dbc7d) | 238 (231-247), and 230 with Jackson's `NumberOutput`; no gain on wide rows or on 25 either | removed |
| Records framed in a kept array, not in a new `ByteBuffer` | 349 to 308 at 4,000 rows, and 561 to 484 at 100 | kept |
| `Lz4Frame`: the frame written with kept buffers | nothing at 4,000 rows; 484 to 302 at 100, and 1,394 to 80 bytes a row | kept, for many partitions and short batches |

I had expected the digits to be the main gain. It was the generator's bookkeeping and the second buffer.

## What remains

| | now | floor | why |
| --- | --- | --- | --- |
| unpacking, unchanged (one run) | 232 | 95 | Kafka's lz4 stream takes 113. The rest is two copies of each value, and a `TopicRecord`: 226 bytes. |
| decoding | 263 | 170 | One loop serves every class, and keeps its position in a field. Code made for each class was not tried. |
| routing and encoding, without unpacking columns | 40 + 197 | 148 | `Logs` makes the key twice, and takes each row as an `Entry` with two arrays, so 224 bytes a row are still garbage. |
| packing | 332 | 206 | It reads those arrays again and frames them. A `Logs` that wrote sorted rows into a chunk would save at most about 200 ns on these two lines. |

- A double is still written by `Double.toString`. Jackson's quicker writer gives other digits than Java 17 for a few values, so it needs a new `Semantics`.
- Text that is dense with accents and escapes spends most of its time in the JDK's UTF-8 decoder and in restarting the scan.
- CSV still boxes. A record with a bad `@Lenient` value, an object without any field, or U+FFFD in a text still goes to the parser.

## How we know that nothing changed

- `PlainJsonTest` holds the short way to the parser, values and messages, on seeded sound and mangled records under every `Semantics`. It also fails if a sound one needs the parser.
  Once, its generator fed 560,000 records to the old and the new build, and the hashes of all outcomes were equal.
- `JsonRowsTest` has golden rows, and holds random ones to Jackson's generator. `RecordBatchPackerTest` holds record batches to Kafka's own builder, byte for byte.
  The benchmark's record batches had the same checksums in both builds.
- Seven faults were planted, such as no check for a repeated key or an empty last lz4 block, and each failed one of these tests.
