# What work costs in the simulator

**Problem.** 721f7938 collapsed twice on 600 rented machines, and the drill had shown neither. From Kafka to Kafka the sink fell over 100 s
behind at 250,000 records a second. At 8 million with 5% on one merchant, the job fell 70 s behind, mostly through its own remedies.
The drill charged for messages and source records only, on a core that ran each task to its end, so a long replay looked like a death.
A redesign needs a yardstick that costs minutes of one core, and not a lease of 600.

## Choices

**A task runs in one piece, and its costs are played afterwards.** The code leaves a list of steps: work, waits for the disk, and the sends and
hand-overs between them. `SimCpu` plays those in slices of 1 ms, and gives a free core to the thread that has had the least. Real threads
would allow true preemption, but not a repeatable seed; they were not built. The price is that a task's own clock cannot know how long it will wait,
so a lane measures its load by the recent ratio of its time to its work. One scheduler serves a one-core VM, a worker of eight cores, and 64 workers that share 16.

**One record stands for many.** Twins at 4 million a second are 800,000 records a batch, each with a plain loop's row beside it.

| way to scale the bytes | verdict |
| --- | --- |
| Pad parcels and chunks to their real size. Every limit in the engine would then be right. | Not built: the real job stored 152 GB. |
| Multiply whole messages, by their tag. | Not built: headers are most of a simulated frame, and each new message would need an entry. |
| Multiply the `ByteBuf`s in any message, less a block's header. | Kept. It decodes those messages once more, which did not show among a profile's top 60 frames. |

**Lanes are charged from outside,** by a proxy that uses the existing `Tracker` to hear of each record in each stage. A hot key's owner, a split key's helpers and a replay
therefore pay for what they touch. A publisher pays in `logOf` for each row that it looks at, and in `encode` for each that it keeps.

## Wrong guesses

The first three each gave a convincing collapse that was the model's own.

- **That the engine's limits could stay as they are.** A stretch of a replay ends at 16,000 records a lane. Counted in simulated ones, a whole replay was one
  stretch, with frames of hundreds of real megabytes. On 16 workers that made up to three false deaths in a run.
- **That a loop may take a message in one piece.** A socket gives it 1 MiB a turn. With this and the stretches mended together, the same runs had no false death.
- **That only limits on memory matter.** The shuffle waits longer for a large frame, and never sends one twice unasked. It took all frames for small, so
  6 workers were 21 s behind after a kill and falling further, with 65% of each core on bytes. With that alone mended they caught up in 1.5 s. On 600, the faults below had left
  the job 38 s behind.
- **That the simulator could scale those limits through `WorkerConfig`.** It did for one, in 4270ca51. They are too many, and the coordinator has some. Now they are divided by `World.recordScale()`.
- **That 4 ns a byte at each end was too much.** The busiest of 600 then took 25 µs for each record of the mean, where 19 were measured, and 8 million a second stayed 2.5 s behind. So we
  lowered it to 2.5. But those runs still sent frames twice. Without that the busiest takes about 13 µs at its limit, so 4 is probably nearer the truth. It was not run again, and is the first thing to try.

Two numbers are fitted: the packet's, from [earlier runs](../decisions/shuffle-routing.md), and the wire's byte. So the rows for 8 and 16 million below are no independent check.
`Costs` and `Hardware` mark each guess.

## Real against simulated

Real figures are single runs at 721f7938. Simulated ones are single runs of seed 1 at 69ef862a, of 5 to 60 s, where the real ones took minutes. Those marked * are from working copies
with the same costs, before the engine's limits were scaled.

| on 600 VMs | real | simulated | |
| --- | --- | --- | --- |
| an empty batch | about 28 ms | 56 ms from close to commit, and 24 ms of the busiest core* | **a miss** if the 28 ms are a latency |
| messages that a worker sends a batch | 34 to 39 | 38 to 43, with those of the reader | |
| the top merchant's owner, in bytes | receives 5 times the mean | sends and receives 2.4 times the median, so receives about 4 | |
| 4 million a second | holds; p99 to the rows 337 and 378 ms | holds; p99 to the commit 171 ms | **a miss:** the tail is half as long |
| 8 million, no faults | holds | At the edge. Two runs, with a hot merchant too, were on time after 3.0 and 4.3 s. Another evicted the top merchant's owner, and was 1.7 s behind. | fitted |
| 16 million offered | 8 to 13 million | 12.8 and 13.9 million | fitted |
| 8 million, 5% on one merchant, faults | 70 s behind | It catches up: see the baseline. | **a miss** |
| a new twin's rebuild | 2.8 to 7.8 s at 4 million | 4.0 to 5.2 s at 8 million | |
| Kafka to Kafka at 250,000 | commits 26 s behind and the sink over 100; publishers at 100%, and evicted | After 19 s, commits are 5 s behind and the sink 17. The busiest is at 91%, nearly all for packets, and 4 workers are evicted.* | |

| on one machine | real | simulated | |
| --- | --- | --- | --- |
| 6 workers, Kafka, 500,000 a second | 3.4 cores; p99 312 ms | 2.5 cores; 201 ms | low |
| 64 workers | 21 cores; p99 63 s | Given 21 cores, it uses all, and is 6 s behind after 14 s. Given 28, it uses 27, and has a p99 of 429 ms.* | |
| the same, `--spread 6 --twin off` | 6.5 cores; 320 ms | 2.8 cores; 199 ms | **a miss:** idle workers are too cheap |
| 64 workers on 16 cores, a surge to 12 million | 15.6 cores before it; 36 s behind | 9.9 cores; 21 s behind and growing when the run ended | |
| the same, `--spread 14 --twin off` | 6.7 cores; 1.4 s behind | 0.3 s behind | low |
| a record from Kafka to Kafka, on 2 and on 16 workers | 2.6 and 8.4 µs | 2.8 and 13.4 µs | **a miss** on 16, where packets are two thirds |

The model has no collector, no compiler, no chance stalls of links and no brokers' own load, and its latency ends at the commit or the listing. Earlier profiles put
most of the real tail [on those](starved-machines.md), so we did not lengthen the host's bursts to reach 340 ms. The real job of 8 million had run for three minutes, had 200 million cards' state to
load, and had 22 false deaths. The simulated one had none, and its state was under a minute old. So **a drill that catches up at 600 does not show that real machines will;** one that falls behind is the stronger evidence.

## Baseline

At 69ef862a, seed 1, on rented VMs with all defaults. The tables above have the rest.

| workers and load | result | messages and MB a batch | median worker | busiest worker | remedies |
| --- | --- | --- | --- | --- | --- |
| 600, 4 million | p50 121 and p99 171 ms | 22,600; 389 | 22%: packets 15, bytes 3, stages 3 | 33%: packets 16, stages 9, bytes 8 | none |
| 600, 8 million, `--hot 0.05`: a kill | none late | 24,900; 1,054 | 29% | 52% | 1 twin |
| 13 s later a freeze | caught up in 1.4 s | 25,000; 1,087 | 30% | 73% | 1 attempt, 1 twin |
| 13 s later ten frozen | caught up in 4.8 s | 18,200; 801 | 20% | 43% | 2 attempts, 1 twin |
| 600, 16 million for 10 s | 3.4 s behind at worst | 19,800; 885 | 40% | 87%: bytes 44, stages 22, packets 16 | none |
| 600, 8 million, `--hot 0.05`, `rough_surge` to 12 million, seed 2 | 1.8 s behind at worst; caught up 1.8 s after it | 26,500; 1,274 | 29% | 80%: bytes 42, stages 20, packets 17 | 1 attempt, 2 twins, one of them while it was 1.8 s behind |
| 100, 4 million | p99 174 ms; a twin hides the busiest's kill | 2,360; 254 | 32%: bytes 14, packets 9, stages 9 | 40% | none; then 1 twin |
| 100, 4 million, `--kafka 24` | 8.8 s behind after 10 s | 14,700; 497 | 32% | 81%: packets 30, bytes 20, sifting 12, publishing 12 | 1 eviction |
| 8 of 8 cores, the same, `--scale 25` | p99 378 ms, where the real one was 4.5 s | 242; 74 | 383% | 438% | none |
| the same at the default scale | 7.5 s behind after 10 s: unpacked parcels fill the loop | | | | 1 false death |
| 64 on 21 shared cores, `--kafka 24`, 500,000 | 6 s behind after 14 s | 7,070; 58 | 38% | 44%: packets 27 | 2 evictions |
| the same at 300,000, `--spread all --twin off` | p99 507 ms, just after its start | 4,600; 11 | 21% | 54%: packets 45 | none |
| 64 on 16 shared cores, `rough_surge` to 12 million for 20 s | 21 s behind 20 s after it, on 31 workers | 2,190; 336 | 45% | 68% | 3 attempts |

## The two tests

`OverloadTest` has both on 16 workers, the fewest that reach the cap of 16 publishers.

| | options | result |
| --- | --- | --- |
| O1 | `--one-machine 4 --rate 125000 --cards 5000000 --kafka 24` | The sink is 2.2 s behind after 7 s. All 4 cores are used, two thirds of them for packets.* |
| control | and `--spread 4 --twin off` | on time, on 0.8 cores* |
| control | `--kafka 2`, so two publishers in each twin | on time, on 2.6 cores* |
| O2 | `--rate 1000000 --drill surge --surge-rate 5000000 --surge-hot 0.15` | Seeds 1 to 5 catch up in 4.3, 1.1, over 10, 1.8 and over 10 s. The two that fail are the two that evict a worker during the surge, and one of those then starts a twin. |
| control | and `--twin off --stolen 0` | Seeds 1 to 3 catch up within 0.5 s. |

At this size the scale leaves parcels unpacked, so a record has as many bytes in each hop as among 600. The test shows evictions and new twins, but no false death.
O2 is chaotic, so its test takes three seeds. Its control changes two things, because without twins alone the surge still had a worker evicted in some seeds of earlier working copies.
No cause in that list was found to show alone in every seed, so none has a test of its own.
