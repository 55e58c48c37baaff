# A job that an upgrade had given its watermark took no further upgrade

**How it showed.** A test of a promotion gave the live job its watermark by an upgrade. The next change to other code was refused with "A watermark is damaged, or of a version unknown to this release".

**Cause.** Once an upgrade has added or dropped the watermark, each carry ends in a count of that. The trial on recent input gave the stored carries to code that has no counts yet, and so expects none.

**Fix.** The trial takes the count off first.

**Test.** `PromotedWatermarksTest.suchAJobTakesAnOrdinaryUpgradeToo`.
