# Latency against durability, recovery and throughput

Unless a section says otherwise: the fraud job on 16 vCPUs of a 32-vCPU VM that ran nothing else, Java 25, and one run
for each row. Times are in milliseconds.

## Fsync of output before the commit

Output could be committed from memory, and made again from lineage after a power loss. 382acbb leaves the fsync out and
still sends the copies (`-Dtakt.noOutputFsync=true`). At 4 million events a second on 8 workers with all defaults, for 22 s:

| Output is | p50 | p99 | p99.9 | worst |
| --- | --- | --- | --- | --- |
| fsynced on two workers | 116 | 182 | 227 | 246 |
| only written there | 112 | 169 | 209 | 230 |

For 4 ms at the median and 13 at p99, output that a reader was shown would survive a power loss only while the input is
still there and the user's code is deterministic. Today a breach of either stops the job and loses nothing. That weakens
a promise, so the fsync stays, and the half that would make lost output again was not built.

## How often to checkpoint

At 35b7c9f, with 2 million events a second and 10 million cards on 4 workers of 2 cores, at a load average near 30, the
busiest worker was killed just before a checkpoint counted.

| `--checkpoint` | p99 outside the fault | catch-up | worst latency |
| --- | --- | --- | --- |
| 5 s | 324 ms | 2.3 s | 1.8 s |
| 30 s | 199 ms | 12.0 s | 8.0 s |

Frequent checkpoints fill the disk that output is fsynced on. Rare ones break the promised 10 s, since a checkpoint's
writes are spread over three quarters of the interval and the replay covers both. The 5 s run was also the shorter, so
more of it ran on a cold JVM. No fixed interval suits every rate, so the default follows the time that a replay would
take. At 4 million events a second on 16 cores it chose 5 to 10 s, at 9b4da10.

At 52f0b2d the default chose 5 s at that rate, to shorten a recovery. p99 over 180 s was 207 ms, where 906d278 had 184 on
another day. The slowest batches came about every 15 s; we suspect the full checkpoints.

## Sending while the batch is open

A keyed stage needs the whole batch to order it, so only the first stage and its shuffle can move ahead of the close.
6ad0f93 runs that stage in four pieces, each as soon as its quarter of the interval is over, and either sends each piece
at once or holds all until the close. The slow source prints each record as JSON and has Jackson parse it. Each run
had 4 workers, one copy and `discard`, and was measured for 15 s, with another of them on the other 16 vCPUs.

| First stage | Binary, 4 million a second: p50, p99, cores | Slow source, 2 million: p50, p99, cores |
| --- | --- | --- |
| at the close | 104, 158, 3.15 | 119, 173, 5.33 |
| in pieces, sent at the close | 105, 160, 3.85 | 103, 161, 5.65 |
| in pieces, each sent at once | 98, 153, 3.70 | 100, 158, 5.63 |

Early sending gains 5 ms on the fraud job for a sixth more CPU, and 15 ms on a source that is made to be slow. It also
makes the first shuffle four frames in place of one, and on many machines frames are what saturates a worker. Holding
the pieces gets most of the slow source's gain with no more frames, but every source would have to cut a batch that is
still open. We kept the close (8efde52), and made [decoding](../decisions/decoding.md) quicker instead.

## Keeping the cores busy

Flat out on 4 workers, 2.0 of 16 cores were idle, and the lanes were 64 to 93% busy. One merchant has 8% of all events,
and its lane sets the pace. The first move of key groups came after 30 s, since none was made during a checkpoint.

| Option | Million a second, against the plain build beside it | Workers' cores | Kept? |
| --- | --- | --- | --- |
| six batches under way for three (cdc12ad; a busy machine, in turn) | 11.1 against 8.8 | 14.0 against 13.0 | yes |
| a batch is queued before the one before is read | 8.3 against 8.0 | 9.7 against 9.4 | yes |
| that, and ten under way | 12.2 against 11.2 | 12.5 against 11.3 | with eight |
| 32 lanes on the 16 cores (a busy machine, in turn) | 8.4 against 9.0 | 10.0 against 10.0 | no |

The host took up to a third of the VM's time in all of these, so they show a direction and no more. With the queue, and
moves that come sooner and even lanes to 3% (1f08894), lanes were 60 to 73% busy and 1.2 cores idle. A paced job does not
queue: it is better off finishing its oldest batch. The queue then met the window of 12 uncommitted batches 13% of the
time, so an unpaced job has 24.

The earlier moves uncovered a fault that flattered our own runs. Each attempt set the age of a job's first checkpoint
back to nothing, so one run of 33 s had none. We saw it in the bytes stored, and the age now counts from the job's start
(3de0333).

**A move is dear when the job is busy.** At 15 million a second, moving 9 key groups paused output for 0.6 s and made 33
batches late. So a paced job is balanced early, while a cold start's backlog makes it late anyway.

**A hot key never got its core.** With half of 8 million events a second on one merchant, a lane stayed 92% busy for 35 s.
One attempt could move 24 MB, six of its other 31 key groups, and that gained too little to be worth a pause. The busiest
lane may now give 160 MB once it is 85% busy. One move then brought it to 57%, and 12 batches were late where 111 had been.

What is left beside the lanes, at 17 million a second: the workers' loops take 1.4 cores, half of it the kernel's copies
of 42 bytes an event; the compiler 0.6, half a minute after the start; the collector 0.2 to 0.4; and all other nodes 0.4.

## Wrong guesses

- **That more lanes than cores would let the kernel do the balancing.** As much was idle as before.
- **That large batches fall out of the cache.** Batches of a quarter the size were no faster: 15.6 against 15.2 million.
- **That a tape of 1 MB would pay for itself in fewer parcels.** The loops saved 0.2 cores, and the job was no faster:
  15.6 against 16.3 million.
- **That asks resend large frames when lanes are slow.** The bytes on the sockets were those of one copy.
