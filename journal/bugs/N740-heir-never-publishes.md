# N740: the heir of a cancelled job never published

**How it showed.** Two heirs in a row committed batches and waited for their sinks for good, with a new claim every two seconds. A run with SeaweedFS and Kafka showed it, and then the simulator.

**Cause.** The archived progress had the listing's end ahead of its mark. The takeover read from that end, found nothing, and set out to publish a batch that was listed already. That added no entry, so it began again.
With later entries it got through, but left the batches in between unchecked.

**Fix.** It reads from the mark. That has no offset, so it goes back by the entries in between, and twice as far whenever that was too little. The stuck heir then filled its sinks exactly.

**Test.** `HeirTest.alsoIfItsForebearWasCancelled`.
