# Clients' certificates

**The problem (U14).** The manual gave every Kafka producer `node.pem`, and Takt's brokers had no authorizer. So any producer could delete
input, forge cuts, or read a broker's files through the catch-up port. Its key also passed TLS at every node.

Three facts shaped the answer. `cluster init` throws the authority's key away, so no existing cluster can sign anything with it. Nodes of 2b5a7ad3 trust
whatever that authority has signed, and run beside new ones. And brokers dial each other at the port that clients use.

## Who signs a client's certificate

Only the last option was built. The others lost on paper.

| option | cost |
| --- | --- |
| The cluster's authority, with a mark in the certificate | Its key is gone. Every port of every node would have to check the mark, ZooKeeper's too, and old nodes never would. |
| A second authority, in new files | The files must reach every broker, which must then restart, and a cluster has two states for good. In a trust store that Kafka also dials with, it lets a client pose as a broker. |
| A second authority, derived from the secret | No new files, but the JDK has no way to make a key pair from a seed that is promised to stay the same, or to write a certificate without keytool. |
| Self-signed certificates, named by their hash | Any stranger passes the handshake, and can send the broker requests. |
| SASL/SCRAM | It needs a fourth port, or a change of protocol at the port that old brokers dial. |
| **The nodes' key** | One trust manager of 20 lines, at one port. |

The nodes' certificate is no authority, so a chain through it fails every standard check, in every release, with no change to any node. What is
left is to accept it in one place: `ClientTrust`, at the clients' port, and only on the side that accepts. It is the idea of a proxy certificate (RFC 3820).
There are no new files, so an existing cluster needs only the new brokers. If an operator has made `node.pem` an authority, the command finds that the nodes would
accept the result, and refuses.

## Rights

They are ACLs of Kafka's `StandardAuthorizer`. Those lie in the metadata log, which a broker already copies before it serves, so restarts and empty disks needed no code.

- `super.users=User:CN=Takt node` would lock out a cluster whose operator made the certificates, with other subjects. So `ClientAuthorizer` allows all but
  clients' subjects, and `ClientTrust` lets a node's key sign no other.
- Rights could have been written in the certificate. They could then not be revoked without a list.
- A subject has a random id beside the name. Otherwise a stolen certificate would work again once its name was reused.
- A writer gets no Create, since a new topic may have any settings, and the first to create it decides them.

## Holes that the plain design left

- **An old controller obeys anyone.** A broker forwards a topic's deletion unchecked, and leaves the check to the controller. While an old broker is the controller,
  as after a step back, there is none. So `ClientPrincipals` names a client with a version that Kafka's own reader refuses. `create` also refuses while an old broker is up, but that alone is a check at one moment.
- **`client.id=takt` escaped backpressure,** since quotas exempt Takt's own producers by that id. The test showed no throttling at all. `TopicQuotas` now believes the id only of a node.
- **A resumed TLS session shows no certificate.** The guess was that a ticket from the clients' port would open the catch-up port of the same process. On JDK 17.0.15 it did not: the test
  passed before any change. The JDK does not promise that, so that port checks the subject too. The controller's port has the authorizer.
- **The command failed outside the tests.** It named the authorizer's class, and commands run without the server's jars. Only the run below showed that.

## Tests

`ClientRightsTest` (Java's client and kcat), `NoNodeTest` and `RightsThroughFaultsTest`.

By hand, on one machine with four cores, with three brokers and the nodes of 2b5a7ad3:

- The brokers were upgraded one at a time under a producer with `node.pem`. All 171,200 records were stored once. `create` refused until the last broker was new.
- With `openssl s_client`, the client's certificate was refused at all three ports of an old broker, at a new one's controller and catch-up ports, and by an old worker,
  coordinator and metastore, the last also at its ports for members. The nodes' certificate was accepted at each.
- With two brokers taken back to 2b5a7ad3, a client's deletion of a topic went through the new one to an old controller, which refused it.
- `takt load --listen` ran with a client's `java.properties` at 20,000 records a second while a broker was killed. All 400,000 answers equalled the plain loop's.

The authorizer's cost was not measured. For a node it is one comparison of a string's end.
