# Brokers served without their note (R4-D10)

**How it showed.** Brokers that could not write `served-HOST-PORT` served anyway. If all their disks were lost and the folder had become writable, they began a new cluster. A broker that was given the metastore's address and `TAKT_KEYS` had no note at all.

**Cause.** [The first fix](R4-D10-read-only-folder-hides-lost-disks.md) refused only empty disks.

**Fix.** Nothing is acknowledged before the note exists. A broker that cannot write it does not start Kafka. One that can turns clients away until it has. `TAKT_KEYS` counts as the folder, and a broker with neither is refused.

| option | why not |
| --- | --- |
| Write the note before Kafka starts | A crash in between would report a loss in a new cluster. |
| Only turn clients away | The broker would be elected, and stall its partitions. |

**Cost.** A broker whose folder is read-only, and has no note, waits at its upgrade.

**Test.** `LostMetadataTest.norOnFullOnesSoThatALaterLossIsNamed`.
