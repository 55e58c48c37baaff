# N40: a keyed CSV request that was repeated across an upgrade was refused

**How it showed.** By reading. A request that ef2796fd had stored got 422 from this release, if the job had been upgraded, a cell ended in a Unicode space, or a row had only blanks
in quotes. One whose header the present fields refuse, as `Fee %` beside an optional `fee`, got 400, also after an upgrade of the job alone. A client that believes either answer sends the rows again under a new key.

**Cause.** ef2796fd noted the digest of the records that it made of the body. This release worked that digest out with its own reader, and only as for a job without upgrades. And a body was converted before its key was looked at.

**Fix.** `FormerCsvBody` makes the records as ef2796fd did, for a job with and without upgrades. On 168,404 random bodies that ef2796fd's own classes took, it gave the same bytes. In 5,591 of them
the two releases count other rows as blank, so a repeat goes by the count of the release that began it. Records are made only if some are still to be stored.

A repeat of a body with an open quote still gets 400. ef2796fd lost rows of it ([L3](L3-open-quote.md)), so the first answer was false.

**Cost.** A second, frozen CSV reader, which runs only when a known key has another digest.

**Tests.** `FormerCsvBodyTest`, `AppenderTest.aRepeatIsKnownByItsContentThoughItsRecordsHaveChanged` and `IngestUpgradesTest.aRepeatGetsItsFirstAnswerThoughTheNewFieldsRefuseItsHeader`.
