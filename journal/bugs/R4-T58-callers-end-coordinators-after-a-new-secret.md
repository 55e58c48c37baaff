# After a change of the secret, early requests ended the coordinators (T58)

**Found by** the independent check of clients' records, at 90a5ac5d.

**How it showed.** The secret was changed by the manual's steps, while callers kept trying. Both coordinators ended 36 to 51 times in 40 s.

**Cause.** The HTTP server reads jobs through a client of its own, which lacked the former keys. It took a record that the leader had yet to encrypt anew for damaged. Since H1's fix, a failure of that client ends the node.

**Fix.** That client gets the keys from the coordinator's folder too.

**Left.** A coordinator that never ran with the former secret can still end in this way, until another has encrypted the records anew.

**Test.** `NewSecretTest`.
