# Shuffle routing

**Problem.** Every batch needs every worker, twice. On 600 one-core machines the number of messages, and the slowest link,
decide the latency.

## What was known first

A program with no job logic sent one batch's traffic on 600 VMs. Times run from a batch's close to its commit.

| 25 x 24 grid | p50 | p99 | batches over 300 ms |
| --- | --- | --- | --- |
| plain, two runs | 33 ms | 559 and 203 ms | 17 of 810 |
| asking through a third worker after 25 ms, two runs | 33 and 38 ms | 124 and 114 ms | none of 810 |

A message cost about 100 µs, so direct delivery among 600 would take more than each worker's core. Single links stalled
for 100 to 600 ms, several times a minute. Asking without backing off took 20 to 80% of a core. In a grid of three
dimensions, some of the new links never opened. On 36 VMs, direct delivery took 12 to 14 ms and a 6 x 6 grid 9 ms.

## What we built

- **One code path.** Direct delivery is a grid of one row, used up to 24 workers. That limit is a guess from the 36-VM
  figures.
- **A hole is covered by its row.** The first hop then uses open links, and one worker opens a column's worth of new ones.
  Sending that row's parcels column first would need no new link, but some 1,000 more frames a shuffle at 600, and
  fails when two holes meet.
- **No acknowledgements.** In an all-to-all exchange the answer to the second shuffle would ride on a frame 100 ms later,
  or double the messages. So the receiver asks, and the sender keeps frames until the commit.
- **Asking backs off.** It starts at 25 ms only if at most a quarter of the frames are missing, since a late worker makes
  everyone wait for everyone. A sender answers "not yet" only after 150 ms, when the answer is needed to show that it lives.
- **Two paths only on evidence.** After a frame was really missed, small frames go both ways for a second.

## Numbers

| | frames a shuffle | close to commit, p50 and p99 |
| --- | --- | --- |
| 30 one-core VMs, 200,000 events a second | | 32 and 86 ms |
| 96 one-core VMs, 4 million a second | | 43 and 127 ms |
| the same 96, the bare program with detours | | 28 and 91 ms |
| 600 stand-ins, counted from their routes | 28,200 | |

## Not tried

We could not get 600 machines, and on 96 no link stalled for long: in 310 s one batch took over 200 ms. So detours are
shown to work only in the simulator, with stalls like the measured ones, and by one link cut between two of 30 machines, which
made no batch late. Always sending small frames by two paths, and three dimensions, are not built.
