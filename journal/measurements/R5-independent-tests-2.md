# Independent tests of the fixes for wrong answers

These ran on 05f44354, as separate processes on four busy cores, so they judge rows and not times. They found [three wrong answers](../bugs/R5-what-a-second-look-at-three-fixes-found.md), which are fixed.
