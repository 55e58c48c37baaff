# `helm rollback` waits for the pod that it should mend (T54)

**Found by** the independent test of the operator's tools, at 90a5ac5d. **State:** open.

**How it showed.** A rollout passed worker 2, and worker 1 never got ready on the new values. `helm rollback` exited with 0, and mended nothing in 150 s.

**Cause.** The StatefulSet's controller wants worker 2 first. The policy that fixed H12 refuses that while worker 1 is down, as it should: for the metastore it would cost the majority.

**A fix to consider.** Something must delete the broken pod first, which needs a hook with an image and a role of its own. None was tried. The manual now gives that step to the operator; it was not run.

**Test.** None.
