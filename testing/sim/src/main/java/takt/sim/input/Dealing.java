package takt.sim.input;

import takt.runtime.input.PartitionSet;

/** Deals a log's partitions in turn to a job's sources, so that all grow as the log does. */
public record Dealing(int sources) {
  /** How many of the log's first partitions a source gets. */
  int count(int source, int partitions) {
    return (partitions + sources - 1 - source) / sources;
  }

  int inLog(int source, int partition) {
    return partition * sources + source;
  }

  /** The log's partition that a job knows by this number. */
  public int inLog(int number) {
    int source = PartitionSet.sourceOf(number, sources);
    return inLog(source, number - PartitionSet.number(source, 0));
  }

  /** The number by which a job knows one of the log's partitions. */
  public int inJob(int partition) {
    return PartitionSet.number(partition % sources, partition / sources);
  }
}
