# N122: a Java reader that had been interrupted ended early

**How it showed.** A tester of the connectors found it, with no fault. A program caught the interrupt and went on with the same `JobReader`. It got 200 of 1,000 rows, and
then the end.

**Cause.** The reader counted a piece of rows before it waited for it. It then met that piece where a batch should begin, and took it for the end.

**Fix.** It counts a piece once it has it.

**Cost.** None.

**Test.** `ModelTest.aReaderThatWasInterruptedGoesOnWhereItWas`.
