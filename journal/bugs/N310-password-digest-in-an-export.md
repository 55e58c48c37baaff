# N310: an export had a digest of a decoder's password

**How it showed.** A new job with `decoder.password=...`, as the manual of 721f7938 has it, exported 8 bytes of PBKDF2 of that password, beside the salt. Whoever had the export could try out passwords.
721f7938 left such options out. No release had the fault: it came with the second fix of [N170](N170-export-with-another-decoder.md), whose entry admitted it.

**Cause.** Only jobs that an earlier release had submitted kept their logins out. But the scripts and `config` files of those jobs go on submitting new ones, and nothing tells their users to mark anything.

| option | why not |
| --- | --- |
| Refuse an unmarked login at the submit | It stops addresses that follow the old manual, for a fault that shows only at an export. |
| A digest of a few bits | It still sorts out wrong guesses, and lets some changed options pass. |
| Key the digest with the cluster's secret | An export is also for another cluster, and for one whose secret is lost. |
| Key it with the brokers' cluster id | That is in every client's log, and often a well-known default. |
| **Withhold by the name, for every job** | Chosen. A name that misleads costs a refusal, and never a silent change as in 721f7938. |

**Fix.** An export has only the name of an option that speaks of a password, secret, token, key, user or auth. A name that ends in `column` or `field` is no login, so `key_column` keeps its digest. `submit --from` refuses a withheld option by name until
it is marked secret or `accept=unchecked_export` is given. The pin's version no longer matters. The refusal also advised to mark the first name that it listed, even `key_column`. It now names one that may be a login.

**Cost.** A harmless option such as `tokenizer` cannot be compared, so a job from an export needs that word. `reconnect` has the values, and compares them all. A password under a name such as `pin` has a digest unless it is marked; 721f7938 gave its CRC.

**Tests.** `TopicReadingTest.anExportWithholdsAPasswordThatNobodyHasMarked`, which failed for a new job, and `soItDoesWhateverElseMayBeALogin`.
