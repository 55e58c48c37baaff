# N9: starved workers did not get a sink open for minutes

**How it showed.** In the scene `changes` of `checker/drills`, with seed 275904, on three cores of a machine whose load was about 220. Neither job of `rivals_from_one_export`
published for 200 s, though the brokers' quorum and the sink's leader were steady. Workers said that they could not reach the brokers, and were replaced one after another.
Rows came once the scene's five other drills, which were kept, had ended.

**Cause.** A review of the code found two, and each has a test that shows its part of this. The drill itself was not run again under that load.

- A job from an export reads the last record batch of each partition when it opens its sink (`Inheritance`). It did so on a new link, whose first call fails after a second without a connection. The opening then closed the link,
  so each try began with no connection again. With connections that take 1.2 s to start, it had not opened after two minutes. Other jobs do not read this, which fits the drills that were kept.
- A publisher counted as cut off as soon as another worker had reached the sink before it, even while its own first try was still running. Its successor began from nothing.

**Fix.** The question is repeated up to ten times on the same link (`Tries`), as a claim's already was. And a publisher gets [a try of its own](N39-outage-ends-with-a-recovery.md), with a patience that grows with the other worker's time.

**Left.** Kafka's client gives up a connection whose handshake takes over 5 s, and a request after 2 s. The sink's `config` file can raise `socket.connection.setup.timeout.max.ms` and `request.timeout.ms`.

**Cost.** An opening that meets an outage at this step fails after about 10 s, where it took one.

**Tests.** `SinkOnFailingBrokersTest.aJobFromAnExportBeginsThoughEveryConnectionIsSlowToStart` and `PublishingTest.aFirstPublisherThatIsOnlySlowToReachTheSinkIsKept`.
