# G4: `--drop pairs` did not drop the join `pairs`

The upgrade asked for `--drop pairs-first`. A join keeps its pages in two maps, `NAME-first` and `NAME-second`, and each passed for a state
of its own. `JobShape` now gives them to the join, which it knows by its store `NAME/bounds`. Their own names still work. It costs nothing.

`SmallPromisesTest.aJoinIsDroppedByItsName` shows it.
