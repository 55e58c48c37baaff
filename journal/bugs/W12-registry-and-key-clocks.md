# W12: a lagging registry rejected good records, and a slow clock stored a key twice

**How it showed.** With the registry's server that had a schema down, and another lagging, the records were rejected for ever. After a takeover from a coordinator
whose clock was 13 h slow, a repeated request was stored again.

**Cause.** One server's "no such schema" outweighed another's silence, and that ruling is final. Claims aged by the times that their writers gave them.

**Fix.** A schema is absent only if every server says so; otherwise the batch waits. The topic of keys has `LogAppendTime`, and claims age by that. A topic of
an earlier release gets the setting when it is first used. Where Takt may not alter it, the coordinators' clocks still count, and the log says so.

That moved the fault to the brokers: a new leader of that topic whose clock was 13 h fast had every key forgotten, just when requests are sent again. So a claim
is now old only if both clocks say so. A wrong clock can then only keep a key for longer. The topic's own retention of a day still went by one broker's clock, and a new coordinator knows only what is left there.
So it is now kept by size alone, at up to 320 MB.

**Cost.** While a registry's server is down, a record with an id that no other server knows holds its job up, and a submit to a topic without a schema is refused.

**Tests.** `MisfitsTest.aSchemaIsAbsentOnlyIfEveryServerSaysSo`, `AppenderTest.aKeyOutlastsAWriterWithAWrongClock`, `AppenderTest.noBrokerDeletesKeysByItsClockAlone`, `ClaimsTest.oneClockThatJumpsMakesNoClaimOld`.
