package takt.connectors.synthetic;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * What a synthetic log holds. Made by {@link #parse} or {@link #read}, which check every value and
 * throw {@link IllegalArgumentException} with a message for the user.
 *
 * @param json the text that parses to this profile
 */
public record Profile(
    String json,
    long seed,
    int partitions,
    long cards,
    long merchants,
    double cardZipf,
    double merchantZipf,
    double partitionSkew,
    double invalidShare,
    double lateShare,
    long lateMaxMs,
    double fraudShare,
    List<Phase> phases) {

  /**
   * A period of log time with one rate.
   *
   * @param preload whether the phase has one valid record for each card, and no other
   */
  public record Phase(
      long durationMs,
      long records,
      double hotMerchantShare,
      double hotCardShare,
      double idlePartitionShare,
      boolean preload) {}

  private static final int MAX_JSON_BYTES = 256 << 10;
  private static final int MAX_PARTITIONS = 65_536;
  private static final long MAX_PHASES_TIMES_PARTITIONS = 4_000_000;
  private static final long MAX_KEYS = 1_000_000_000_000_000_000L;
  private static final long MAX_RECORDS = 10_000_000_000_000L;
  private static final long MAX_SECONDS = 1_000_000_000;

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  public static Profile read(Path file) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException("there is no profile file at " + file);
    }
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_JSON_BYTES + 1);
      if (bytes.length > MAX_JSON_BYTES) {
        throw new IllegalArgumentException("a profile may have 256 KiB at most");
      }
      return of(JSON.readTree(bytes));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(file + ": " + notJson(e), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  public static Profile parse(String json) {
    try {
      return of(JSON.readTree(json));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(notJson(e), e);
    }
  }

  public long durationMs() {
    return phases.stream().mapToLong(Phase::durationMs).sum();
  }

  public long records() {
    return phases.stream().mapToLong(Phase::records).sum();
  }

  private static String notJson(JsonProcessingException e) {
    JsonLocation at = e.getLocation();
    String place = at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
    return "not JSON" + place + ": " + e.getOriginalMessage();
  }

  private static Profile of(JsonNode tree) {
    ProfileKeys keys = new ProfileKeys(tree, "the profile");
    long cards = keys.whole("cards", 20_000_000, 1, MAX_KEYS);
    List<Phase> phases = new ArrayList<>();
    for (JsonNode phase : keys.list("phases")) {
      phases.add(phase(new ProfileKeys(phase, "phases[" + phases.size() + "]"), cards));
    }
    Profile profile =
        new Profile(
            tree.toString(),
            keys.whole("seed", 0, Long.MIN_VALUE, Long.MAX_VALUE),
            (int) keys.whole("partitions", 64, 1, MAX_PARTITIONS),
            cards,
            keys.whole("merchants", 200_000, 1, MAX_KEYS),
            keys.number("card_zipf", 0.6, 0, 10),
            keys.number("merchant_zipf", 1, 0, 10),
            keys.number("partition_skew", 1, 1, 1_000_000),
            keys.number("invalid_share", 0.0001, 0, 1),
            keys.number("late_share", 0.01, 0, 1),
            keys.whole("late_max_ms", 30_000, 0, MAX_SECONDS * 1000),
            keys.number("fraud_share", 0.002, 0, 1),
            List.copyOf(phases));
    keys.finish("seed", "phases");
    if (profile.records() > MAX_RECORDS || profile.durationMs() > MAX_SECONDS * 1000) {
      throw new IllegalArgumentException(
          "the phases hold %d records in %d ms: the limits are 10^13 records and 10^9 seconds"
              .formatted(profile.records(), profile.durationMs()));
    }
    if ((long) phases.size() * profile.partitions() > MAX_PHASES_TIMES_PARTITIONS) {
      throw new IllegalArgumentException(
          "%d phases times %d partitions is over the limit of %d: use fewer of either"
              .formatted(phases.size(), profile.partitions(), MAX_PHASES_TIMES_PARTITIONS));
    }
    return profile;
  }

  private static Phase phase(ProfileKeys keys, long cards) {
    double rate = keys.number("rate", 0, 0, 10_000_000_000L);
    double hotMerchantShare = keys.number("hot_merchant_share", 0, 0, 1);
    double idleShare = keys.number("idle_partition_share", 0, 0, 1);
    if (idleShare == 1 && rate > 0) {
      throw keys.error("every partition is idle, so none can carry the rate: set the rate to 0");
    }
    // A preload gains figures with full-size state; its effect was not measured by itself. Off
    // because it replaces the phase's traffic. Turn it on in a benchmark's first phase. No journal
    // entry covers it.
    if (keys.flag("preload")) {
      keys.finish("rate");
      if (cards > MAX_RECORDS || cards > rate * MAX_SECONDS) {
        throw keys.error("a preload of " + cards + " cards would never end: raise its rate");
      }
      long durationMs = (long) Math.ceil(cards * 1000.0 / rate);
      return new Phase(durationMs, cards, hotMerchantShare, 0, idleShare, true);
    }
    double seconds = keys.number("seconds", 0, 0, MAX_SECONDS);
    double hotCardShare = keys.number("hot_card_share", 0, 0, 1);
    keys.finish("seconds", "rate");
    long durationMs = Math.round(seconds * 1000);
    if (Math.abs(seconds * 1000 - durationMs) > 0.001) {
      String shown = BigDecimal.valueOf(seconds).toPlainString();
      throw keys.error("seconds is " + shown + ", but must be a whole number of milliseconds");
    }
    if (rate * seconds > MAX_RECORDS) {
      throw keys.error("rate times seconds is over the limit of 10^13 records");
    }
    long records = durationMs == 0 ? 0 : Math.round(rate * seconds);
    return new Phase(durationMs, records, hotMerchantShare, hotCardShare, idleShare, false);
  }
}
