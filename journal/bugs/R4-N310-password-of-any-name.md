# N310: a password with a harmless name has a digest in exports

**Found by** the reading of [its first fix](N310-password-digest-in-an-export.md). **State:** open; fixed as far as is possible.

**How it showed.** `decoder.pin=1234`, or a JDBC address with a password, left a digest against which guesses can be tried.

**Cause.** A decoder's options went by a shorter list of names than a job's own, and never by their values.

**Fix.** Both go by `Logins`.

**Cost.** A job from an export or an archive with an option such as `decoder.salt` is refused until that is marked secret, or `accept=unchecked_export` is given.

**Why the rest cannot be fixed.** A submit on a new cluster has only the export and the address, and must refuse another value of an option ([N170](N170-export-with-another-decoder.md)).
Whoever has the export can run that check on a guess, whatever form the digest has. So a value is either checked or safe, and nothing but its mark, name or form says which it needs.
To withhold all would make every such submit take `accept=unchecked_export`, which brings N170's wrong answers back.

**Tests.** `TopicReadingTest`, where `anExportWithholdsAPasswordOfAnyName` is expected to fail.
