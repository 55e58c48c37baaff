# G7: `takt bench` hid late batches from its steady figure

**How it showed.** Runs had batches of 0.5 to 0.9 s over 20 s after their last fault, and their steady figure's worst was 399 ms each time.

**Cause.** A catch-up lasted until the last late batch before the next event, so no late batch after a fault could count as steady.

**Fix.** A catch-up is over once the job has been on time for 10 s.

**Cost.** None. Earlier runs' catch-up figures may be too long, and their steady figures too good.

**Test.** `ReportTest.aStallLongAfterAFaultCountsAsSteady`.
