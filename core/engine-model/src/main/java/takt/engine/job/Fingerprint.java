package takt.engine.job;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import takt.api.connector.Logins;
import takt.api.migrations.Rule;
import takt.base.Wire;
import takt.runtime.Drops;

/**
 * Stands for the values of a job's options in its archive, which has all else that decides the
 * job's results in the clear. It has no trace of a value that is marked secret. For all others
 * together it is one short, salted and slow digest.
 */
public final class Fingerprint {
  /** About 0.1 s, as for a decoder's options. */
  private static final int ROUNDS = 100_000;

  /** Enough against a mistake, and too few to confirm a guess among billions. */
  private static final int BITS = 32;

  private record Values(Map<String, String> byName) {}

  private Fingerprint() {}

  /**
   * Empty if no value is covered. Blocks.
   *
   * @param firstId see {@link JobSpec#firstId}
   */
  public static String of(long firstId, Map<String, String> options) {
    Map<String, String> covered = new TreeMap<>(options);
    covered.remove(Drops.OPTION);
    leftOut(options).forEach(covered::remove);
    if (covered.isEmpty()) {
      return "";
    }
    HexFormat hex = HexFormat.of();
    char[] values = hex.formatHex(Wire.encode(new Values(covered))).toCharArray();
    byte[] salt = ByteBuffer.allocate(Long.BYTES).putLong(firstId).array();
    try {
      return hex.formatHex(
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(new PBEKeySpec(values, salt, ROUNDS, BITS))
              .getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has PBKDF2", e);
    }
  }

  /**
   * The names of the options that it does not cover. Only a job of an earlier release has unmarked
   * ones among them.
   */
  public static List<String> leftOut(Map<String, String> options) {
    return options.entrySet().stream()
        .filter(one -> one.getKey().startsWith(Logins.SECRET) || needsMark(one))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /**
   * Refuses a job with an archive if an option looks like a login and is not marked. To cover it
   * could betray a password, and to leave it out could let a restore with a wrong value pass.
   *
   * @param earlier the names of options that the job already has, or has had
   */
  public static void requireMarks(JobSpec job, Set<String> earlier) {
    if (job.archiving() == null
        || !Rule.SECRET_OPTIONS_ARE_MARKED.holdsIn(job.code().semantics())) {
      return;
    }
    for (Map.Entry<String, String> option : new TreeMap<>(job.code().options()).entrySet()) {
      String name = option.getKey();
      if (needsMark(option) && !earlier.contains(name) && !name.equals(Drops.OPTION)) {
        throw new IllegalArgumentException(
            "option '%s' looks like a login. Call it %s to keep all trace of its value out of the archive, or %s to have a restore check it. The job reads it by the same name as now"
                .formatted(name, Logins.SECRET + name, Logins.PLAIN + name));
      }
    }
  }

  private static boolean needsMark(Map.Entry<String, String> option) {
    String name = option.getKey();
    return Logins.unmarked(name).equals(name)
        && (Logins.isNamedLikeOne(name) || Logins.holdsOne(option.getValue()));
  }
}
