# A test's producer outran a new partition

**How it showed.** A case of `SealedRangeTest` ran into its limit of 120 s once, on a commit that had passed before. Its log was not kept.

**Cause.** A broker describes a new topic a moment before it leads its partitions. A producer with several requests under way then has its first refused, and a later one taken, since Kafka before 4.5 takes any sequence from a producer that it does not know.
The first is out of order from then on, and the producer repeats it for its delivery timeout, which is 120 s too. No record that was acknowledged is lost.
A loop that made a topic and sent 20,000 records at once met this in 1 of 60 rounds. The failed case is the one of that class that sends thousands, so we take it for the same.

**Fix.** `SharedBroker` waits until each partition answers, and the loop then met it in none of 250 rounds. The tutorial's producer had the same race, and now has one request under way.

## Another race with a new setting

`AppenderTest` failed once, since the topic of keys had no limit of size yet. It waited for the broker to show `retention.ms=-1`, which such a topic now has from its creation. It now waits for the limit, and asserts both as before.

## A port that was not free yet

`CleanerRoomTest` failed once with "Address already in use", as it started a broker again in one process. Only the catch-up port's bind throws that unwrapped, and it is closed last.
A closed port goes on listening until the thread that waits in `accept` has woken, so `close` now waits for that thread. The cause is read from the code, and no test shows it.
