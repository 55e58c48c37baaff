# A sound record was blamed for its block (T48)

**Found by** the independent test of the core, at 90a5ac5d.

**How it showed.** A `mapBlocks` function hung on record 250. The status named 207, and then 216 and 222, and each `skip` rejected a sound record for good. A timer or window that hung was shown without a name that `skip` takes.

**Cause.** The call of a block runs in its first record's frame, and the watchdog reported that frame. It also had a shorter description than a held batch has.

**Fix.** A block is reported as a block, with no offset. A timer, window or loaded result gets its key and its name for `skip`, from the code that names a held one.

| option | why not |
| --- | --- |
| Interrupt the block, and run it a record at a time | A busy loop ignores that, and a sound but slow call might swallow it and give other results. |
| List all of the block's records | It can have thousands. |

So to find the record takes an upgrade to blocks of 1, which the message says.

**Tests.** `ActivityTest`.

**The independent test of the fix** found the same in a join: a hang on a kept record named each sound partner in turn. It now names the pair, which `skip` takes. That costs a small object for each pair, and was not timed.
