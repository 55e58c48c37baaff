# The per-record path

**Problem.** Users write functions over ordinary records, and the fraud job must cost a few hundred
nanoseconds an event with two shuffles, ordering, undo, digests and rows. We aimed at 150. **We missed
that by about three times.** A [second round](#the-second-round) took off a third, which was what three
times Flink needed.

## How it was measured

`LaneBenchmark`, in the tests of `jobs`, runs lanes with no engine. Up to a06466b each got 25,000 events a batch and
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

## The second round

At a06466b an event took 800 ns of CPU in a cluster, and three times Flink needs about 550. The profile
was flat, and the plan was to remove words and passes. **That was the wrong guess: the time went to
waiting, and not to instructions.** No word left the envelope, so digests and stored formats are as they
were. The sums of all input, work and output digests of the fraud job, `strings` and `ten-stages` were
compared with a06466b's over 13 batches, and are equal.

### What the machine does

An AMD EPYC (family 26) VM, in small loops written for each question:

| Question | Answer |
| --- | --- |
| Does a read wait for the address of an earlier write? | Yes. A loop of 1.6 ns took 11.3 with one write whose address came late. That is how a host behaves that has turned off speculative store bypass; the guest says that it is on. |
| How much cache is there? | A chain over 400 KB took 4 ns a step, over 1 MB 16, and over 6 MB 218. The shared cache is as good as absent. |
| What does a miss cost among many? | 15 ns in a loop over one array, 26 through an array of arrays, and 35 with ten instructions between reads. With blocks of 512 sorted by array: 18, the sorting included. |

So a batch must not be unpacked whole, a prefetch loop must hold nothing else, and a spilled register or a
counting sort stalls each turn of a loop.

### How it was measured

Runs side by side on two cores differed by 10% for the same code. So the builds ran in one thread, each in its own
class loader, taking `LaneBenchmark`'s batches in turn, and the figure is the median ratio. That repeats to about 4%,
which is the JIT's own lottery: the same build allocated 2, 59 or 123 bytes an event. The driver is not in the
repository. The shape is `LaneBenchmark 16 512 3000000 800000 20` on Java 25, where a06466b takes 630 to 680 ns.

| Commit | Change | Time, with a06466b as 1 |
| --- | --- | --- |
| ae5180e | Parcels that are in order are unpacked a *stretch* of origins at a time, about 256 KB. Runs that do not overlap are not sorted. | about 0.85, on two cores |
| 19a2882 | Prefetching sorts places by array. Copies and hashes are unrolled for each size. Indexes double at a lower load. | 0.79 |
| 1f45511 | The usual state write is one straight line. Flags are encoded without a branch. | 0.70 to 0.76 |
| 7c7701a | Short loops are not inlined, and counting sorts read four before they write. | 0.66 to 0.72 |
| the same | Rows for the sink `discard` are digested and not packed. This helps no other sink. | 0.61 to 0.69 |
| 667f2ff | Up to five small sheets make one parcel. It costs lanes a copy; parcels had been about 4% of the cluster's CPU. | 0.70 to 0.71, with rows |
| e102d89 | Whole and constant columns have their own loops. `InlineSmallCode=5000`. | 0.64, with rows; 0.69 on Java 17 |

Other shapes at e102d89, one run each: `ten-stages` 0.68, `strings` 0.79, and 600 lanes with one record in a parcel
1.01. Batches of 10,000 records gave 0.86 at 7c7701a. Most of the gain with strings is that text is encoded
eight bytes at a time (71ab3ad); the loop over chars had been a fifth of that job. On a busy machine the refit took 5.7 and
6.2 ms an iteration, in turn with 7.5 and 6.2 at a06466b.

In a cluster on a quiet machine, `LENGTH=60 benchmarks/figure unpaced` on Java 25, all four in turn, answers not checked:

| | Million events a second |
| --- | --- |
| Flink | 8.4, 8.9, 9.0 |
| a06466b | 17.3, 16.8, 17.4 |
| 54247df | 23.3, 24.8, 26.4 |
| that with `InlineSmallCode=5000` | 26.1, 25.8, 32.5 |

The last two rows also have the balancer's changes, and **they flatter**: each move of key groups put off the first
checkpoint, so these short runs had fewer than one in 10 s. With that mended (5c825ce, `LENGTH=80`), on a host that
was slower and slowing, Takt did 24.2, 18.4 and 18.6 in turn with Flink's 6.8, 5.2 and 5.0: 3.5 to 3.7 times. On Java 17 it
did 16.1, just before Flink's 5.2; two more such runs were cut off by a time limit. [Performance](../../docs/performance.md)
has the current figures.

### What failed, and wrong guesses

- **That allocation does not matter** (above). For one lane it does not. In a cluster the flag that ends it gave 4 to
  23% in five pairs of runs, since young collections stop four lanes at once. On Java 17 records that hold a record or
  an enum are still allocated, 115 to 171 bytes an event. The flag's price is more compiled code: 1.79 and 1.85 MB from
  C2 on a worker with one core, against 1.65 and 1.37. Its cold start was as late with it as without, within the noise.
- **That the first keys are like the later ones.** While every key is new, the calls for a known key are cold, and the
  JIT then leaves even one-line methods as calls. A missing entry now reads as zeros, through the same calls.
- **Other sizes.** Tapes of 64 KB took 1.10 of the time of 256 KB, those of 128 KB 0.99 to 1.04, and of 512 KB 1.01 to 1.04.
  Fetching the entries of 128, 256, 512 or 1,024 keys at once made no clear difference for one lane. With 1,024, a cluster's
  profile showed entries being missed again, so it is 256.
- **`Unsafe`** did not make misses overlap better: 29 ns against 29.

Not built: entries inside the index, a shorter envelope, and parcels that are not packed. What is left, in a cluster's
profile at 7c7701a: misses on state 20%, the steps with their codecs 24%, sockets 10%, routing 10%, unpacking and
sorting 10%, the source and its decoder 8%, the JIT 7%.
