# `takt resume` reported success for a job that was still stopping

**How it showed.** A cancelled job was upgraded and resumed. The command printed "resumed" and exited with 0 while the job was `stopping`. Its old code then failed in the replay, so no batch ever followed.

**Cause.** With an upgrade pending, a resume only lets the old code work towards its checkpoint. For a job that is doing so already it changes nothing. The command looked at neither.

**Fix.** The command waits until the new code has taken over, as `upgrade` does, and fails if the job fails or is cancelled first. The HTTP API and `TaktClient.resume` still return once the request is stored.

**Cost.** Such a resume takes as long as the replay. So does every `resume --accept-replay`.

**Test.** `UserCodeTest.aResumeSucceedsOnlyOnceItsPendingUpgradeIsDone`.
