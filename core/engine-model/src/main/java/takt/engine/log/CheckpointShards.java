package takt.engine.log;

/**
 * A range of the 64 sets of key groups in which a large state is rewritten.
 *
 * @param end the first that is not in the range
 */
public record CheckpointShards(int first, int end) {
  public static final int COUNT = 64;
  public static final CheckpointShards ALL = new CheckpointShards(0, COUNT);

  /**
   * Part of the stored format. A checkpoint shard is spread over the workers however they were
   * dealt.
   */
  public static int of(int group) {
    return (group + group / COUNT) % COUNT;
  }

  public boolean has(int group) {
    return first <= of(group) && of(group) < end;
  }

  public boolean isEmpty() {
    return first == end;
  }
}
