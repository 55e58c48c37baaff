package takt.engine.meta;

import java.util.stream.LongStream;
import takt.base.StoredFormat;
import takt.engine.job.ChangeToken;
import takt.engine.job.JobRecord;

/**
 * The latest {@link ChangeToken}s of deleted jobs, oldest first. A repeat of such a request must
 * not reach a later job of the same name.
 */
@SuppressWarnings("ArrayRecordComponent")
public record SpentTokens(long[] hashes) {
  public static final StoredFormat<SpentTokens> FORMAT =
      new StoredFormat<>("spent tokens", 1, SpentTokens.class);
  public static final SpentTokens NONE = new SpentTokens(new long[0]);
  private static final int KEPT = 2048;

  /** Earlier releases left the entry empty. */
  public static SpentTokens of(byte[] stored) {
    return stored.length == 0 ? NONE : FORMAT.decode(stored);
  }

  public boolean has(String job, ChangeToken token) {
    return LongStream.of(hashes).anyMatch(hash -> hash == hashOf(job, token.hash()));
  }

  public SpentTokens with(JobRecord deleted) {
    long[] tokens =
        LongStream.concat(
                LongStream.of(ChangeToken.of(deleted.traits().token()).hash()),
                deleted.changes().stream().mapToLong(JobRecord.Change::token))
            .filter(token -> token != ChangeToken.NONE.hash())
            .toArray();
    String job = deleted.spec().name();
    return new SpentTokens(
        LongStream.concat(
                LongStream.of(hashes), LongStream.of(tokens).map(token -> hashOf(job, token)))
            .skip(Math.max(0, hashes.length + tokens.length - KEPT))
            .toArray());
  }

  /** A client may use one token for several jobs. */
  private static long hashOf(String job, long token) {
    return 31 * ChangeToken.of(job).hash() + token;
  }
}
