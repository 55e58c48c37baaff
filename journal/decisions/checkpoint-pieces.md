# Checkpoints that follow the changes

**Problem.** Every eighth checkpoint was full, and so was one every 5 minutes. With 32 GB of state of which 1% changes between two checkpoints, that is 13 times the bytes that change.
No checkpoint counts during the minutes that a full one takes, so a loss then replays all of that time.

## Options

The ratios are bytes written over bytes changed, calculated for that job. Only the last was built.

| option | ratio | why not |
| --- | --- | --- |
| More deltas between full layers | 2 | The full layer still takes minutes. |
| Each side has its own chain, and checkpoints take turns | 3 to 4 | Every change is written to both sides. A job whose deltas are a third of its state would write more than before. |
| Each key group merges its own runs, in tiers | about 4 | Trim marks would have to name runs by key group, in every message of the committer. |
| Each key group changes sides when it is due | 2 | At any batch some key groups lie on each side, so after three lost disks no batch is whole: [K1](../bugs/K1-three-disks-took-both-sides.md) again. |
| **All key groups go to the other side, a piece at a time** | 2 | |

The chosen design is the old full layer, stretched over many checkpoints that all count. When the last piece is written, the checkpoint lies on one side, and the state from before the first piece becomes the older checkpoint, on the other.
In between, a loss on the new side falls back on the layers before the first piece, and one on the old side on the older checkpoint. So no chunk is named from both sides, and trim marks still say "all before batch N",
though [the plan](protocol-4.md#state-and-the-archive) expected both to change. An archive can copy the layers as they are.

Where less than a piece changes in seven checkpoints, the list of layers would grow without end. Entries have the batch of their last write, so lanes can write a delta since any earlier layer, which replaces those after it.
They must keep removed keys for that long, so only layers that are marked *loose* can be replaced, and none is where a full layer is cheap.

## Numbers

From `LayerPlannerTest`, which runs the planner on 2,000 checkpoints in which no key changes twice. "Before" is calculated.

| state | changed a checkpoint | ratio before | now | the log's head |
| --- | --- | --- | --- | --- |
| 128 pieces | 25% | 1.6 | 1.5 | 0.5 KB |
| 128 pieces | 1% | 13.4 | 2.0 | 5.9 KB |
| 128 pieces | 0.1% | 126 | 4.0 | 7.4 KB |
| 4 pieces | 1% | 13.4 | 3.6 | 0.6 KB |
| 1 piece | 1% | 13.4 | 5.8 | 0.3 KB |

The second row is the gain of pieces by themselves, and the last that of replacing deltas by itself. Real blocks have longer names, so a real head is about half as large again.

## What it costs, and what is left

- The fallback is up to two bases old: hours for a large state that changes slowly. Input is held for as long.
- A base that was written in pieces has deltas in its layers that it does not need, so it takes up to twice the room.
- Each commit writes the head, with its lists of layers. If that ever shows, the lists belong in a block.
- A checkpoint after an upgrade of the state, an import or a possible loss is still full, in one go.
- A delta still looks at the stamp of each entry in memory. On disk it reads only newer runs.
- **The built-in job on 600 machines gains nothing.** We had guessed that its full layers were the waste. But by our estimate each of its deltas has a sixth of the state or more, so the full layers add under two thirds. Only rarer checkpoints would help there, at the price of a longer replay.
