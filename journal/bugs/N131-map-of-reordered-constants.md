# N131: a stored map kept the old order of its enum keys

**How it showed.** A tester of the core found it by reading. After an upgrade had reordered an enum's constants, a map in a key's state was read in the
old order until it was next written.

**Cause.** A migration matches constants by name, and leaves a map's entries where they are.

**Fix.** From semantics V3, a map with enum keys is sorted as it is read. Sorting in the migration would have missed the maps that an earlier release
has migrated already.

**Cost.** Reading such a map sorts and copies it.

**Test.** `UpgradeTest.aStoredMapIsReadInTheNewOrderOfItsConstants`, under V2 and V3.
