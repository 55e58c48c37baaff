# N645: each new client waits for the silent broker

**How it showed.** With a broker cut off from all workers, a new job's sink began after 29 to 41 s, and on a loaded machine missed a limit of 45 s twice.

**Cause.** Moving the leads took only 4 s. But an opening makes about a dozen clients in a row. Kafka's client draws a broker by lot for its first question, and asks no other while any connection is being made.
A silent one costs it 2 s, and then 4. The opening also begins again whenever its worker is left out.

**Fix.** A wire that has waited 250 ms for metadata, and has no connection ready, dials the other brokers one by one. The same scenario then took 14 and 23 s.
Remembering silent brokers for the whole process was not built: a client that is given fewer addresses keeps them for life.

**Left.** Kafka's admin client cannot be steered so. It still cost 2 s twice in the first run.

**Test.** `FirstDialTest`.

## What the time was made of

On three crowded cores the first row still took 38, 43 and over 45 s. The last of those runs, with each call timed:

| part | time |
| --- | --- |
| a new admin client's first answer | 0.3 to 0.6 s, or 2.1 to 6.3 s if it drew the silent broker |
| a new wire's first answer, once for each topic | 0.2 to 1.2 s |
| one try to reach the sink, and one opening | about 5 to 12 s |
| attempts of the job before the first row | 10 |

**The main cause.** Each new attempt threw the try and the opening away, and began again. Two finished openings were lost so, the first of them 14 s before the one that counted.

**Fix.** A worker's beginning outlasts the attempts, also when another worker takes the first position. The first opening that is stored counts, as before.
A first version kept it only while the worker stayed first. The test failed with that.

**What failed.** The admin client got 300 ms to connect in place of 2 s, in the belief that this limit covers only TCP's handshake. It covers TLS and the login too, and on starved cores a submit then reached no broker. It was taken back.

**Left.** An opening and its claim still make three admin clients and about ten wires in a row, and a worker that is left out takes its beginning along. One run with the fix, and still with that shorter limit, took 42 s
on cores with about twice the load. One connection for the whole opening would remove most of that, and was not built.

**Test.** `PublishingTest.aSlowOpeningOfTheSinkOutlastsNewAttempts`.
