# One skip slowed a join for good (T66)

**Found by** the independent test of the core, at 302f286a. **State:** open; fixed for all keys but the skipped record's.

**How it showed.** A join was on time at 400,000 pairs a second. After `skip joined/...` it made 1 batch a second of the 10 that were due.

**Cause.** Such a skip never ends, and each pair paid for the JSON of both its records. We knew that, and had not timed it.

| option | why not, or why |
| --- | --- |
| Cache the names by the records' `equals` | Partners are decoded anew for each record, and a user's `equals` could give a sound record the skipped one's name. |
| Store a name with each kept record | Every join would pay, and its state would change. |
| End the skip when the record expires | An equal record may come again. |
| **Begin the name with 16 bits for the join and the key** | One look for each arriving record tells whether its pairs can be meant. |

**Cost.** With a skip in force, each record that has partners pays for the JSON of its key. The content's hash has 48 bits in place of 64, among the records of one tag.

**Left.** Each pair of that key still pays for one JSON.

**Test.** `PoisonedPairsTest.aSkipCostsThePairsOfOtherKeysNothing`.
