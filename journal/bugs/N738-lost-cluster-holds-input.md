# N738: a lost cluster's job held its input for good

**How it showed.** On Takt's brokers, `takt-hold-NAME-ID` of the forebear stayed beside the heir's until `takt delete` on the old cluster. A cluster that is gone takes no such command, so the topic would fill the disks.

**Fix.** The heir's leader removes the groups of the archive's former owners as it does those of deleted jobs. It looks once a minute.
It waits until the archive has a checkpoint of the heir's own: one that fails before that is deleted, and the next needs the forebear's input.

**Test.** `HeirTest` has the rule. The removal itself is that of `HoldsAndGroupsTest`.
