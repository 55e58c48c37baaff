package takt.kafka.source.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static takt.kafka.KafkaAddress.DECODER_PREFIX;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logins;
import takt.connectors.Pins;
import takt.kafka.source.KafkaSourceProvider;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.TopicFacts;
import takt.kafka.source.schemas.Decoders;
import takt.kafka.source.schemas.DecodingSettings;

/**
 * What an export says of the options that decide which records a job makes of its topic, and in
 * which batches. A job from the export must keep them. It has no value of a decoder's option, and
 * only the name of a secret one.
 *
 * @param decoding only in version 1: a checksum of the open {@link DecodingSettings} but for those
 *     with names like a login's
 * @param digests since version 2: of each open setting, or {@link #WITHHELD}
 * @param secrets since version 3: the names of the secret settings; null if there are none
 * @param keepMs since version 3: see {@link PinnedTopic#keepMs}; null for the default. A restored
 *     job may be given another.
 */
public record TopicReading(
    String decoder,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String decoding,
    long capBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, String> digests,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> secrets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long keepMs) {
  /**
   * For {@code accept=}. It gains a job from an export that reads its topic in another way; there
   * is no figure, since the job is otherwise refused. Off because the job may then give other
   * output. Turn it on for a change that you mean. See
   * journal/bugs/N170-export-with-another-decoder.md.
   */
  static final String OTHER = "other_reading";

  /**
   * Likewise, for a job from an export that lacks what the checks need. Turn it on once you have
   * made sure that the job is given as it was. See journal/bugs/K11-unchecked-exports.md.
   */
  static final String UNCHECKED = "unchecked_export";

  /** Earlier releases took options with such names for secrets, so people may not mark them. */
  private static final Pattern LIKE_A_LOGIN =
      Pattern.compile("(?i)password|secret|token|key|auth|user");

  /** As in {@code key_column}, whose value is a name. */
  private static final Pattern NAMES_A_FIELD = Pattern.compile("(?i)(column|field)s?$");

  private static final String WITHHELD = "";

  /**
   * A digest takes about 0.1 s, which slows the guessing of an unmarked password of another name.
   */
  private static final int DIGEST_ROUNDS = 100_000;

  public static TopicReading of(PinnedTopic pinned) {
    Map<String, String> digests = new TreeMap<>();
    DecodingSettings settings = DecodingSettings.of(pinned.connection());
    settings
        .open()
        .forEach(
            (name, value) ->
                digests.put(
                    name,
                    mayBeALogin(name) || Logins.holdsOne(value)
                        ? WITHHELD
                        : digest(pinned.topicId(), name, value)));
    return new TopicReading(
        pinned.decoder(),
        null,
        pinned.capBytes(),
        digests,
        settings.secret().isEmpty() ? null : List.copyOf(settings.secret().keySet()),
        pinned.keepMs() == KafkaSourceProvider.USUAL_KEEP_MS ? null : pinned.keepMs());
  }

  public boolean needsVersion3() {
    return secrets != null || keepMs != null;
  }

  /**
   * Throws a message for the user unless the new job is known to read as the exported job did, or
   * they have accepted that it may not.
   *
   * @param exported null if the export has no facts
   * @param asked see {@link Decoders#optionNames}
   */
  public static void check(
      @Nullable TopicFacts exported,
      String decoder,
      DecodingSettings settings,
      Set<String> asked,
      long capBytes,
      Set<String> accepted) {
    TopicReading before = exported == null ? null : exported.reading();
    if (exported == null || before == null) {
      requireAccepted(
          "is of an earlier release's job, and does not say which decoder, options of a decoder,"
              + " unknown_schema and cap_bytes that job had, or which values the job's own options"
              + " had",
          "",
          accepted);
    } else if (!accepted.contains(OTHER)) {
      before.requireKept(decoder, capBytes);
      Set<String> unknown = before.compare(exported.topicId(), settings, asked);
      if (before.secrets != null) {
        settings.requireAll(before.secrets);
      }
      if (!unknown.isEmpty()) {
        requireAccepted(
            "does not say which value its job had for " + String.join(", ", unknown),
            unknown.stream()
                .filter(name -> before.digests != null || mayBeALogin(name))
                .findFirst()
                .map(DecodingSettings::howToMark)
                .orElse(""),
            accepted);
      }
    }
  }

  private void requireKept(String newDecoder, long newCapBytes) {
    if (!newDecoder.equals(decoder)) {
      throw refusal(decoder.isEmpty() ? "no decoder" : "decoder=" + decoder, "");
    }
    if (newCapBytes != capBytes) {
      throw refusal("cap_bytes=" + capBytes, "");
    }
  }

  /** Refuses settings that differ, and gives the names of those that cannot be compared. */
  private Set<String> compare(String topicId, DecodingSettings settings, Set<String> asked) {
    Set<String> unknown = new TreeSet<>();
    if (digests == null) {
      Map<String, String> summed = new TreeMap<>(settings.open());
      summed.putAll(settings.secret());
      summed.keySet().removeIf(TopicReading::isLikeALogin);
      if (!Pins.fingerprint(summed.toString()).equals(decoding)) {
        throw refusal("other options for its decoder, or another unknown_schema", "");
      }
      // An option that is left out now may have been given then.
      asked.forEach(name -> unknown.add(DECODER_PREFIX + name));
      unknown.removeIf(name -> !isLikeALogin(name) || settings.secret().containsKey(name));
      return unknown;
    }
    for (String name : settings.comparedWith(digests.keySet())) {
      String had = digests.get(name);
      String value = settings.open().get(name);
      if (value == null) {
        throw refusal(name, "");
      } else if (had == null) {
        throw refusal("no " + name, DecodingSettings.howToMark(name));
      } else if (had.equals(WITHHELD)) {
        unknown.add(name);
      } else if (!had.equals(digest(topicId, name, value))) {
        throw refusal("another " + name, DecodingSettings.howToMark(name));
      }
    }
    return unknown;
  }

  /** Whether an export must have no digest of this option, from which it could be guessed. */
  static boolean mayBeALogin(String name) {
    return (isLikeALogin(name) || Logins.isNamedLikeOne(name))
        && !NAMES_A_FIELD.matcher(name).find();
  }

  private static boolean isLikeALogin(String name) {
    return name.startsWith(DECODER_PREFIX) && LIKE_A_LOGIN.matcher(name).find();
  }

  private static String digest(String topicId, String name, String value) {
    byte[] salt = (topicId + " " + name).getBytes(UTF_8);
    try {
      return HexFormat.of()
          .formatHex(
              SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                  .generateSecret(new PBEKeySpec(value.toCharArray(), salt, DIGEST_ROUNDS, 64))
                  .getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has PBKDF2", e);
    }
  }

  private static void requireAccepted(String what, String more, Set<String> accepted) {
    if (!accepted.contains(UNCHECKED)) {
      throw new IllegalArgumentException(
          ("the export %s. With others, this job"
                  + " could give other output. Give them as they were, and add accept=%s to the"
                  + " source's address%s")
              .formatted(what, UNCHECKED, more));
    }
  }

  private static IllegalArgumentException refusal(String had, String more) {
    return new IllegalArgumentException(
        ("the exported job had %s, so this one could give other output; give the address as it was,"
                + " or add accept=%s to it%s")
            .formatted(had, OTHER, more));
  }
}
