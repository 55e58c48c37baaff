# H10: one silent HTTPS connection stopped a job

**Found by** the independent test against outside systems. One connection went silent in the middle of a pack, and the job stood still for all of the 212 s watched.

**Cause.** The SDK ends a call at its limit by closing the connection. With the JDK's HTTP client and TLS, that waits for the lock which the blocked write holds.

**Fix.** The SDK's Apache client, which closes without lingering. A watchdog thread around the JDK's client would have needed no jar, but each stall would keep a thread, a pack and one of the SDK's few timer threads.

A 409 was also taken for a failed condition, though S3 only says that two writes met. It is now tried again, and is an error after four tries.

**Cost.** Three more jars, of 2.3 MB together. A stalled call still takes its 60 s.

**Test.** `BucketTest`.
