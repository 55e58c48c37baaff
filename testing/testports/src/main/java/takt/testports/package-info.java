/** Ports for the servers that other modules' tests start. */
package takt.testports;
