# K12: a refused edit of the log's head was reported as applied

**How it showed.** By reading. After a refusal, `LogWriter` reads the head to learn whether an earlier try went through. It compared checkpoints, pages and the oldest batch, but not `tail` or `held`.

**It lost nothing.** There are five edits.

| edit | changes | was it told apart? |
| --- | --- | --- |
| a checkpoint counts | `checkpoint`, and only with it `held` | yes |
| a seal, a fold | `pages` | yes |
| an expiry | is made only if the comparison shows a change | yes |
| joining entries of the tail | `tail` alone | no; `TailPacker` knew that, and looked at the head again |

**Fix.** The next edit would have had to know it too. So the rule is now whole: a write was applied if the stored head is the written one, but for later commits (`Head.continues`). The packer's second look is gone.

**Test.** `HeadTest`, and `TwoHostsTest` for the packer.
