# Tokens with less power than the secret

**The problem.** Prometheus and every sender of input held the cluster's secret, with which they could submit a jar and so run any code. A gateway checks a token 20,000 times a second, on many nodes, so the check may not wait for another node.

| option | why, or why not |
| --- | --- |
| A signed text that names its power, and a list of the revoked | It needs no read to be accepted. But a node that has never read the list accepts a revoked one, nobody can list what was issued, and the list only grows. |
| Signed texts that expire | Somebody must renew them, and a gateway that misses it declines every payment. |
| Ask the metastore for each request | Revocation is immediate, but each call costs a round trip, and an election refuses all calls. |
| **Random texts, whose digests are one entry that every node follows** | A check is one HMAC and a look-up. A node that knows nothing accepts nothing. |

None of the others was built or timed.

## Choices

- **The client writes the entry,** on the version that it read. A stale leader cannot undo that, so no fence is needed, and a token can be revoked while no coordinator leads. The client has the secret, and could write it anyway.
- **A list counts for 10 s from when it was asked for,** not from its answer, so a frozen node does not wake up with a fresh one. That bounds a revoked token's life, and outlasts an election of the metastore.
- **`/metrics` is the one exception.** `takt_job_waiting` is how an operator hears that the metastore is away. A node that starts during such an outage still refuses, and Prometheus then shows it as down.
- **The digest is keyed with the secret.** Whoever stole the secret could have made tokens, so a new secret must end them.
- **A sender's token names a job and not its id,** so that a gateway survives a job that is submitted again.

## A trap

The status page asks for a text with which it can follow the leader, and that text follows from the secret alone. Handed to a reader's token, it would have outlived the revocation. A token now gets itself back (`TokensTest`).
