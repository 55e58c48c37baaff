# `ArchiveInS3Test` failed by chance

**How it showed.** Two cases failed now and then with "The target server failed to respond (SDK Attempt Count: 3)". Repeated 25 times each, they had 6 failures.

**Wrong guess.** That the client used a pooled connection which the test's proxy had closed. Every answer did say `Connection: close`.

**Cause.** It was the test's proxy. Both cases repeat a conditional write whose answer was lost, and SeaweedFS refuses that before it reads the body.
The proxy sent the head and the body apart, and asked the server to close. A body that came after the refusal made the close a reset, and `readAllBytes` then threw away the answer that it had read.
That happened 26 times in those runs. Two in a row, after the chosen fault, used up the SDK's three tries.

**Fix.** The proxy sends a request in one write, and passes on an answer that a reset follows. The cases, their faults and their assertions are the same.
