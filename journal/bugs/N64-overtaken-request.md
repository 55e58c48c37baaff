# An upgrade or `set --file` that other upgrades overtook was never answered

**How it showed.** A jar or a file was slow to reach the workers. Other upgrades went through meanwhile, and retention passed its revision. The request then hung for good.

**Cause.** Workers drop a block that their trim marks have let go, and its put ended with no callback.

**Fix.** A put says when it is dropped. The request is then refused, as it would have been once stored: the job was upgraded or deleted meanwhile.

**Cost.** None.

**Test.** `ManyUpgradesTest.aRequestThatOtherUpgradesOvertakeIsRefused`.
