# Reading output

All figures are from a 32-core machine that other builds and clusters shared, at a load average of 20
to 50. They compare options with each other; they are not the product's speed.

## Who a reader talks to

Latency is measured until a reader sees the output, and a reader must carry on through a takeover.
So it watches the log's head in the metastore and fetches blocks from the workers. No coordinator is on
its path. Streaming through the leader was not built: it would put all output through one node, and cut
every reader at each takeover.

`takt read --batches --follow`, piped into a script, saw a batch 9 ms after its commit was sent at the
median, and 17 ms at worst, over 120 batches. That includes the metastore's own quorum write, which was
not timed apart.

Over HTTP there is no endless stream. The JDK's server learns of a vanished client only when it writes,
so a quiet output would hold a reader and its memory for good, and a stream of rows does not tell where
a batch ends. Each answer holds whole batches and names the next.

## Making text

One thread printed 39.2 million decisions in 5 to 7 s, of which 1 to 2 s is the start. A follower of
a job at 4 million records a second would have little slack. Each row below is three runs, in turn with
the row that it is compared to.

| Option | Wall time, s | Compared to, s |
| --- | --- | --- |
| eight digits at a time in one 64-bit word (2a4a06a) | 6.9, 7.4, 7.3 | digit by digit: 5.3, 6.6, 7.4 |
| four threads, a block each, writing in turn | 4.8, 4.9, 5.0 | one thread: 6.1, 6.1, 6.8 |

The first was a wrong guess. A profile did show the time in the digits, but most of the numbers are
short, and the word's chain of multiplications is as long for one digit as for eight. It was removed.
A second try (032dcdd), timed alone, took 55 to 79 ns a decision against 36 to 67.
The threads stayed. They had few idle cores to use, so the gain on a quiet machine is not known.

## A submit whose answer is lost

After a takeover, a repeated submit finds its own job and would be told that the name is taken.
Comparing the stored job with the request cannot tell it from another user's equal request, and the
source is stored only in its pinned form. So a submit carries a random token that is stored with the job.
Other changes need none: before it repeats one, the client looks in the metastore for its effect.

## Whether a node is alive

The roster says only what the leader believes, and nothing while there is no leader. An open port says
nothing of a frozen process. `takt status` has each node pass a message back to it, by the relay that
detours use, which takes a turn of the node's loop. With one metastore member frozen it took 2.3 to 2.7 s.
