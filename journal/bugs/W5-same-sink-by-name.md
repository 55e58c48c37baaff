# `submit --from` repeated rows in a sink that was given by its output's name

**How it showed.** A job filled `--sink ADDRESS` past an export. A job from that export with `--sink decisions=ADDRESS` was accepted, and the topic got 150 rows for 100 records.

**Cause.** A sink keeps its progress under an id that depends on the name, so the check found an unused sink.

**Fix.** `SinkSeam` also asks the sink under each other name by which its outputs may have reached it, and refuses if that has other progress. It does not compare
addresses, of which one place can have many. Taking the other name's progress over was rejected: the exported job would not be fenced, and both could publish.

**Cost.** A submit from an export opens each sink once more for each of its outputs. A sink of the user's gets a `claim` under each of those ids.

**Test.** `SinkAcrossRevisionsTest.aSinkIsKnownAsFilledWhetherOrNotItIsGivenByItsOutput`.
