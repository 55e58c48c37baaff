# N736: a skip in a held heir barred every later heir

**How it showed.** The new machines lacked something that the job's code needs, so the heir was held at a record that its forebear had scored. `waiting_for` offered `takt skip`, and the heir took it.
It then failed at that batch's digest, and said to submit again. But the skip was in the archive, and none can be taken back. An heir on sound machines failed at the same batch.

**Cause.** An heir takes no change in its forebear's batches, but a held or failed one was exempt. It must be, if the forebear was stuck at the same record.

| when may a stuck heir take a change? | why, or why not |
| --- | --- |
| Once its takeover has compared the whole listing | A failed job publishes nothing, so one that fails where its forebear did may never get there. |
| Beyond the listing's end at the submit | A forebear that still runs lists more. |
| At once, without storing it in the archive | Callers would get rows that the next heir makes otherwise. |
| **If no sink lists its next batch now** | Chosen. It costs a read of each listing, and needs the sinks in reach. |

**Left (N615).** Rows run up to 5 s of batches ahead of the listing, and callers may have seen more. Nothing tells that a forebear has passed such a batch. [The fence](N723-fence-in-the-cuts.md) has since ended that.

**Tests.** `HeirTest` has the refusal, a change beyond the listing, and N615.
