# A hot key's replay got another batch's parameters

**How it showed.** After a `set` and a killed worker, a job with a split scan failed with "The tally gave a hot key another state",
once in 17 rounds with 300 parameters.

**Cause.** A worker that only helps in a replay makes its steps on its lanes. `AttemptContext.step` wrote the shared map of
parameters to a field and read the field again, so it could return what another lane had just written.

**Fix.** The step is made from a local variable. The field is volatile, and is only a cache.

**Cost.** One volatile write a batch in a job with parameters. It was not measured.

**Test.** `StepRaceTest`.
