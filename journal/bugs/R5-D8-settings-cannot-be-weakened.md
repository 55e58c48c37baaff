# Input was acknowledged after its topic became unsafe (R4-D8)

**How it showed.** [The check of settings](R4-D8-settings-become-unsafe.md) runs every 2 s, so input in between was acknowledged with one copy. A job of c9991584 took whatever risks it found at the upgrade as accepted.

**Cause.** Nothing ties a write to a setting, and an old job's source does not say what its submit accepted.

**Fix.** Takt's brokers refuse the change (`SafeSettings`), for topics and for the brokers' defaults. Kafka asks no policy about a reassignment, and a lone replica acknowledges by itself, so a patch refuses that too (`Replicas.checkMove`). A short retention or compaction is refused only for a topic that a job's group holds (`HeldInput`).

An old job has accepted nothing until one `reconnect` stores its list. That deletes `AcceptedRisks` and its consumer group. Every node that can run beside this release reads the list, so the `reconnect` stores it for a job of any age.

| option | why not |
| --- | --- |
| Refuse to create an unsafe topic | Many clients ask for one replica, and `accept=` is documented. A submit checks the topic before any job relies on it. |
| Refuse every topic's short retention or compaction | Sinks and users' topics need both. |
| Ask for the jobs' groups in the policy | It runs on the controller's only thread, which would wait for a silent broker just when it should replace it. So the broker that gets the request asks. |

**Wrong guess.** Kafka 4.4 asks the policy for changes about a new topic's settings too, with nothing that tells the two apart. `SafeSettings` looks for `createTopics` on the stack. Looking the topic up would let a change pass while the broker's metadata lags.

**Cost.** A change to a short retention lists the groups, and is refused while that fails. An old job with an accepted risk answers input over HTTP with 409 from its first upgraded coordinator until the `reconnect`.

**Tests.** `SafeSettingsTest` and `RiskWatchTest`.
