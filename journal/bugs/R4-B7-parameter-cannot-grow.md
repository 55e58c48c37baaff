# B7: an upgrade could not extend a parameter

**Found by** the independent test of a user's tasks. **State:** fixed.

**How it showed.** An upgrade that added a field or an enum constant to a parameter was refused, though the manual allows both.

**Cause.** `JobShape` demanded an equal type, and the stored JSON had to have every field.

**Fix.** A parameter's type goes through `Shapes.checkGrowth`, as a state's does. From `Semantics.V5` on, a stored value may lack fields, which are then zero or null, or have dropped ones. A new `set` must still be exact.
The job's own check sees the widened value at the upgrade, and can refuse it.

To rewrite the stored value was the other way. Earlier batches need the old one, so each upgrade would add a value, and a live upgrade would have to switch both at one batch.

**Cost.** A dropped field stays in the stored JSON until the next `set`, so it has its value again if the field returns before that.

**Tests.** `JobDriverTest.anUpgradeAddsAFieldToAParameter` and `aParameterGrowsAsAStateDoes`.
