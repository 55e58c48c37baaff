# Kafka to Kafka on 180 machines

## The questions

[On 81 machines](kafka-on-57-machines.md#5-pairs-with-room-on-81-machines-missed) the warm p99 was 520 ms, although the workers were 63% idle and a stage's own work took under 10 ms. Its trace shows waits for the network instead.
The 27 places formed a grid of three hops, so each worker sent 2.8 MB a batch, and each broker moved about 5 MB at every commit, all through a tunnel that costs a core for 100 MB/s.

1. **Is p99 under 400 ms with twice the brokers and 64 places,** each of which has half of those bytes?
2. **How long is the cold start** when a place has less to do, and the rehearsal has pairs?
3. **Is a starved broker hidden,** now that a partition keeps only the quicker of two slow followers?

One machine has neither that network nor the cores.
