/** The sources that need the cluster or another source: a job's stored output, and a seed. */
package takt.server.source;
