# N170: a job from an export could decode its topic differently

**How it showed.** A tester of the fixes suspected it, and a test showed it. `submit --from` took an address with another decoder, other options for it, or none. The job then made
other records of the same input, without a word. A `cap_bytes` that was left out fell back to the default, which moves records to other batches.

**Cause.** A topic's identity is its id and its format. `takt reconnect` compared the decoder's options, but an export had nothing to compare with.

**The first fix.** An export's facts got a `TopicReading`: the decoder's class, `cap_bytes`, and a checksum of the settings that `reconnect` compares. The new job inherits the cap, and any difference is refused.
An export is the only way to change these on purpose, so `accept=other_reading` allows it. They are not part of the source's identity, which is fixed at submit and has no such way round.

**What that missed (K10).** It left out options whose names look like a login's, so that a password could change. `decoder.key_column` and `decoder.user_field` then changed unchecked, in a `reconnect` too.
A password called `decoder.pin` could not change, and its CRC was in the export.

**The second fix.** Names mean nothing. An option is secret if it is written `secret.decoder.NAME`, and the decoder asks for it as before. A secret may change, and an export has neither its name nor a digest.
Every other option is compared, and a refusal names it. The mark counts if the new address has it, so a password that nobody marked can still be changed.

| where the mark goes | why not |
| --- | --- |
| in the decoder, as `options.secret(...)` | A running job's password could then change only after an upgrade of its code. |
| `decoder.secret.NAME` | A stored job may have an option `secret.NAME`. |
| a list, `secrets=a,b` | It is a second place to keep right, and would need a place in the pin. |

Somebody will forget the mark. So each option's digest is PBKDF2 with 100,000 rounds, salted with the topic's id and the option's name, where a CRC gave a short password away at once. A weak one can still be guessed.
Users of earlier releases were promised that their logins stay out of exports. So an export has [only the names](N310-password-digest-in-an-export.md) of options that look like logins, and they [cannot be checked](K11-unchecked-exports.md).

**Cost.** The facts have version 2, and the pin version 4. Each open option costs an export, and a submit from it, one such digest. A renamed decoder class needs `accept=other_reading`.

**Tests.** `TopicReadingTest`.
