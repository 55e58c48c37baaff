# N119: `takt state` showed an expired key after an upgrade

**How it showed.** The testers of the core and of the operator's tools each found it, with no fault. A key of a stopped job was null, and had a value for the same batch
after an upgrade to a longer expiry. The job itself treated it as gone.

**Cause.** The lookup judged the checkpoint by the latest code's expiry.

**Fix.** It uses the expiry that is stored with each chunk.

**Cost.** None.

**Test.** `UpgradeTest.aKeyIsShownByTheExpiryUnderWhichItsCheckpointWasTaken`.
