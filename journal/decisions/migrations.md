# Named rules, `migrations`, and real data of every release

## The problem

Live code asked which release a job came from on about 140 lines in 75 files: `semantics.atLeastV4()` says when something changed, and not what. A reader could not tell the two branches apart
without the changelog, nor see that five checks in five files were one rule. Classes that only old data needs stood among the live ones.

The tests had golden bytes of each format, and a simulator that imitates earlier releases. Only `checker/forms -k Release` opened what a release had really written. It builds the releases from git, left out 0.5.0, and is not part of CI.

## Rules

Replay rules cannot be converted: state after a checkpoint exists only as lineage, also in archives.

| option | why not, or why |
| --- | --- |
| A frozen copy of the runtime for each release | Most differences are one line of a large class. Five copies would each need every later fix. |
| A record of booleans, chosen when the code is loaded | It would have to travel beside `Semantics` through the connectors' API, which is released. |
| More methods on `Semantics` | They would become API. |
| **An enum, `Rule`, whose constants name their first semantics** | One table, of 81 rules. A site reads `Rule.MAPS_ARE_SORTED.holdsIn(semantics)`, and a search for the constant finds all of that rule. |

`Rule` is in the `api` module, the only one that the connectors and the engine share, and is left out of its Javadoc. A script made the change. It had a name for each site, and refused one whose rule began
with other semantics than the site had checked for. Four sites need more than a rule, and use `EarlierSemantics`. The cost was not measured: a check compares two ordinals, as before.

`ArchitectureTest` searches the sources outside `migrations` for checks of releases. With `semantics.atLeastV4()` put back into `Frame`, it failed and named that file. It also fails for a rule that nobody asks for.
It does not cover `hasLevel`, which asks about the nodes that run now, nor the formats' own versions.

## What moved

| module | now in `migrations` |
| --- | --- |
| runtime | The followers of V1 to V5. `Followers` turns their stored records into one `Front`. |
| engine | `EarlierFields`, `CommittedIteration`, `EarlierOwners` and `LoneLosses`, which serve records and output of 0.1.0 and 0.2.0; `VotedEntrance` and `Exchange`, which serve protocol 5 |
| builtin connectors | `Version1Files`, which converts a pin as it is read |
| Kafka | `OldProgress`, `UnclaimedRows` and `Version1Source` |

Nothing is rewritten in storage. A Kafka source's pin of version 1 is not even converted in memory, since it alone shows that a missing topic of cuts may never have existed.

The price is visibility. Java has no friends among packages, so about twenty existing classes of the sink, the files source, the batch path and recomputation became public. None is part of the documented API.

## Real data in CI

| option | why not, or why |
| --- | --- |
| Build the releases in CI | A checkout may have no history, and each release needs a build and a second cluster. |
| Exports alone | They have no metastore, no lineage and no sink. |
| **A killed cluster's whole folder, and an export, for each release** | `ReleasedDataTest` starts this build on it, and compares every row in the store and in Kafka with the plain loop's. |

`clients/cli/src/test/releases/make` writes them. Three things would have made the test depend on luck:

- **The date.** Fresh data would age through every expiry, and on a machine whose clock is behind it would lie in the future. So the release runs with its clock three years back, and topics' retention is off.
- **Ports.** A sink's pin has its broker's address. Each release has fixed ports below those that clusters and the kernel choose, and builds on one machine take turns for them.
- **The moment of the kill.** The script freezes the broker, and kills only once 20 more batches are committed, lineage follows the checkpoint, and 0.5.0's twin is in step.

As a zip, a folder took 620 kB, most of it the three metastore members' equal logs. Packed as a whole it takes 170 kB.

Not covered: a Kafka source, an archive in an object store, and a jar with windows. `checker/forms -k Release` has the first for four releases. Golden bytes and `ReleasedSemanticsTest` have the others.
