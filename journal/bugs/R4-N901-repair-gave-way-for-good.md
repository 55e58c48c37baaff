# A repair gave way to a backlog for good (N901)

**Found by** [the outside check](N901-slow-retirement.md), in which `retire` had not returned after 300 s.

**Cause.** While a job is behind, a worker copies 2 MB a second, not 40. That spares a catch-up of seconds. On an overloaded cluster it never ended, so a retirement took twenty times as long, and so did the refilling of a lost disk.

**Fix.** The slow pace lasts for the first 30 s of a backlog, which is three times what promise 5 allows. To exempt only workers that leave would have left lost copies waiting.

**Cost.** A longer backlog shares its cores with a repair at full pace, until that is done.

**Test.** `RepairTest.jobsThatStayBehindSlowARepairOnlyForAWhile`. That this was the cause in the outside check is likely, and not proven.
