# The upgrade from 2b5a7ad3, one node at a time

A tester who wrote none of the product followed [the steps](../../docs/upgrading.md#to-060) with `checker/drills rolling --made-by OLD`.
It found that [an old leader refused the new `submit --from`](../bugs/R6-new-commands-on-an-old-leader.md).
