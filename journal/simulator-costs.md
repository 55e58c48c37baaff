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
- **That a byte costs 4 ns at each end.** The busiest of 600 then took 25 µs for each record of the mean, and 8 million a second stayed 2.5 s behind.

Two numbers are fitted: the packet's, from [earlier runs](shuffle-routing.md), and the wire's byte, to the measured 19 µs a record. That measurement is close
kin to the highest rate, so those two rows below are no independent check. `Costs` and `Hardware` mark each guess.

## Real against simulated

Real figures are single runs at 721f7938. Simulated ones are single runs of seed 1 at 69ef862a, of 5 to 60 s, where the real ones took minutes. Those marked * are from working copies
with the same costs, before the engine's limits were scaled.

@TABLE@

## Baseline

@BASE@

## The two tests

`OverloadTest` has both on 16 workers, the fewest that reach the cap of 16 publishers.

| | options | result |
| --- | --- | --- |
| O1 | `--one-machine 4 --rate 125000 --cards 5000000 --kafka 24` | The sink is 2.2 s behind after 7 s. All 4 cores are used, two thirds of them for packets.* |
| control | and `--spread 4 --twin off` | on time, on 0.8 cores* |
| control | `--kafka 2`, so two publishers in each twin | on time, on 2.6 cores* |
| O2 | `--rate 1000000 --drill surge --surge-rate 5000000 --surge-hot 0.15` | Seeds 1 to 5 catch up in 4.3, 1.1, over 10, 1.8 and over 10 s. The two that fail are the two that evict a worker during the surge, and one of those then starts a twin. |
| control | and `--twin off --stolen 0` | Seeds 1 to 3 catch up within 0.5 s. |

O2 is chaotic, so its test takes three seeds. Its control changes two things, because without twins alone the surge still had a worker evicted in some seeds of earlier working copies.
No cause in that list was found to show alone in every seed, so none has a test of its own.
