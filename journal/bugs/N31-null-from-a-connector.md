# A null from a connector ended every coordinator

**How it showed.** A jar's source returned null from `pin`, or had a null in its `identity`. The leader ended as it encoded the job's record, the client tried the next one, and that ended too.

**Cause.** The connector's answers were first encoded on the loop, before there was a job whose scope could contain the exception.

**Fix.** The thread that runs the job's code for a submit, an upgrade or a reconnect also encodes what is to be stored, and refuses the request if it cannot.

Two related holes were closed with it. The leader asked a jar for its `facts` without watching for a crash of that jar; no test shows that. And an exception on the loop during a request about a job
that does not run, such as a damaged head, left the request without an answer. It is now refused with that exception.

**Cost.** One more encoding for each such request.

**Tests.** `UnrulyCodeTest.aSourceThatAnswersNullIsRefused` and `aLoginThatIsPinnedAsNullIsRefused`, and the upgrade in `ContainmentTest.aHeadThatTheLeaderCannotReadFailsItsJob`.
