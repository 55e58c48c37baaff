# Six folders, and the field's words

**The problem.** 26 modules side by side did not draw the system, `kafka.source` had over 100 files in one package, and words such as *heir* reached users' messages.

**How.** Scripts made each step, so that they could be tried on a moving tree and run once when no branch was open. The compiler's own view of `kafka.source` said which members
another package used: 616 became public.

| question | chosen | the other way |
| --- | --- | --- |
| `model` held `takt.engine.*` | The module is now `engine-model`. | To rename the packages would break every program that uses the Java client. |
| `api` and `testkit` | They stay at the top, as the two modules that a job's author uses. | Under `testing`, the kit looked like one of Takt's own tests, and programs that copy its examples lost their path. |
| *sheet* and *cohort* | *buffer segment* and *checkpoint shard*, always in two words | A bare *segment* or *shard* already means a file of blocks, or a part of a `Sink`. |
| *stretch* | *batch range* in the engine; *period*, *log range* or *origin range* elsewhere | It had four meanings, so one new word would have kept the clash. |
| The journal | Its entries keep their words, and the index has a table of them. | |

Stored strings stay, such as the key `heir/` of a sink's claims.

**A wrong guess.** "A change of visibility changes no behaviour." Jackson writes every public `isX()` of a record as a property, so the split added two keys to the pin of a Kafka source, and no job on Kafka
could be submitted. The tree compiled and passed the linters, and the split had been tried only with those and a few tests. Three people met it within minutes. `Pins` now stores only a record's components (`PinsTest`).

**Left.** *Run*, *seal* and *piece* still have several meanings. The packages of `kafka.source` depend on each other in both directions.
