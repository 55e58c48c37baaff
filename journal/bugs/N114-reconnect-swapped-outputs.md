# N114: `reconnect` swapped a sink's outputs after an upgrade

**How it showed.** A tester of the connectors found it, with no fault. A jar's sink listed its tables in `pin`. After an upgrade that reordered or dropped outputs, and a
`reconnect`, each output's rows went to another's table.

**Cause.** `repin` was told of the current code's outputs, and `open` and `write` of all that the sink has had, in their first order.

**Fix.** `repin` gets the job's stored outputs too. A `reconnect` is refused if those change while it is checked.

**Cost.** None.

**Test.** `ChangedSinkTest`, whose sink refuses to open with other outputs than it was pinned for.
