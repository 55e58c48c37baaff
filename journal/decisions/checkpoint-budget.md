# Checkpoints on a budget

## The pace

**Problem.** A checkpoint slowed down only in the instants in which a batch had been due for 160 ms, and hurried again after each commit. Where cores were short, it so kept batches at 220 to 260 ms for as long as it was written.
And it guessed a delta at twice the last, so it used half of its time.

The drill has four workers on three cores, and restarts one: `sim/run --workers 4 --one-machine 3 --rate 1800000 --cards 10000000 --twin off --spread all --drill calm,restart SEED`. The figures are ms of latency through the restart, for seeds 1 to 4.

| pace | p50 | worst |
| --- | --- | --- |
| before | 209 to 234 | 393, 415, 396, 464 |
| A: the delta's size is estimated from the key groups that are done | 211 to 249 | 513, 492, 453, 374 |
| it stays slow for 100 ms | 199 to 212 | 421, 376, 529, 412 |
| A, and it stays slow for 100 ms | 201 to 204 | 385, 468, 375, 552 |
| A, and for 300 ms | 183 to 197 | 427, 394, 405, 356 |
| a factor that rises in 100 ms and falls in 3 s, in place of the slowest pace | 189 to 206 | 483, 502, 511, 514 |
| A, and that factor | 160 to 169 | 421, 338, 453, 336 |
| A, and it falls in 8 s | 164 to 165 | 321, 402, 355, 362 |
| **the same, with the slowest pace while a batch is overdue** | 158 to 173 | 307, 340, 389, 360 |

Seeds 5 to 8, which played no part in the choice, then gave 366, 335, 337 and 313. Neither half gains by itself at the worst: the factor is bounded by the slowest pace, and without A that is twice too fast.

**What it costs.** A checkpoint counts later, by up to the 8 s of grace that it always had, so a loss replays more. The drill of [a freeze after a widening](../bugs/N552-freeze-after-a-widening.md) caught up in 4.6 s before, and as soon with the last but one row.

**Not built:** a fixed budget in bytes a second. No figure suits both a one-core VM and a local SSD. Checkpoints are also no rarer than before, since the promised 10 s set that.

## A growing state

`benchmarks/large-state` loaded 11.5 GB in 90 s. In the minute after, the workers wrote 380 MB a second for 20,000 changed lists, and the disk was full at 73 GB.
Each byte of a delta earned a byte of rewriting, measured against the last base. So a state that doubled was written whole, in one layer and flat out.

Now only dead bytes earn: the deltas' less what the state has grown by. Pieces are cut from the present size, which the committer estimates from its own key groups on disk. A job in memory plans as before.
`LayerPlannerTest.newKeysAreNotWrittenAgainAllAtOnce` has the case.
