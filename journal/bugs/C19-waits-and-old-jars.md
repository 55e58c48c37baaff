# Commands that waited for an origin, a takeover during a long submit, and old jars

**`stop`, `set` and `upgrade` waited while a source gave no origin.** Each needed an attempt, and none starts without an origin. Such a job has run no batch, so a stop
or an upgrade now ends at once, and a value is stored after a fence alone. `UnrulyCodeTest.aJobWhoseSourceGivesNoOriginTakesEveryCommand` shows it.

**A takeover failed a long submit.** The client's 60 s ran from the request's start. They now start anew after the first try with each of five leaders.
`LeaderPatienceTest` checks that rule; no test runs a submit of over a minute.

**Old jars were never freed.** The record lists earlier revisions for `rollback --to` and for replays, which need their jars. But a jar stayed even once its revision had left that list.
Code now has a trim mark, which the leader derives from the stored record: the oldest listed revision. Jars and parameters' files are blocks of one kind, and a file in use can be older than that, so the marks also name the older
revisions that the record still refers to. A jar or file on its way into the record is stored under the latest revision or the next, and so is never below the mark.

A replaced file, or the jar of a refused upgrade, stays until its revision leaves the list. The messages with trim marks have grown by two fields. `LargeJarTest` shows that jars go, and that a file in use stays.

**The consumers' stall of 29 s** has [a page of its own](C19-stall-of-29-seconds.md).
