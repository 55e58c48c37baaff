# L15: a read in HTTP/1.0 that was cut looked whole

**How it showed.** A worker died during a read. The client got 200 and an orderly end after 780,000 of 12 million rows, and `Takt-Next-Batch` pointed past all.

**Cause.** A streamed answer shows a cut by its missing last chunk. HTTP/1.0 has no chunks, and ends every such answer by closing.

**Fix.** `Request.stream` refuses HTTP/1.0 with 505. Stating a length would need the whole answer first, which has no bound. No error carries `Takt-Next-Batch` any more.

**Cost.** A proxy that speaks HTTP/1.0, as nginx does by default, must be set to 1.1 for rows and batches.

**Test.** `GuardsTest.anAnswerThatMayBreakOffIsRefusedInHttp10`.
