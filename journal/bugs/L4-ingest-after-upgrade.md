# L4: after an upgrade, HTTP ingest dropped, swapped or retyped columns

**How it showed.** An upgrade added `fee`, and a body's 25 was read as 0. On a CSV topic, an upgrade that reordered two fields turned
"11 pays 22" into "22 pays 11". A new text field's `01234` was stored as a number. A repeat with the same key got 422.

**Cause.** Ingest turned CSV into records by the fields at submit, and guessed at other columns if the revision was above 0. It took that
revision from the record of the attempt's start. A key's digest covered the converted records.

**Fix.**

- Each revision stores its input's fields (`Code.inputFields`), and ingest uses the latest one's (`FieldsInForce`). While two revisions with
  different fields may read a record, CSV gets 429.
- A record can wait in the topic across an upgrade. So JSON always gets the other columns too, in a form that changes no text. A CSV topic
  cannot hold them, and there an upgrade or a submit from an export that moves a field is refused. So is one that gives a cell to a field
  of another name, which read a waiting `payee` as `fee`. A mere rename looks the same, and keeps its input's name with `@Named`.
  Two upgrades got round that, of which the first dropped the last field and the second added another. So a revision also stores the cells that earlier ones had beyond its own, which are never free again.
- A key's digest covers the CSV body. A claim of an earlier release is still matched, by [the records as that release made
  them](N40-repeat-across-the-release.md). A repeat of a begun request is answered even if the new revision would refuse its body.

I considered storing the other columns as marked text that the JSON decoder reads by CSV's rules. That would need no guess, but puts a private
convention in users' topics. With the guess, `90210` without quotes that waits for a revision with a text field is a reject, which names it.

**Cost.** The job's record grows by the fields. JSON topics hold the columns that were dropped before. CSV gets 429 for about a second of an upgrade
that changes the fields, and for a job that an earlier release upgraded, until it runs. Reordering a CSV topic's fields is no longer possible.

**Tests.** `IngestUpgradesTest`, `InputFieldsTest`, `BodiesTest.aColumnThatNoFieldReadsKeepsItsText`, `AppenderTest.aRepeatIsKnownByItsContentThoughItsRecordsHaveChanged`.
