# N253: of two enums that were stored alike, the second replayed with other codes

**How it showed.** It was found by reading, before a release. Two states are keyed by enums with the same constants, and an upgrade reorders only the second. Once a further upgrade had replaced that revision, it was compiled again with the second enum's own codes, so its replay could not match.

**Cause.** A replaced revision keeps each description of an [enum key](K15-enum-keys-could-not-grow.md) once, and kept only the first state's name with it. Equal descriptions do not mean equal classes.

**Fix.** The description keeps the names of all its states. Repeating it for each would have used up the 16 KiB for earlier revisions much sooner.

**Test.** `EnumKeysTest.alsoIfTwoEnumsAreStoredAlike`.
