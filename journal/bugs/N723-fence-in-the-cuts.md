# N723 and N615: a fence on the forebear's commits

**How it showed.** In the outside check, [a woken cluster committed 19 batches with its old parameter](../measurements/outside-check-of-the-gateway.md#after-the-testers-fixes), and gave one key a second answer.
In the simulator, a stuck heir took a change in a batch that its forebear had passed (N615).

**Cause.** An heir waited on guesses of how far its forebear had come: its own submit and 2 s, and 5 s of batches beyond the sink's listing. Nothing bounded the forebear's commits. A stuck heir was exempt even from the guesses.

## The invariant

A job uses no cut that was stored after a *deed* that names it as a forebear. An heir takes a change only once it has committed a cut that needed a seal from after its deed.

Every commit needs the cut of partition 0, and its reader goes through log 0 of the topic of cuts in order. It learns of a foreign record from the offset of its own next append. So one record is the whole fence, and a batch makes no further request.
A forebear that is behind follows the cuts before the deed. Those batches are the heir's too.

| fence | why, or why not |
| --- | --- |
| A lease from the store | Commits would wait for the store, and rest on clocks. |
| The job reserves batches ahead, in a log of its own | It would tell how far this job came, and not any job on the topic. But every job with an archive would get one more way to stall, and its reservation would outlast a hold. |
| The generation in every entry | It could not expire. But it needs a new version of the entry, which would stop an earlier release's jobs on that topic, and an id for the line, which copies do not share. |
| A deed in every log | No commit can do without log 0. |
| **A deed in log 0** | Chosen. Earlier releases pass it over. Only this was built, so the others have no numbers. |

**Wrong guess: the fence is a batch number.** The cap ends many batches under one seal, so a forebear in a backlog commits on without reading the log. The heir therefore goes by the mark of its last cut, which names the batch that the seals had to reach.
`DeedLogTest` has that case.

The heir reads how far the seals reach after its deed is stored and before its first attempt, and keeps that in the metastore. Read later, it would count the heir's own seals, and a bad record from the outage could never be skipped.

**The gateway.** A forebear's committed rows are now right. But an heir that has failed at a digest has wrong ones, so no failed job with an archive answers a repeat. It gives 503, since 409 says that nothing is stored.

## What it costs

- **A job that was held when its cluster was lost** has cut the held batch, and nothing tells its heir that it never got past. So has an heir that was held and deleted, and so has any other job on the topic. The heir refuses the skip.
  The way on is the operator's word, `accept=other_answers`, and [N736's check](N736-stuck-heir-spoils-its-archive.md) of the listing still applies then.
- The 2 s for clocks are gone, and with stored cuts so are both waits. Rows still stay within 5 s of batches of the listing: that is the sink's own fence, and the only one for other sources.

## Left

- **N821.** A source without stored cuts has no place for a deed. Its forebear commits until the store or the sink stops it.
- If the topic of cuts is deleted, the deed is missing for up to a minute. A forebear that wakes then fails over lost cuts, unless it accepts those or the rescued ones reach back to it.
- A stopped heir repeats no deed, so its last one expires with the cuts.

**Tests.** `AnsweredBatchesTest`, `HeirTest`, `DeedLogTest` on a broker, and `HeirsOnKafkaTest` on real processes. The last also runs heirs with Avro and Protobuf across upgrades, which found nothing.
