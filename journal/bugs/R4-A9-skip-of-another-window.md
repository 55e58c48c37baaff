# After an upgrade, a skip rejected another window's result

**Found by** the independent test of upgrades, at c9991584.

**How it showed.** An operator skipped a window that threw, and then upgraded to code that defines its windows in another order. A sound window with the same key and end was rejected, and the named one was written.

**Cause.** The skip of a timer, window or pair was a hash that included the number of its step's edge. Edges are numbered in the order of the definition.

**Fix.** Under semantics V5 the hash has the name of the edge's operator, which is its state's name and so outlasts upgrades. The edge of a shuffled pair goes by name too.

Ending all such skips at an upgrade would need no new semantics. But a confirmed skip would then not be applied, and the row that it named would be written.

Batches of V4 replay with their old names. A skip that waits while its job gets V5 names nothing afterwards: the window is held again under its new name, or is written if the new code takes it.

**Test.** `SkipTest.aSkipStaysWithItsWindowWhenAnUpgradeReordersThem`.
