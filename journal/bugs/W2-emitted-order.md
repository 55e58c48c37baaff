# W2: what one key emitted was reordered before the next keyed step

**How it showed.** A step that took an order and its lines emitted 1, 2, 3, 4, and the next keyed step saw 2, 1, 3, 4.

**Cause.** Records of one input are ordered by their paths. A union appended its branch, and `connect` its edge, to paths of different
lengths. One path could then be the start of another, and the indexes of later steps decided between them.

**Fix,** under semantics V3. Each meeting of two streams appends a mark that no longer path can have in that place: below or above every
index, and further out than the marks of all earlier meetings (`Meeting`). No path is then the start of another, so nothing that is
appended later can change the order. One lowest marker for all meetings is not enough, since the longer path may have that marker in the
same place.

Numbering the uses of a stream where it forks would give exactly a depth-first loop's order. It lost because `a.union(b)` would then give
`b` first whenever `b` was defined first, which changes jobs that are right today.

**Cost.** None for a record: the mark takes the word that the branch took. A union's marks are further apart, so their column packs into
more bytes in a parcel. Not timed.

**Tests.** `EmittedOrderTest` and `RandomJobsTest`.
