# N752: a repeat after retention got 504 for ever

**How it showed.** With `--retain 1s`, and on a stopped job whose retention was shortened, a call that had had its 200 got "the outcome is open" in place of 410. A client that follows the manual repeats it without end.

**Cause.** There were two. `BatchFinder` took a new head only with new manifests, so it missed a trim without a commit, and sent for rows that were gone. And nothing ended such a request, even once the trim was known.
Later repeats joined the stuck one. Eight that came from searches would have held all the searches of that job at that gateway.

**Fix.** The finder takes the head from every read. Work on a batch has a scope, which it ends when a head no longer keeps that batch. It does not rest while there is such work.

**Tests.** `BatchFinderTest`.
