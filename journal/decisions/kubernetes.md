# A chart that is checked without a kubelet

**The problem.** A chart that only renders proves little, and there was no container engine to run it on.

| check | what it can find |
| --- | --- |
| `helm lint` and `helm template` | Only broken templates. |
| An API server alone | Wrong fields. Pod security only warns of a StatefulSet, and a budget has no status. |
| **With the controller manager too** | It makes the real pods and claims, drives the rolling update, and answers evictions. |
| **And a stand-in for the kubelet** | Whether Takt runs as those pods say. It takes about 6 minutes and root, so CI leaves it out. |

## What it found

Our guess was that the read-only folders, the unnamed user or being process 1 would break a node. None did. **New addresses did:** the JDK keeps a name's address for 30 s, and its absence for 10.

Nine pods, the control plane and Prometheus shared two cores, at 2,000 records a second. One run each, with all 2,400 digests right:

| names are kept for | late batches through the update | the worst |
| --- | --- | --- |
| 30 s, and 10 s if unknown | 150 | 11.9 s |
| **1 s** | 31 | 1.3 s |

A name is looked up only for a new connection, so that costs little.

## Choices

- **The chart makes no secret.** Helm would make a new one whenever it cannot look the old one up, as under `helm template`, and job records are encrypted with it.
- **One template serves all three roles,** and one headless Service names all pods, so that one wildcard covers them in the certificate.
- **`--host` is the machine's name,** or else three copies could lie on one machine.
- **Limits equal requests.** Without a limit on CPU, a worker with `--cores 4` on 64 cores sizes its heap for a sixteenth of its container's memory.
- **No Kafka.** A team that runs Kubernetes has its own, and the archive assumes that Kafka outlives the cluster.
- **Rules drop the label `instance`.** Only the leader has a job's metrics, so each takeover would otherwise begin every rule's wait again.
