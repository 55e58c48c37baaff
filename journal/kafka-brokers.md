# Brokers that come back with an old or empty disk

## The problem

Acknowledged input must survive the loss of any one disk, at any moment. `flush.messages=1`, three replicas and
`min.insync.replicas=2` cover one broker failing alone. They do not cover a disk that is lost while all brokers are down,
as after a power cut.

Kafka 4.4 treats a broker that crashed as one whose copies cannot be trusted. When that is every replica, the last leader
leads again, and the others cut their logs down to match it. We tried it: three brokers with Takt's settings, 600
acknowledged records in 6 partitions, all killed, one disk harmed, all started.

| harmed, on broker 0, 1 or 2 | result of the three runs |
| --- | --- |
| the topic's folders deleted | **0, 0 and 600** of the 600 records left |
| the whole folder deleted | the wiped broker died in two runs ("leader ... inconsistent with current leader"); 600 left in the other |

## The options

| option | why not, or why |
| --- | --- |
| A dynamic quorum, in which a wiped voter gets a new identity | Covers empty metadata only: an old disk keeps its identity, and partitions are not covered. Not built. |
| Mark a broker's crash as clean if its disk looks current | A snapshot from a second ago looks current. Not built. |
| Pick each partition's leader through the admin API | Brokers would wait for each other in a cycle, since each lacks some unacknowledged tail. Not built. |
| **Before Kafka starts, copy each log that another broker holds more of** | All copies are then equal, so any election is safe. The metadata log is just one more log. |

The copy is skipped where the others already serve without the broker, which is the usual restart. It moves only the
bytes after the common prefix. `DurabilityTest` keeps all 2,400 records with one disk empty and a second one old.

The price: a broker that restarts while another is down waits for that one, or for the operator's `--without-missing`.
It cannot know otherwise that its own disk is current.

## What failed

Copying the logs was not enough. A wiped broker that had led the metadata quorum was told by the others that it still
did, and Kafka halted. So it now enters an election epoch above any that the others have seen.

## Not tested

Real power loss: `kill -9` leaves the page cache. That followers fsync too rests on `flush.messages` applying to every
append. Kafka 4.4's sources were not to be had, so defaults were read from the jars' own configuration definitions and
behaviour from runs.
