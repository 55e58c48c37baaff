# The same body got 422 by the other way in (U24)

**Found by** the outside check of the gateway, before c9991584.

**How it showed.** A body with spaces around its object went to ingest, and then to `/v1/decide` with the same key. It got 422, as for another body. So it did in the other order.

**Cause.** Only decide trims the body, and the key's claim has a digest of the record.

**Fix.** Each way also offers the other's record if the digests differ. Ingest did so already for CSV of earlier releases. To trim in both would have given 422 to repeats of keys from before the upgrade.

The same row of the old list has a header's name that is not UTF-8. Kafka's protocol defines that name as text, and its Java client changes it alike, so that stays.

**Test.** `DecideTest.aBodyWithSpacesAroundItIsTheSameRequestByEitherWayIn`.
