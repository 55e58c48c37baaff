# Pairs or twins

**The question.** Both give a job a second copy of everything. Twins were released, and pairs were new and had met few faults. Keeping both would have doubled every later change to commits, checkpoints and recovery, so one had to go.
We had set two conditions for pairs: an independent check of clients' records under faults, and a win over twins that are in step, on the same machines.

## The evidence

Each figure is of one run. [The run on 248](../measurements/pairs-on-248-machines.md) and [the first on 600](../measurements/where-the-time-goes.md) have the settings.

| | twins | hedged pairs | eager pairs |
| --- | --- | --- | --- |
| 248 machines, a worker's load on 600: calm p99 to the rows | 452 ms, in step | 297 ms | 463 ms |
| ten stall every 2 s: late of 320 | 77 | 0 | 71 |
| ten freeze, and ten die: late of 600, and the worst row | 122, 3.4 s | 108, 0.9 s | 148, 1.0 s |
| two die: caught up after | 24 s | 9.1 s | 10.2 s |
| 248 machines, 2.4 times that load: calm p99 | 631 ms, with no twin by then | 3,021 ms, before their last fixes | not run |
| 600 machines at e53e70ba: close to commit, p50 and p99 | 822 and 1,515 ms, with no twin by then | 326 and 1,357 ms | not run |
| the worst row under faults there | 29 s, and growing | 1.6 s, or 5.7 s for a whole pair | |
| bare traffic on those 600, p50 and p99 | 64 and 127 ms | 50 and 55 ms | not run |

Only the first four rows have twins that had been in step. On 600 they were for 2 s: six cold workers were left out, and the second twin never came back. So that run compares the products, and not the designs at their best.
The bare traffic does, and there a twin's tail is twice a pair's.

[The independent check](../measurements/R5-independent-tests-of-pairs.md) found every row right on real processes. It was not enough: [a review](pairs-review.md) and the simulator's storms then found three wrong answers, which were fixed before the default changed.
[A second review](../measurements/R5-review-of-the-speed-ups.md) found a fault of joins afterwards.

## The options

| option | verdict |
| --- | --- |
| Twins, mended: keep a halted twin until it is repaired, and pace its load | They would catch up sooner, but a batch would still need every worker of one half. Ten stalls at once strike both. |
| Eager pairs, which send every frame to both members | They win on bare traffic and lose in Takt, whose machines have less time for twice the messages. Deleted. |
| Both, with a switch | Every fault of either would need a test of each. |
| Hedged pairs alone | Chosen. e53e70ba is the last commit that we measured with all three, and 05b614f9 removed the other two. |

## What it cost

- A move of key groups pauses the job, where one twin went on while the other moved.
- Impure code can commit some batches before the partners' digests meet. A twin committed only after earlier batches had matched.
- Twins replaced a worker that stutters. Pairs hide it and keep it, so its partner's loss makes batches late.
- A lone member cannot be left out, so a place is as slow as its quicker machine. The leader must therefore [know which machines are quick](pairs-under-faults.md).

## Wrong guesses

- **That a worker's load on 600 could stand in for 600.** The same build had a warm p50 of 84 ms on 170 machines and 326 on 600. With 294 pairs by lot, about six have two slow machines, and every batch waits for those. The hosts were busier too.
- **That pairs need no judgement of machines.** They hide a machine that is slow for a moment, and not two that are slow for good.

[The second run on 600](../measurements/where-the-time-goes.md) has what pairs then reached, and the gates that they still miss.
