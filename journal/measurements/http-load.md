# Crowds and large jars at the HTTP API

All figures are one run each, of a local cluster on 3 cores of a busy machine, with the fraud job at 500 records a second.

## Requests that wait

**The problem.** The JDK's server holds a thread for each request, and had 256 for all. It also cannot tell that a client has gone. So
requests that waited out an outage kept their threads, and their turns at reading rows, for an hour.

| | 0dc1a56 | now |
| --- | --- | --- |
| `/health` beside 300, or 1,000, long polls | connection reset | 7 ms at worst |
| 300 clients that follow an output for 10 s | 1,132 answers and 23,075 resets | 1,733 answers and no error |
| a read that needs no worker, after five that were abandoned while all workers were frozen | 503 after 10 s | 200 after 6 ms |

| option | verdict |
| --- | --- |
| Park a long poll without a thread | Not built. The JDK's server cuts a connection only when a handler throws on its own thread, and a broken answer must not look whole. |
| Move to Netty's HTTP server | Not built. It would see clients leave, but every handler blocks, so the threads would stay. |
| More threads, in shares by kind of request | Chosen. A parked thread costs little. What was costly is that each long poll asked the metastore 200 times a second; now one thread asks for all. |

A starved read ends after 4 s, just before the status page gives up on it, so an open page holds one turn at most.

With 300 followers, another read of rows waited up to 2.2 s, since four are sent at a time.

## Large jars

Six jars of 120 MiB were submitted at once to four workers. There were two faults, and the first hid the second.

| step | outcome | the running job's worst commit |
| --- | --- | --- |
| each body read whole, then parsed | The leader ran out of heap, and all six submits failed. | |
| parsed as it arrives, one large body at a time | All six ran. A sound worker was declared down. | 1,752 ms after its close |
| the jar also stored and fetched in blocks of 2 MiB, one after the other | All six ran, within 13 s. Nobody was declared down. | 178 ms |

A block is one message, so pings and frames waited behind 120 MiB on the same link, and the worker's loop then copied all of it.
A longer patience for pings would have cost every real freeze that time.

All of a jar's blocks are on one shelf. Spreading them would share out the serving, but a jar cannot be made again, and would then be
lost with any of 60 sets of holders.
