package takt.server.http;

import java.time.Duration;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import takt.client.TaktClient;
import takt.client.TokenStore;
import takt.client.TokenText;
import takt.engine.meta.Tokens;
import takt.platform.Secret;

/** What the bearer of the secret or of a token may ask for. Thread-safe, and it never blocks. */
public final class Bearers {
  /**
   * How long a node that is cut off goes by its last list, and so how long a revoked token can
   * still work. It outlasts the metastore's election, which must not refuse a gateway's calls.
   */
  static final Duration LIST_LASTS = Duration.ofSeconds(10);

  /** The answer to a bearer. */
  public enum Verdict {
    ALLOWED(""),
    /** For a 401. */
    UNKNOWN(
        "this needs the text of the cluster's 'secret' file, or a token that is not revoked: send 'Authorization: Bearer TEXT', or in a browser give it as the password, with any user name"),
    /** For a 403. */
    FORBIDDEN("this token may not do that; 'takt token list' says what it may"),
    /** For an answer that says that the request was not begun. */
    UNSURE(
        "the token cannot be checked, since the metastore does not answer, or was put back to before the token was made; try again");

    private final String why;

    Verdict(String why) {
      this.why = why;
    }

    public String why() {
      return why;
    }
  }

  private record Known(Map<String, Tokens.Entry> byDigest, int version, long asOfNanos) {}

  private final Secret secret;
  private final LongSupplier nanos;
  private volatile @Nullable Known known;

  Bearers(Secret secret, LongSupplier nanos) {
    this.secret = secret;
    this.nanos = nanos;
  }

  /** Follows the cluster's tokens for as long as the client is open. */
  public static Bearers of(TaktClient client) {
    Bearers bearers = new Bearers(client.access().secret(), System::nanoTime);
    client.tokens().follow(bearers::use);
    return bearers;
  }

  void use(TokenStore.Listing list) {
    known =
        new Known(
            list.tokens().all().stream()
                .collect(Collectors.toMap(Tokens.Entry::digest, entry -> entry)),
            list.version(),
            list.asOfNanos());
  }

  /** The path is as it was sent, without its query. */
  public Verdict check(String offered, String method, String rawPath) {
    if (secret.matchesToken(offered)) {
      return Verdict.ALLOWED;
    } else if (!offered.startsWith(Tokens.PREFIX)) {
      return Verdict.UNKNOWN;
    }
    Known now = known;
    if (now == null) {
      return Verdict.UNSURE;
    }
    Tokens.Entry token = now.byDigest().get(TokenStore.digest(secret, offered));
    // The metrics are how an operator hears that the metastore is away.
    boolean isScrape = token != null && rawPath.equals("/metrics");
    if (nanos.getAsLong() - now.asOfNanos() > LIST_LASTS.toNanos() && !isScrape) {
      return Verdict.UNSURE;
    } else if (token == null) {
      return TokenText.isNewer(secret, offered, now.version()) ? Verdict.UNSURE : Verdict.UNKNOWN;
    }
    return may(token, method, rawPath) ? Verdict.ALLOWED : Verdict.FORBIDDEN;
  }

  private static boolean may(Tokens.Entry token, String method, String rawPath) {
    String job = token.sendsTo();
    return job.isEmpty()
        ? method.equals("GET")
        : method.equals("POST")
            && (rawPath.equals("/v1/ingest/" + job) || rawPath.equals("/v1/decide/" + job));
  }
}
