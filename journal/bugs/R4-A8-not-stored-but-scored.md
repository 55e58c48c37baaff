# A caller heard "not stored", and the record was scored

**Found by** the independent test of the gateway, at c9991584.

**How it showed.** A job was deleted and submitted again under calls. Over 100 got 404 with `isOpen()` false, and the new job scored them. Apart from that, the manual's Python function
raised "nothing was stored" for a 409 that followed a 504.

**Cause.** `Decisions` ended its waiting calls with 404, though it sees only records that are in the topic. The Python function forgot its earlier tries.

**Fix.** Those calls get 503, so a repeat gets the next job's decision. If there is none, the repeat gets 404, and Java's client still reports an open outcome. The Python function
goes on after an open try, and ends with its `TimeoutError`. The manual's table now speaks of one try.

**Cost.** In Python, a lasting refusal after an open try takes the call's whole patience.

**Test.** `DecideTest.aCallWhoseJobIsDeletedStaysOpen`. The Python function has none in the build.
