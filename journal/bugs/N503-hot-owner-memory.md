# N503: the owner of a hot key could be sent more than its memory

**How it showed.** From reading: a worker's bound on open batches counts what it makes, and not what it gets. In the simulator, 24 workers with heaps of 8 MiB read sparse history that turns dense
with one key, while nothing is committed. The key's owner held 14.4 MB.

On real processes it was not reproduced. 12 and 20 workers with 160 MB off the heap got through such a burst, with commits going on, on five cores.

**Cause.** The window usually bounds this, since it holds a second of the busiest lane's work. After sparse input it spans thousands of batches, and only each sender's own bound is left. Those add up with the number of workers.

| option | why not, or why |
| --- | --- |
| Count received bytes at the receiver. Not built. | It could only stop the next shuffle, and one frame from each sender may hold all that they have. |
| **Each sender takes it that all others send what it does** | It needs no message. Reading stops at a quarter of a heap for one lane, which even keys hardly reach before the sender's own bound. The owner then holds 3.3 MB. |

Parcels of split keys do not count, since senders have different helpers. A sender may still pass the bound by one task, of up to 4 MB.
Where only a few of very many workers send a hot key, the bound is tighter than it need be. That was not timed.

**Test.** `FusingTest.theSendersToAHotKeyTogetherStayWithinItsOwnersMemory`. Its first forms passed without the fix: their heap was so small that the sparse batches filled it.
