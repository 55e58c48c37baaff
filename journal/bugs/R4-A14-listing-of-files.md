# A14 and T4: a folder's files were skipped, or read twice

The independent tests of reports and of a user's tasks found A14, and that of clients and connectors T4. Each job finished without a word.

| how it showed | cause | fix |
| --- | --- | --- |
| `include=**/*.csv` skipped the files at the top. | To the JDK, `**/` is at least one folder. To shells, Hadoop and git it is any number. | It is any number, also in braces, which the first form missed. `*/**/*.csv` gives the former files. |
| `latest.csv`, a link to a daily file, doubled that day's rows. | Links were followed, and never compared. | Two names with one real path refuse the submit. |
| `include=payments.*&format=csv` skipped `payments.MD`. | It was taken for a README before the pattern was looked at. | With a format, a pattern that names files takes `.md` and `.rst` too. In capitals they are never passed over. |

Reading a linked file once was the other option. But the choice of its name decides the partitions' order, and so the results, and a `.gz` beside its original is refused in the same way.
Hard links count as two files, since tools that save space make them of files that only happen to be equal.

A job stores its list of files, so running jobs and replays are unchanged. `FilesTest` has the three cases.
