# The synthetic log

The generator runs inside every throughput figure, so the aim was 15 ns a record. It must also give
any record alone, and the same bits on every machine. All figures are from a 3 GHz AMD EPYC virtual
machine that others shared, in a warm loop.

## Making records

| Design | Commit | Java 17 | Java 25 |
| --- | --- | --- | --- |
| one loop that makes each record whole | 41d7bc4 | 39 ns | 38 ns |
| several short passes over 256 records, a cheaper scatter, one test for all rare events | 67f0548 | 22 ns | 24 ns |
| the same in a `long[]`, copied to bytes once | afe37d3 | 22 ns | 22 ns |

In the first, the merchant depends on the card and the trade on the merchant, and we took that long
chain to be what kept records from overlapping. The second row changed three things at once, so
their shares are not known. We then guessed that the byte views' bounds checks were the rest. They
were not; the third design stayed because it reads better. Its three main passes take 8, 7 and 6 ns.
One later run of the same code gave 13 ns, so a good part of the figure seems to be the shared machine.

## Zipf without `pow`

Exact samplers call `pow` or `log` for each draw. `Math`'s may differ between machines, and
`StrictMath`'s would cost more than the whole budget. So ranks fall in 512 bands, an alias table picks
a band, and the rank is uniform inside it. Over a million draws, the cumulative share is within 0.002
of Zipf's at every rank, for each size and exponent in `SyntheticTest`. No other sampler was built.

## Time in ticks

A record's batch must be exactly its log time over the interval, whichever way that is worked out. In
floating point, offset to time and time to offset could disagree at a boundary. Each phase is instead
about 2^61 integer ticks long and each partition has an integer step, so one is a multiplication and
the other its exact inverse. Partitions start at different fractions of their steps; otherwise a low
rate would arrive in clumps of one record a partition.

## Checking 1.2 billion events

The parallel plain loop gives each thread some cards and then some merchants, and shares the single
loop's stage code. For 100 million events and 20 million cards on 8 busy cores it took 24 s. Reading 32
records and their table slots before stepping through them (b816542) made that 14 s, in one run each.
`profiles/large.json`, with 1.2 billion events and 200 million cards, took 236 s and 14 minutes of CPU
at low priority on 16 overloaded cores. 19 GiB of a 40 GiB heap stayed live.
