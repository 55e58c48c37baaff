# Which known issues are assumptions

**The problem.** The README's known issues mixed bugs with cases that no system could get right. Their tests demanded the impossible, and so checked nothing of what Takt does then.

**The rule.** A case is outside the fault model if every copy of what was confirmed is gone, if a run without faults on the same log gives the same answer, or if a person has to decide. Somebody who had not made
the arguments checked each. They are now [in the guarantees](../../docs/guarantees.md#outside-the-fault-model), each with a test that passes.

| ids | does the argument stand? |
| --- | --- |
| E8, L1, L7, N120 | Yes. Every disk that had the write is empty, older or damaged. E8 and L1 are silent, since they leave the same bytes as a history in which the nodes must go on. N120 takes a restore of the whole cluster. |
| E9, E4, L12 | Yes, but "nothing is left to compute from" was too strong. The input may be whole. What is gone is the lineage, by the retention that the user chose, or what an earlier release never stored. Three disks can also be enough, and the guarantees say when. |
| E7, W16, E1, W9, N4 | Yes. The answer is right for the log as it is. |
| E17, C6, E5 | Yes. By itself Takt stops, and writes no wrong row. |
| E10 | Yes. The promise is of order, which holds. |
| N57 | Yes. Bad RAM is none of the faults, and no check can come last. |

L1's other remainder, an earlier release's folder that must be emptied by hand, stays a known issue: an old disk is a fault after which a node should catch up by itself.

**Tests.** Those of E4, E5, C6, N4 and N120 that were expected to fail are deleted, since the same classes already check what holds. For N120 that is only the neighbouring case: no test has a stranger's transaction after the rows. Nor has one the silent cases of E8 and L1. The others were rewritten. E9's five now demand the message that their marks only named, and that nothing is committed or served.

## What was "only partly fixed"

Commit 74a2b946 took six more for assumptions. A second reading compared them with the fault model of 721f7938 and with the promises, and four went back to the known issues.
The wrong guess was that a case is outside the model if one node cannot tell it from a sound one. None of the six has a test.

| id | what is left | the argument | does it stand? |
| --- | --- | --- | --- |
| W13 | A worker's copy of a file differed beyond the first GiB, with the same size and time, before an earlier release's submit. | The job never had one input, and nothing says which copy was meant. A change after the submit stops the job. | Yes. The model already assumed that the input can be read again. |
| N616 | A mirror has aborted or repeated records that the submit cannot tell, or does not search for. | The rows are right for the log that the job was given, and the original is gone. | Yes. The model already counted a record that is in the log twice as two, and did not cover the loss of Kafka. |
| N187, N189 | A broker's log was damaged under an earlier release, which compacted it, or an offset moved within a gap before this release first scanned it. | The folder passes every check that its format allows, so that node lies. | No. One damaged disk is inside the model (P27, P28), and it was Takt's broker that vouched for the damage. Two sound copies remain. They compact at other times, so a comparison is hard. [One was built later](../bugs/R4-N187-compacted-copies-are-compared.md). |
| E3 | A range and a live job put a record in different batches, if none had cut it at the range's submit. | No fault is needed. A range's input is the log and the cuts that were stored at its submit. | No. P11 promises that a backfill makes the same batches or is refused, with or without a fault. The range could be refused, or store its cuts. |

N214, N246, C9 and C19 lose nothing and give no wrong row: each stops or delays work. They stay known issues.
