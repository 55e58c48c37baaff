# A jar met Takt's libraries, and could not open its own files by URL

**Found by** the independent tests of upgrades and of a user's tasks, at c9991584.

**How it showed.** A jar with the AWS SDK or Jackson's modules failed with "not a subtype". A schema that was opened by the text of its URL gave "unknown protocol: takt-job".

**Cause.** The loader took classes from the jar first, but listed the node's service files too, whose providers implement the node's copy of an interface. It also deleted the jar's
file at once, so its URLs had a private scheme.

**Fix.** A jar sees the JDK, Takt's own classes and slf4j, for classes and files alike. Its file stays in the node's scratch folder while it is loaded, and its URLs are plain `jar:` ones.
Closing also closes the JDK's cached copy, and a node empties the folder at its start.

| choice | why |
| --- | --- |
| The node's loader stays the parent, and look-ups are filtered | `ServiceLoader` finds the JDK's modules through the chain of parents, and Java 17 defines `jdk.random` to the application's loader. |
| Not a plain `URLClassLoader` | It follows a manifest's `Class-Path` and a stale `INDEX.LIST`, and checks signatures. Jars that hold others often have those, and ran. |
| Signature files are removed from the copy | The JDK checks them whenever a `jar:` URL is read. |
| Before semantics V5 a jar may still borrow libraries | Against the manual, some will have, and their stored batches must replay. They too lose the providers that do not fit. |

**Cost.** A jar that borrowed a library fails once its job has V5, and names the class. The changelog has the step.

**Test.** `JarClassLoaderTest`.
