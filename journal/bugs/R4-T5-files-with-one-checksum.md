# T5: an export or archive gave a parameter another's file

**Found by** the independent test of the operator's tools. Two models had one size, and each ended in its own CRC-32. After a move, every row was scored with the wrong one.

**Cause.** A file's name was its size and CRC-32, and each name was stored once. All files that end in their own CRC-32 have the same.

**Fix.** The name also has the file's SHA-256, which is worked out off the loop. A second CRC would only have moved the trap to files that end in that one.
An export keeps the short name where no other file shares it, since a new command may import into a cluster whose leader is of the release before.
An archive outlives its values, and so has the long name throughout, from the cluster's level 5 on. Both forms are read.

Exports that were written with such a pair lack one of the files, and nothing in them shows it: export again. An archive is mended by its job's next description.

**Test.** `HeirsTest.twoFilesOfOneSizeAndChecksumStayApart`.
