# Kafka to Kafka on 57 machines

## The questions

At 4 million a second, p99 was [2.2 to 4.1 s](hundred-machines.md#the-sixth-question), and two slow brokers put the job 204 s behind. Since then the sink has a gate, slow copies sit out, and leaders sync beside their followers.
None of that has met a high rate, a network or a real loss of power, and pairs have hardly met Kafka. One machine has neither the cores nor disks that can lose power.

1. **Is p99 under 400 ms for three minutes from the first record,** with keyed JSON, TLS and hedged pairs? Where does the time go?
2. **Is the job on time within 10 s of a broker's becoming slow, or being killed?**
3. **When all power is lost with rows held and a copy sitting out, is every acknowledged record answered once, and in order?**
4. **What does it cost the brokers that both members of a pair fetch and publish?**
