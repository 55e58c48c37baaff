# Remakes starved each other, and commands waited on a lost checkpoint

| how it showed | cause | fix |
| --- | --- | --- |
| Beside a job whose state and input were lost, another job's reader got no batch in ten minutes. | The refused state was asked for again every 10 s, and each request ended the remake of output. | Only a first request pre-empts. A state that was refused takes turns with output, whose remake keeps its turn for 5 minutes while it is in use. |
| Output whose copies were all damaged was made again at one batch in 16 s. | A holder declined a substitute because of an original that it had not read. | It reads the original first. |
| `export`, `state` and `replay` waited for ever on a stopped job's lost checkpoint. | Only a coordinator asked for state to be made again, and only for a job that runs. | The client asks too, and reads anew from what was made, or fails with the refusal. `replay` passes over a lost earlier checkpoint. |

Reading the older checkpoint instead would have been less code, but `state` and `export` would then give an earlier batch than the one at which the job stopped.

**Cost.** A remake of output reads each original that is still there once. Two new messages. Nothing was timed.

**Tests.** `StoreLimitsTest` and `LostCheckpointTest`.

**A second look.** An unforeseen exception in a remake, or in the check of a job's checkpoints, ended the worker, and did so again after each start. A damaged
entry of the log showed both. It now ends only that remake or check, at no cost. `LostCopiesTest` has both cases.
