# D12, B2 and T10: `reconnect` confirmed options that it ignored

Found by the independent tests of the operator's tools and of a user's tasks.

## How they showed

- **D12.** A job with `keep_hours=0` was reconnected with `keep_hours=168`. The command exited with 0, and all later input was deleted within 20 s.
- **B2.** Another `format`, `key` or `cap_bytes` was confirmed too, and changed nothing.
- **T10.** An address without `secret.decoder.salt` took that option away, and every later row was wrong.

## The cause

`Relogin` and the sink's `repin` copied the few things that they knew of, and looked at no other.

## The fix

`keep_hours`, `backlog` and `grace_ms` take effect, and keep their values if they are left out. `KafkaAddress.requireKept` refuses another value of what the submit has fixed. A secret option must be given again.
Refusing every change would have been shorter, but an operator could then keep more input only by moving the job.

`TopicReadingTest` and `SinkSuccessionTest` have the cases.

## The same mistake in an heir

A job from an export or an archive got `keep_hours=168` whatever its forebear had, and could leave a secret option out. A source's facts did not say either.
Version 3 of the facts has `keep_ms` and the names of the secret options. It is written only if one of them is needed, and c9991584 then refuses it by name.
An export of c9991584 has neither, so its heir must still be given them.

`reconnect` also refuses another `group`, or a range's other `end`. `TopicReadingTest` has these cases too.

It refused a lone source's name that `submit` took, since such a source is stored without one. `SourceChoiceTest` shows that it now takes it.
