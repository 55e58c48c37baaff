# Slow senders shut out other jobs, and a new token got 401 (B4)

**Found by** the independent test of the gateway, at c9991584.

## Slow senders

**How it showed.** 64 senders of one job uploaded at 1 KB a second, and every request for another job got 429.

**Cause.** A request took one of the 64 places and read its whole body before it counted for its job. A refused one also kept a thread until its body had come.

**Fix.** A request counts by the name in its path, before its body is read. A refusal is sent at once, and the connection drains the body without a thread, for 10 s.
Two jobs with 32 slow senders each still fill the places, as the documented limits say.

**Test.** `GuardsTest.oneJobsSlowSendersLeaveAnotherItsPlaces`, with more senders than the server has threads for input.

## New tokens

**How it showed.** A gateway that had been cut off from the metastore for under 10 s gave a new token 401, which clients take as final.

**Cause.** It judged every token by its last list.

| option | verdict |
| --- | --- |
| 401 only if the list is a second old | A token can be made and used within that second. |
| Read the list again for each unknown token | Anybody could then hold threads, or crowd the metastore. |
| 429 at a token's first sight, and 401 after the next list | A revoked token would get 429 after each restart. |
| **The token names the first version of the list that has it, under the cluster's seal** | Chosen. The text is as long as before, with 192 random bits for 256. |

**Cost.** After a restore of the metastore, a token that was made since the backup gets 429 or 503, not 401. The message names that cause.

**Test.** `BearersTest.aNodeThatMayHaveMissedANewTokenDoesNotRefuseItForGood`. As a marked test it had used a made-up text, and it now uses one of the real form.
