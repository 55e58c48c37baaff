# N570 to N573: a gatherer could stop a sink for good

**How it showed.** By reading [publishing on columns](../decisions/publishing-on-columns.md), and then in `GatheringTest`, which runs one owner and its gatherers over a store and a sink of chosen speed. No release had these, and no run of a cluster showed them.
No row was wrong. Before that redesign, an owner read a block itself after 0.9 s, which hid any fault of the stage.

| bug | without the fix | cause |
| --- | --- | --- |
| N570 | With 8 owners, a block that took 6 s to fetch or to split was not published in 30 simulated minutes. One that took 2 s was. | An owner moves on to the next stand-in after 0.6 s, and a gatherer drops work that nobody has asked about for 3 s. So each began, and none finished. |
| N571 | One throw of a sink's `logOf` after a block's first instalment made the owner start again 60 times in 30 s, with no end. | The gatherer kept its refusal while it was asked for, and the owner asked twice a second. |
| N572 | So did a block that was made again between two instalments. | The gatherer kept the first instalment of the original beside the second of the substitute. |
| N573 | A lost request was not repeated while its gatherer answered others. | Such a gatherer counted as busy, so the batch waited until those after it stopped. |

**Fix.** Every 0.8 s, an owner reminds all whom it has asked for an instalment, and takes the first answer. That mends N570 and N573. A gatherer keeps no refusal, and drops the instalments of a block whose checksum has changed.

**Other options,** neither of which was built:

- A gatherer never drops work that is under way. But a fetch of a block that has expired never ends, and would keep its room.
- An owner doubles its patience. After a long outage it would then wait as long again for a dead gatherer.

**The price.** A slow block is worked on by one more stand-in every 0.6 s, until the first has finished. A reminder that crosses its answer has that sent twice. Neither was measured.

**Wrong guesses.** The test of N572 passed twice without the fix. With 30,000 rows, the gatherer had dropped the old instalment for lack of room. With 10,000, the test gave the remade block a reference of its new size, and so a new key.
