# N722 and N723: an heir's change in batches that its forebear has answered

**How it showed.** The outside check holds every answer of `/v1/decide` against one loop, whichever cluster gave it. In its first runs the sink was up to two minutes behind the commits, and a cluster that woke without its store committed for 7 s.
No answer was wrong there, since the woken cluster failed 460 batches before its heir's change. But both facts pointed at the same gap, and the simulator then showed it.

**Cause.** An heir took changes once it was past the batches that its forebear could have *published*. The archive was designed around the sink, and the gateway around the commit. A caller has its answer however far the sink is behind, and with `--sink store` nothing held a change back at all.

| | case | state |
| --- | --- | --- |
| N722 | The forebear is dead. It had committed batch 300 and listed 30. Its heir took new weights from batch 154, so a repeated call would have got another decision, and the sink a row that no caller saw. | Fixed: an heir takes no change until it has committed all batches that closed before its submit, and 2 s more for the clocks. |
| N723 | The forebear runs on, reaches its input, and hears of the heir from neither the store nor the sink. It commits with its old parameters, and its gateways answer. | Fixed by [a fence in the cuts](N723-fence-in-the-cuts.md), which also replaced N722's fix. |

| for N723 | why not yet |
| --- | --- |
| Commit or answer only under a lease from the store | The job must go on while the store is away. |
| Answer only what the sink has listed | The answer must not wait for the sink. |
| The heir notes its generation in the topic of cuts | This looks right: no batch commits without its stored cut, so the forebear would read the note first. It changes that format, and needs the source to know of heirs. |

**Tests.** `AnsweredBatchesTest`.
