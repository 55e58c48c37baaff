# A broker took three restarts to mend its old segments

## How it showed

`DurabilityTest.nothingAcknowledgedIsLostWhenOldSegmentsAreDamaged` failed once on a crowded machine: one of twelve damaged segments was not mended after 10 s.
Nothing was lost or served wrong.

## The cause

The patrol restarted Kafka at the first damage that it met, and then began a new round in a new random order. If another broker was restarting just then, it waited
10 s before it asked again. So the time to mend several segments was a matter of luck.

## The fix

When damage shows, the patrol reads up to 256 MiB more at once, so that one restart mends what it finds. It raises the alarm again as soon as all brokers serve.

## What it cost

The first restart comes later by that reading, which was not timed.

## The test

That one, unchanged. It depends on the patrol's random order, so it does not always fail without the fix.
