# N115: after `max.message.bytes` was lowered, a request got 503 for good

**How it showed.** A tester of the connectors lowered the limit under a running coordinator. A large request with a key then got 503 on every try, also after all nodes had restarted.

**Cause.** The limit was read once, and a claim fixed its piece's number of records.

**Fix.** A piece that is refused as too large is halved until it fits, under the same producer id and sequence. The broker takes only one batch with that start, whatever its size, so racing senders cannot store two.
The claim is settled with the number of records that were stored, and the next piece begins after them. A refusal also makes later pieces smaller, and has the limit read again.

**Cost.** A few refused writes after the limit is lowered. Pieces stay small until the next coordinator leads. An earlier release does not know that a piece can be short, so it must not finish such a request.

**Test.** `AppenderTest.requestsAreStoredAfterTheTopicsLimitIsLowered` and `aWholePieceIsNotStoredAfterItsFirstPart`.
