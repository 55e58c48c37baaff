# Y2, X10, Y5: what runs in a plain JVM failed in Takt's

## Native libraries

**How it showed.** A job with a JNI library at a fixed path failed after a stop and a resume, with "already loaded in another classloader". A user of ONNX Runtime found 20 copies of it in one worker.

**Cause.** Each loading of a jar has a class loader of its own. The JVM gives a library's file to one loader, until that is collected. ONNX Runtime unpacks itself under a new name each time, and is never unloaded.

**Fix, in two parts.** A jar's calls of `load` and `loadLibrary` go to `JarNatives`, which loads a copy of a file that the JVM says is taken. It tries the original first, so a library's own libraries are found where they lie, and are loaded by the time a copy needs them.
And a jar's manifest can name paths in `Takt-Load-Once`. Those classes and files get one loader for the life of the process, shared by all jars in which they have the same names, sizes and checksums (`LoadedOnce`).

With ONNX Runtime 1.20.0, after a submit, four upgrades to other jars, a stop and a resume, in one run each:

| | copies in each worker | in the leader | an upgrade took |
| --- | --- | --- | --- |
| without the manifest's line | 6 | 4 | 4.3 to 5.3 s |
| with it | 1 | 1 | 3.7 to 4.7 s |

| option | why not |
| --- | --- |
| Keep one loader for each jar | It mends a resume, but not an upgrade, and static fields would outlive a stop. |
| Wait for the old loader to be collected | Two revisions run side by side, and a library can pin its loader for good. |
| Always load a copy | A library that finds others by `$ORIGIN` would not find them. |
| A hard link in place of the copy | The system would give both loaders one mapping, with one set of cached classes. |
| Share every package with native methods, unasked | Jobs would share static state without knowing it, and a library that calls back into the job would break. |
| A folder of libraries on each node | The code would be outside the job's lineage, and every node would need it. |

**Left.** A library that is loaded by reflection, or by a class loader of the job's own, is not redirected.

## The manifest

`Package.getImplementationVersion` gave null, since `JarClassLoader` defined no packages. It now does, from semantics V6 on: a job may have put that null in its rows, and those must replay. It seals none, since a jar that holds others often has the manifest of one of them.

## The collector

`JAVA_TOOL_OPTIONS=-XX:+UseG1GC` gave "Multiple garbage collectors selected". Each of Takt's choices now turns the other collectors off first, and a choice in `TAKT_JAVA_OPTS` does the same to Takt's.
To let any variable win would have been simpler, but an image's serial collector would then make batches late with no word. The flags could not go in `jvm.options`: a JVM that reads it and names no collector would not start.

**Tests.** `JarLibrariesTest` and `StartScriptTest`.
