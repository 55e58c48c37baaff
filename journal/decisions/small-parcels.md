# Small parcels

**The problem.** On 600 workers a parcel has one to ten records. A sheet in columns has a header of ten bytes for each word, so sheets under six records were not packed, and the others hardly gained. A lane's batch
filled two tapes, which halved each sheet. Every byte then crosses 3.2 links, and each relay decoded, sorted, counted and encoded every parcel as a message of its own.
[On a hundred machines](../measurements/hundred-machines.md), TLS and the tunnel took 27% of a core for 12 MB a second, and the lane 5%. So a byte costs up to 20 ns there, and a few ns to save one are well spent.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Relays unpack records, and pack each frame anew | It costs four packings of each record, on the loop. |
| A layout for each sender that travels apart, and parcels that name it | Parcels would no longer stand alone, which kept parcels, replays and remakes all rely on. |
| A layout that is fixed by the record's type | It cannot know that offsets, times and amounts are narrow. |
| lz4 on each frame | It runs at each hop, and finds no narrow fields. |
| **Each parcel has the sender's layout as its first bytes, and a frame leaves out what a parcel has in common with the one before** | Relays know nothing of records, and parcels stand alone at both ends. |

- **Sheets in bits.** Where a tape has under 64 records for each of over 32 lanes, records wait in a `Pile` until the stage ends. One `BitLayout` then serves all lanes, and has only the bits that vary. Sizes and counts moved to a sheet's end, so that all start alike.
- **Crates.** A frame's parcels of under 2 KB lie in one buffer. A relay copies them from crate to crate and makes no object for them. Larger ones are passed on as before.

## Measurements

The fraud job's 600 lanes ran in turn on one thread, with 200 million cards and empty state. Frames took the real grid's four hops through the real message codec, with no sockets and no TLS. The driver is not in the repository.
All figures are for one event, over both shuffles. Bytes are exact. Times are CPU time of one run each on a crowded machine with Java 25, and repeat to about 10%.

| records a lane and batch | | bytes in parcels | bytes on all links | lanes, ns | frames, ns | garbage of frames, bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 6,700 | before | 92.6 | 298 | 1,154 | 456 | 109 |
| | crates alone | 92.6 | 298 | 1,092 | 439 | 27 |
| | bits alone | 55.0 | 178 | 1,296 | 372 | 108 |
| | **both** | 55.0 | **161** | 1,186 | 289 | 27 |
| 667 | before | 127.5 | 423 | 1,345 | 1,593 | 646 |
| | crates alone | 127.5 | 413 | 1,276 | 1,056 | 180 |
| | bits alone | 92.4 | 311 | 1,829 | 1,530 | 646 |
| | **both** | 92.4 | **207** | 1,859 | 913 | 173 |

**The floor.** Large sheets take 50.7 bytes an event, so 3.2 links would take 162. At 6,700 records we are there. What is left is fewer hops, or fewer bytes in the job's own records.
At 667 a frame of the last hop has one parcel from each of its senders, so each brings part of a layout.

**What it costs.** With one or two records a parcel, lanes take a third longer, probably since each sheet's layout is read. Frames give that back. So the gain is the bytes; CPU time outside the network fell by only 6 to 8%, which is within the noise.
Our guess that a parcel's fixed cost in CPU explained much of the 19 µs a record was wrong: with warm code it was 0.5 to 1.6 µs. A lane's pile takes up to 2 MB, and it may have three.

**Four lanes** send large sheets, and the same 38.0 bytes an event. `LaneBenchmark 4 256 1000000 200000 100` on a quiet machine, in turn: 428, 413 and 413 ns before; 414, 428 and 428 after.

The first version packed small batches of few lanes too. The simulator's `CostsTest` then failed, since it multiplies a parcel's bytes by its scale, layout and all. That showed a layout is most of a tiny parcel, and few lanes have no
use for one. On over 32 lanes, a drill's bytes still depend on its scale.

At first a field had at most 56 bits, so a random word was two. Whole words now have a loop of their own, and a shorter layout. That was not timed by itself.

**Not done.** Records whose size varies, such as those with strings, still take eight bytes a word. They gain only the crates.

## Hot keys in a replay

We took it that replays split no keys. They do, but from the live rate of 800,000 records a second, although they run flat out. They now split from an eighth of that.
The same driver at 4 million events a second, where the median lane takes 0.3 ms for a batch of the merchant stage:

| splits from | keys split | slowest lane, ms | most KB for one lane |
| --- | --- | --- | --- |
| the live rate | 0 | 12 to 17 | 565 |
| **an eighth** | 3 or 4 | 9.7 to 12.4 | 240 |
| an eighth, with a sample of 640 in place of 512 | 3 or 4 | 8.4 to 10.5, in a run where no split took 12.4 | 228 |
| a 64th | 27 to 30 | 7.1 to 7.9 | 296 |
| a 64th, and a sender keeps splitting the keys that it once found | 32 to 51 | 6.1 to 8.3 | 296 |

Each owner of a split key keeps no parcels, so the lower rates would make the next recovery larger for little gain.

**The slowest lane is still thirty times the median.** 600 partitions make 99 ranges, and a sender has about 56 records of the top merchant in a batch. So it sends a sum for nearly every record.
The first 64 ranges hold a fifth of the records: 19 even ranges would leave the owner a third to half of the sums, and the slowest helper no more. But [ranges may depend on nothing](hot-keys.md), so that is not built.
