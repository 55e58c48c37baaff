# Kafka to Kafka on 180 machines

## The questions

[On 81 machines](kafka-on-57-machines.md#5-pairs-with-room-on-81-machines-missed) the warm p99 was 520 ms, although the workers were 63% idle and a stage's own work took under 10 ms. Its trace shows waits for the network instead.
The 27 places formed a grid of three hops, so each worker sent 2.8 MB a batch, and each broker moved about 5 MB at every commit, all through a tunnel that costs a core for 100 MB/s.

1. **Is p99 under 400 ms with twice the brokers and 64 places,** each of which has half of those bytes?
2. **How long is the cold start** when a place has less to do, and the rehearsal has pairs?
3. **Is a starved broker hidden,** now that a partition keeps only the quicker of two slow followers?

One machine has neither that network nor the cores.

## Many small workers: far worse

`benchmarks/many-kafka` as before, with 142 workers of 2 cores, 32 brokers of 4, 64 partitions in and out, and all defaults. The machines' clocks were set by one of them first. It ran for 100 s, with a broker starved from 60 s and one killed at 82 s.
**The job fell 14 s behind in its first 30 s, and stayed there: p99 was 16,622 ms.** The machines were given back before the check of the answers had ended, so those are not checked, and 27 workers' traces are missing.

| from 25 to 60 s | user, % | kernel | idle | MB/s in | out |
| --- | --: | --: | --: | --: | --: |
| median worker | 28 | 20 | 51 | 12 | 12 |
| the busiest worker, whose host kept back 13% | 53 | 30 | 4 | | |
| median broker | 25 | 32 | 40 | 27 | 29 |

- **The guess that a place's cost falls with its bytes was wrong.** With 27 places a worker took 1.4 cores, and with 64 it still took 1.0. Its loop went only from 26 to 19% of a core, and its optimizing compiler took 20 to 40% for the whole first minute.
- **So the slowest machines were full,** and about one in twenty is half as quick as the median. They heard of commits up to 2.5 s after the others, and a worker runs only so far ahead of what it has heard. Each batch then took 3.7 s from begun to published, and the job made about real time.
- **Twice the brokers cost a third more CPU time:** 77 cores against 58.
- **A submit took 57 s** with 32 brokers and a cold coordinator of 2 cores, where it had taken 16 s with 16. The first listing took 6 s more, in which all 128 publishers made their claims. Neither was mended.

The faults say nothing, since the job was late already.

## The next question

Up to 24 places shuffle directly. Then a byte crosses the network once, where it crosses twice on average among 27. **Is p99 under 400 ms with 24 places of 6 cores, and 24 brokers?** And how long are the cold start and the faults then?
