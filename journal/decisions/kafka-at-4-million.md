# What 4 million a second through Kafka changed

[The runs on 57 machines](../measurements/kafka-on-57-machines.md) and profiles on one led to these changes. Each gain is the change's own.

| change | why | gain |
| --- | --- | --- |
| A source's threads sleep while the broker holds their fetch. | They woke to ask whether it had come. | about 0.15 of 5.6 cores at 2 million a second, which is within the runs' spread |
| `AlikeRecords` makes lz4 blocks by comparing a record with the last of its length. | Lz4's search was 130 to 220 of a row's 450 ns. A job's rows mostly differ in a few digits, in the same places. | A row takes 474 ns to publish for 608, and 599 for 805 with a key. It takes 10% and 8% more bytes. |
| A publisher touches packed rows some rows ahead, and asks once for a block whether all are shown. | Sorting by partition reads them out of order. | 725 to 631 ns, and 881 to 845 with a key |
| `StampLag`: a reader allows for brokers whose stamps lag behind the cluster's clock. | With the clock 55 ms ahead, each batch polled and asked for proofs while the records that would close it were still to come. | not measured by itself |
| Rows do not wait for the reading for gaps if the new leader has run since rows were last let in. | Takt's brokers get gaps only as they start. The reading still follows. | It was 1 to 2 s of each move of a lead. |
| The reading for gaps goes at 2.5 MiB/s, and not 20, if the new leader has run all along or another publisher has read its copy. An old gap in such a copy is found eight times later. | After a move of leads, the readings doubled what one broker sent. | The busiest broker sent 1.6 times the median's bytes where it had sent 1.5 to 1.8, on other machines. So no gain is shown. |
| The rehearsal of a job on Kafka has two pairs. | It had none, and real jobs do. | not measured by itself |
| A broker keeps one connection for its questions about room. | It made four TLS handshakes a second with each peer. | not measured by itself |

The times for a row are medians of two builds that took turns in one JVM, on a busy machine.

**Lz4's own search stays the yardstick.** It makes each frame's first block. As soon as a block of `AlikeRecords` is a fifth larger than that, lz4 makes the rest.
So records that repeat out of step lose one block's time, and record batches under 128 KiB are as they were. With a limit of a tenth, the fraud job's rows fell back every time.

## End to end

From Kafka to Kafka at 2 million a second, three runs in turn on an idle machine of 32 cores:

| commit | the engine's cores | p99, ms | the encoders, % of a core |
| --- | --- | --- | --- |
| 0.5.0 | 7.7, 6.3, 6.5 | 280, 200, 205 | |
| d1075f16, with only the first change | 5.5, 5.9, 5.4 | 219, 219, 199 | about 101 |
| 0.5.0, an hour later | 7.4, 6.8, 6.2 | 263, 210, 226 | 109, 110, 107 |
| bb9e50c1, with all | 6.1, 5.6, 5.5 | 218, 222, 208 | 106, 99, 98 |

That is 18% less at the median, so **the goal of a fifth is missed.** The cheaper rows hardly show in this job's encoders. Why was not traced: its record batches may be too small for `AlikeRecords`, or its rows too unlike.

### Where that CPU time goes

One profile of the four workers at 4b399b7b, for 13 s of the first minute at 2 million a second. The engine took 6.8 cores with the profiler.

| part | % |
| --- | --: |
| lanes, with the checkpoint's copying | 26 |
| splitting and encoding rows | 17 |
| the compilers, half a minute into the load | 15 |
| fetching and cuts | 13 |
| loops | 9 |
| writing blocks to files, mostly in the kernel | 9 |
| decoding | 5 |

`AlikeRecords` does run here, and takes 2.2% beside lz4's 1.1. Spelling JSON takes 5%, and no method of the source or the sink more than about 3.
The missing 2% is less than the spread between runs, and no change was found that would surely give it. Left untried: `AlikeRecords` for a frame's last block, one check of a row's size where there are two, and keeping the digits of a column that repeats. Each may be worth 0.5%.

## What did not help

- **Writing eight digits at a time,** tried twice: no gain.
- **Encoding straight from columns** was not built. Unpacking a row is 25 of its 474 ns, which is all that it could save.
