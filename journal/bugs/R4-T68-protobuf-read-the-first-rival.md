# An earlier release's jar read Protobuf's `id` for `_id` (T68)

**Found by** the independent test of clients and connectors, at 302f286a.

**How it showed.** A message declared `id` before `_id`. The component `_id` got the first, while Avro gave the second.

**Cause.** Under tolerant rules both fields are named for the component. The rule for names chose the right one, but the reader took the first of the rivals.

**Fix.** It reads the chosen one.

**Test.** `MisfitsTest.aComponentReadsTheFieldOfItsVeryNameWhereverThatStands`.
