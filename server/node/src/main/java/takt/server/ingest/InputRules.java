package takt.server.ingest;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.Shadowing;
import takt.kafka.KafkaAddress;
import takt.kafka.ingest.KeyReusedException;
import takt.kafka.ingest.NotStoredException;
import takt.kafka.ingest.RefusedException;
import takt.kafka.ingest.TooLargeException;
import takt.kafka.ingest.TrimmedException;
import takt.server.http.HttpError;

/** What ingest and calls for decisions both ask of a request, and tell its sender. */
public final class InputRules {
  public static final String KEY_HEADER = "Idempotency-Key";

  private static final int MAX_KEY_LENGTH = 255;

  private InputRules() {}

  public static void requireUncompressed(Function<String, Optional<String>> headers) {
    if (!headers.apply("Content-Encoding").orElse("identity").equalsIgnoreCase("identity")) {
      throw new HttpError(415, "a compressed body is not taken; send it as it is");
    }
  }

  public static Optional<String> keyOf(Function<String, Optional<String>> headers) {
    Optional<String> key = headers.apply(KEY_HEADER);
    if (key.isPresent() && (key.get().isEmpty() || key.get().length() > MAX_KEY_LENGTH)) {
      throw new HttpError(
          400,
          "%s has %d characters; give 1 to %d"
              .formatted(KEY_HEADER, key.get().length(), MAX_KEY_LENGTH));
    }
    return key;
  }

  /** The place among a job's sources of the one with this name, which must read Kafka. */
  public static int kafkaSource(JobRecord job, String source) {
    String name = job.spec().name();
    Shadowing shadowOf = job.spec().shadowOf();
    if (shadowOf != null) {
      throw new HttpError(
          409,
          "job '%s' is a shadow, and reads what is sent to job '%s'"
              .formatted(name, shadowOf.liveName()));
    }
    List<Endpoint.Member> parts = job.spec().source().parts();
    List<String> names = parts.stream().map(Endpoint.Member::name).toList();
    int index = names.indexOf(source);
    if (index < 0) {
      throw new HttpError(
          400,
          names.equals(List.of(""))
              ? "job '%s' has one source; leave out ?source".formatted(name)
              : "job '%s' has the sources %s; name one with ?source=NAME".formatted(name, names));
    }
    if (!parts.get(index).scheme().equals(KafkaAddress.SCHEME)) {
      String reader =
          (source.isEmpty() ? "" : "source '" + source + "' of ") + "job '" + name + "'";
      throw new HttpError(409, reader + " does not read Kafka, so it takes no input here");
    }
    return index;
  }

  /** The answer to a request whose first record the job passes over. */
  public static HttpError beforeTheStart() {
    return new HttpError(
        410,
        "the request's first record was stored before the place where the job began to read its topic;"
            + " if it is new, a slow clock has stamped it before the job's start");
  }

  /** The answer to a request whose append has failed. */
  public static HttpError errorOf(IOException e, boolean hasKey) {
    if (e instanceof TooLargeException) {
      return new HttpError(413, e.getMessage() + "; nothing was stored");
    } else if (e instanceof RefusedException) {
      return new HttpError(409, e.getMessage() + "; this request stored nothing");
    } else if (e instanceof NotStoredException) {
      return HttpError.notNow(String.valueOf(e.getMessage()));
    } else if (e instanceof KeyReusedException) {
      return new HttpError(
          422,
          "an earlier request had this %s and another body, so nothing was stored; give each request its own"
              .formatted(KEY_HEADER));
    } else if (e instanceof TrimmedException && hasKey) {
      return new HttpError(
          410,
          e.getMessage()
              + "; look for them in the job's output before you send them under a new key");
    }
    return new HttpError(
        503,
        hasKey
            ? e.getMessage()
                + "; the outcome is open, so send the request again with the same "
                + KEY_HEADER
            : "some of the records may have been stored: " + e.getMessage());
  }
}
