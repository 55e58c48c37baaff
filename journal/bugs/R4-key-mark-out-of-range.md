# A table row's damaged key mark was no reported damage

**Who found it.** `RuntimeFuzzTest`, in CI.

**How it showed.** Mangled bytes of a table ended in another exception than `DamagedDataException`.

**Cause.** `KeyMatch.of` used a word from a parcel or a store as an index, unchecked.

**Fix.** c9991584 checks the word's range.

**Elsewhere.** `PanedWindows.overflowed` has a like index, which no damage reaches: `Wraps` keeps it in memory for one batch, and its only source is the constant `Place.PANE`.
`Chunks` checks its index. `PeerBroker.room` takes its index from another broker's memory, and not from stored bytes.

**Test.** `KeyMatchTest`.
