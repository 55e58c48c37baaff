# N960: busy holders looked like a lost block

**How it showed.** On [eight large workers](../measurements/hundred-machines.md#the-sixth-question), with no fault, a sink was 7 s behind. Every worker then spent a quarter of a core on making 115 batches again from the input,
which it fetched from the brokers that were already the bound. A profile showed it; only one worker's log had a line about it.

**The cause.** A get took a block for lost if nobody claimed it within two rounds of search, a few hundred milliseconds, and any one worker had denied it. A worker always asks itself first, so one
that is no holder always has that denial. Holders with full links were thus taken for empty ones. We infer this from the code and reproduce it in a test; the run's logs do not name the reader.

**The fix.** Silence is no denial: output is made again only once every holder that is up has denied it. A holder now answers a search with a denial, so a lost answer is repeated. One that stays silent is
declared down, and is then no holder.

A longer timer would have slowed every real remake, and still failed under a longer overload. Denials from all workers would cost 600 answers a round. The list of missing blocks still
goes by silence, since a reader that is cut off from all workers must be told what it waits for.

**The tests** are `PutAndGetTest`'s `outputIsNotMadeAgainBecauseItsHoldersAreBusy`, which fails without the fix, and `outputIsMadeAgainOnceTheLastHolderDeniesIt`.
