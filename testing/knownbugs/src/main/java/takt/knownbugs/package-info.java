/** Marks the tests that show open bugs. */
package takt.knownbugs;
