# A rollout took a second metastore member

**Found by** the independent test of deployments, at c9991584.

**How it showed.** With the machine of member 0 down, `helm upgrade` restarted member 2, and all jobs stopped. On Kubernetes 1.31 it also gave workers none of their 30 s (part of B1).

**Cause.** With `podManagementPolicy: Parallel`, the controller updates from the highest number down, and looks at no pod below. It deletes pods directly, so no disruption budget applies.

| option | why, or why not |
| --- | --- |
| `OrderedReady` | The field cannot be changed in an existing set. No member is ready alone, and a lost pod 0 would keep the others from being made again. |
| `rollingUpdate.maxUnavailable` | Behind a feature gate in the versions that the chart supports. |
| A member waits on SIGTERM until the others are up | It cannot tell a rollout from a stop of all nodes, and the grace period ends its wait. |
| A check as the chart is rendered | Misses a member that fails during the rollout, and tools that only render. Kept for clusters without the policy, and for the upgrade that brings it. |
| **A `ValidatingAdmissionPolicy`** | Chosen. It refuses to delete a ready pod while its set has fewer available pods than it should. The controller tries again by itself. "Available" includes `minReadySeconds`, on every version. |

**Wrong guesses.** The first test saw no refusal: a pod without a machine is deleted with no grace, which looks like `--force`.
After `helm uninstall` and a second install, 1.34 let every deletion pass. It seems not to restart the informer of a built-in kind of parameter. So the policy now outlasts the release.

**Cost.** The installer needs the right to make the policy, or `rolloutPolicy=false`. A role's rollout waits while one of its pods is down.
Before Kubernetes 1.30, only the start of the members' rollout is checked.

**Test.** `roll_out` in `deploy/trial`, on a real API server and StatefulSet controller.
