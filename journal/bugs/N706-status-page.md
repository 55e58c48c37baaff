# N706 to N710: the status page's faults

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| N706 | A page that was first loaded during a metastore outage never followed the leader. | A coordinator read the list of its peers only for a page, and the page's policy is fixed at its load. | Coordinators watch the list from their start. A page that got none loads again once there is one. |
| N707 | With all workers down, a job looked healthy for 20 s, and a waiting job was green. | The page drew the job after it had fetched the rejects. | It draws first, and fetches beside the polls. The table says "waiting". |
| N708 | Rejects over 600 batches old were not shown, and a huge one hid the others. | The page searched only its timeline, and read 256 K characters of rows. | The coordinator searches 20,000 batches at a call, and cuts each text short. The page goes back until it has eight. |
| N709 | After a metastore outage, late batches blamed a sound worker. | The commit window holds all workers, and the one that then began last was named. | A late start names no worker if it follows a wait about as long that named none, or opens an attempt. |
| N710 | Only 8 events, squeezed by a long job name; raw JSON for an unknown query parameter. | | The list scrolls, names are cut, and the page ignores its query. |

For N709, a first idea was to have the committer remember its stalled write. After 2 s another worker takes that task, and knows nothing of it.

**Tests.** `StatusPageTest` in Chromium, and `BlameTest`. No test loads a page from a coordinator that started during the outage.
