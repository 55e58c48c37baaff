# The per-record path

**Problem.** Users write functions over ordinary records, and the fraud job must cost a few hundred
nanoseconds an event with two shuffles, ordering, undo, digests and rows. We aimed at 150. **We missed
that by about three times.**

## How it was measured

`LaneBenchmark`, in the tests of `jobs`, runs lanes with no engine. Each gets 25,000 events a batch and
1.25 million cards. The machine was a shared 32-vCPU AMD EPYC VM with JDK 17, and one build gave anything
from 410 to 860 ns an event as the load changed. So variants ran side by side, with a report every five
batches, and times were divided by what the synthetic log took to make a record in the same batches. That
*unit* was 17 to 29 ns, and medians in units repeated to about 3%.

| Build | Units an event | Source, cards, merchants | Bytes allocated |
| --- | --- | --- | --- |
| 6a8c6fc, with growth out of line and one source for a state's value | 28.8 to 30.2 | 3.4, 15, 11 | 310 to 410 (about 500 before) |
| hash steps that overlap; state written and digested in one pass; no array in the score | 27.2 to 28.0 | 3.2, 14.5, 10 | 201 |
| da50956: the undo copy as a loop | 25.4 to 25.7 | 3.2, 12.6, 9.8 | 201 |
| b2c1d17: parcels packed from 120 to 51 bytes an event | 27.9 | 3.9, 13.6, 10.4 | 201 |
| 0dcbca3 | 27.3 | 3.8, 13.7, 9.9 | 177 |

In its quietest tenth of batches the last build took 424 ns. With 1,000 cards and a tenth of the batch,
the first build took 19.4 units, so two thirds is instructions and one third is memory. The profile is
flat: fetching state 24%, the user's functions with their codecs 19%, writing state 10%, routing 9%,
rows 6%, opening parcels 5%, sorting 4%.

## Choices

- **Words, not bytes.** Values are `long[]` everywhere inside a lane. Hashing, copying and packing then
  work on whole words, and one description of a type serves checkpoints, JSON and upgrades.
- **A copy of each step's class.** The JIT keeps one type profile for each call site, so shared loops would
  inline nothing. Each step is a hidden copy of an ordinary class; only record codecs are generated.
  Shared classes were not measured.
- **A radix sort, not a merge.** Parcels are sorted runs, but at 600 senders a run is one record. The
  partition and the distance from its least offset make a key of about 20 bits: two passes.
- **Tapes.** A stage's rows and records are appended to arrays that a throw cuts back, and state is
  written only after the record has passed. A reject needs no undo.
- **Rows by column**, 64 values at a time. A decision took 3.2 bytes with 4 lanes and 5.6 with 600. The
  synthetic log's ids pack well; random ones would add up to 8 bytes.
- **Kept records are shuffled once by (partition, offset)**, so that a source with one partition still
  iterates on every core.

## What failed

- **Allocation was not the main cost.** Going from 500 to 200 bytes an event gained a few percent.
- **Letting the JIT inline everything** (`-XX:InlineSmallCode=30000 -XX:MaxInlineLevel=40`) ran into its
  limit on nodes, took 1.4 s for one method, and was no faster. `InlineSmallCode=5000`, no loop unrolling and
  no loop safepoints made no gain beyond the noise. The runtime needs no JIT flag.
- **A state's size as a constant** (d880afc), so that the undo copy, the write and its digest can unroll, with
  fewer look-ups of the slab: 27.4, 28.3 and 29.1 units against 28.2, 28.6 and 28.8. It allocated 233 bytes
  an event, not 177. Removed.
- Array growth was inlined at every write of every codec, which made a send step 6.4 KB of machine code,
  too large to inline into its caller. Behind a method handle that is not constant, it is 1.9 KB.
- An empty first stage made a lane drop its inbox and grow it again in every batch (until 6a8c6fc).

## Other shapes

One thread, all lanes in turn, the log's generator included, at load averages of 50 to 85. The fraud job
took 590 to 710 ns an event in the same sitting.

| Shape | CPU time |
| --- | --- |
| fraud on 600 lanes with 16,384 key groups, 700 records a lane | 1,060 to 1,330 ns an event |
| string keys, a state with a string and an array, a string in each row | 1,100 to 1,900 ns an event |
| an empty iteration: 3 stages on 16 lanes | 15 to 19 µs, so under 0.5 µs a stage |
| an iteration of the refit, 10,000 records | 5.2 to 7.8 ms; the plain loop took 3.4 to 9 |

What is left to try: a header of one word, no key where the value has it, and nested records flattened
into their parent's head.
