# N130: a list's iterator missed elements that were added after the list was empty

**How it showed.** A tester of the core found it by reading. A loop that takes a list's only element off and adds the next, as a work queue does, ended
after one turn.

**Cause.** The iterator keeps a slot's number, and an empty list hands out slots from 1 again.

**Fix.** From semantics V3, the iterator goes back to the first slot once the list has been empty. Nothing stored changes.

**Cost.** One comparison for each element.

**Test.** `StepsTest.aListsIteratorGoesOnAfterTheListWasEmpty`, under V2 and V3.
