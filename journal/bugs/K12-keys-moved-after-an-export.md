# K12: a keyed sink's keys moved when `submit --from` found more partitions

**How it showed.** It was suspected from reading, and `KeyedPartitionsTest` showed it. A job fills 2 partitions by key, the topic is widened to 5, and a job goes on
from its export. Keys then go to other partitions, so a consumer may get a key's new rows before its old ones. Nothing said so.

**Cause.** A job fixes its number of partitions when it begins to publish, and takes what the topic has then. A job from an export begins anew.

**Fix.** Where an output has the key's column, the opening takes the number that the newest earlier job had in that very topic. The export lists it already, as the length of
that job's tips, so no format changes. Outputs without keys, and topics that were made anew, use all partitions.

| option | why not, or why |
| --- | --- |
| refuse at the submit | Kafka cannot take partitions away, so the only way on would be a new topic. The topic can also grow between the submit and the opening. |
| an option that accepts the move | A new topic does the same, and there a consumer knows where the old order ends. |
| keep the count | It is what the running job does when partitions are added. |

**What is left.** An export of 0dc1a56 or ef2796fd lists no tips, and one of a job that has not begun to publish lists only its forebears'. The first kind needs
`accept=unchecked_export`, and then takes the topic's count. So does a job whose page of earlier jobs is lost, which fails until an operator accepts that.

**Test.** `KeyedPartitionsTest`, with the earlier job in the pin and on a page.
