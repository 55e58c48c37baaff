# C11: a leader that served the brokers but no worker stalled the sink

**How it showed.** Nothing was published in 45 s, in two cases: the link was down before the sink had begun, or Takt lacked the ACL Alter on the cluster.

**Cause.** A sink began through Kafka's admin client, which never has a lead moved. And only a leader takes writes.

**Fix of the first.** `TopicEnds` asks over the sink's own wire, which has another copy elected after 2.5 s. In the two reproductions, on 4 crowded cores, the first rows came after 8 and 15 s.

**Fix of the second.** No request that needs only a topic's ACLs moves a lead, and a row's partition is fixed. So the worker's connection goes through a coordinator.
A wire that has not reached a leader for 6 s opens a second connection to it, whose bytes a tunnel carries in the nodes' own messages (`Detours`, `Tunnels`). It keeps trying the
direct way, and goes back to that as it would to a new leader. In the reproduction, the batch came 5 s after the script began to wait.

| option | why not |
| --- | --- |
| Refuse a login without the ACL at submit | It shuts out managed services, and mends nothing. |
| Publish from a coordinator | It would need the rows, the job's code and memory for both. |
| Pass on Kafka's requests | The coordinator would need the login, and the rule that a write uses the connection on which the end was confirmed would span two nodes. |
| A port on the coordinator | Firewalls would need to know it, and anybody could connect. |
| **Carry one connection's bytes** | Chosen. The broker sees one connection, and each end closes when the other does or a message is lost. |

`reach` takes no detour. Otherwise a worker that is left out because it alone is cut off would be taken back, and left out again. So the first publisher now tries to begin
even if `reach` fails. A claim was written by Kafka's producer, which cannot take a detour; it now uses the sink's own link.

If no coordinator reaches the leader either, or the workers reach no broker at all, the sink is out of reach: its rows wait in the store, and `waiting_for` says why.

**Cost.** A submit, a reconnect or a worker that is asked whether it reaches the sink may now have a lead moved too. The protocol has four more messages. A detour takes two threads and up to 2 MiB on
each of two nodes, and its rows pass a coordinator's loop; its rate was not measured. A coordinator connects to any address that a holder of the secret names, who could already run code there.
A sink also began and went on over a detour to Takt's brokers with TLS. The test also takes one with SASL/PLAIN over TLS, and a check of the broker's host name. Kerberos was not tried.
The detour brought [a write on a renewed connection](N37-write-on-a-renewed-connection.md).

**Tests.** `SinkOnFailingBrokersTest.aSinkBeginsThoughItsLeaderServesOnlyTheOtherBrokers` and `aLeaderThatIsOutOfReachAndCannotBeReplacedIsWrittenToByADetour`, `TunnelsTest`,
and `PublishingTest.aSinkThatOnlyTheCoordinatorsReachIsFilled`, whose simulated sink stands in for the detour.
