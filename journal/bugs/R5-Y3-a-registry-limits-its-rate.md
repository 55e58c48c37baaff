# Y3: a registry's limit on its rate stopped a job

**How it showed.** A subject had 120 versions, and the registry served 75 reads a second. A record whose schema brought a new time was not read in 60 s, and the registry got 1,600 calls.

**Cause.** `Registry.versionsOf` reads the versions one by one. A 429 threw, and the next try began at version 1 again.

**Fix.** One request waits as `Retry-After` says, up to 2 s, and is sent again, up to 20 times. So a series keeps its progress, whichever call it serves.
A cache of versions would also have done so, but a registry that is restored can give a version out again.

**Left.** Each worker that meets the new schema first reads the history itself.

**Test.** `LimitedRegistryTest`.
