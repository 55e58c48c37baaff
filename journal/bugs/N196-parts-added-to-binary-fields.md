# N196: An upgrade that added a part to a nested binary record misread waiting records

**How it showed.** A tester of the connectors gave a list's records one more field, on a binary topic. The upgrade was accepted, and a waiting record's quantities `[1,
3]` became `[3]`.

**Cause.** The check of [N128](N128-binary-fields-moved.md) asked only that each earlier fact of the layout still held. A new part only adds facts, yet moves all that
follows it.

**Fix.** `BinaryLayout.requireSuccession` also refuses a new fact within an earlier field, but for an enum's new constant.

**Cost.** Such an upgrade needs a new topic, as the manual said already.

**Test.** `InputFieldsTest.aBinaryRecordKeepsItsTypesItsPartsAndItsConstants`.
