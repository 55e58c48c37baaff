# N37: a write went over a new connection without a look

**How it showed.** By reading, and then in a test: a connection ended with a request unanswered, and the next one took a write for an end that only the old one had confirmed.
A broker that was restarted in between, and had lost the job's rows, would take any sequence. The topic would then have a gap that cannot be filled.

**Cause.** `TopicLink` gave a connection a new number if it found it ended after a poll. But [a detour](C11-leader-out-of-reach.md) made `leader` ask whether a broker is ready, which connects,
and the message about the unanswered request calls that within the poll. If the thread paused there for longer than `reconnect.backoff.ms`, 50 ms by default, the end was never seen.

**Fix.** The wire numbers each connection as its selector begins it, so it no longer matters who connects, or when.

**Cost.** None.

**Test.** `TopicLinkTest`, in which a backoff of zero stands in for the pause.
