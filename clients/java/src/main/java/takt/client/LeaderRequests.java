package takt.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import takt.engine.job.ChangeToken;
import takt.engine.job.JobRecord;
import takt.platform.Access;

/**
 * Sends a {@link TaktClient}'s requests to the leader, so that each change is made once, however
 * often it is sent. Thread-safe.
 */
final class LeaderRequests {
  private final Access access;
  private final MetastoreReads catalog;
  private @Nullable LeaderLink link;

  LeaderRequests(Access access, MetastoreReads catalog) {
    this.access = access;
    this.catalog = catalog;
  }

  /** For a request that does no harm when it is repeated. */
  String send(String method, String path, String body, Map<String, String> headers) {
    return link().send(method, path, body, headers, Optional::empty);
  }

  /** Makes a change that applies from some batch on, and gives that batch. */
  long apply(JobRecord job, String method, String action, String body) {
    String answer = changeOnce(job, method, action, body, UUID.randomUUID().toString());
    return LeaderLink.parse(answer, Api.Applied.class).fromBatch();
  }

  /** Sends a change again until the leader answers, or the job's record shows that it is made. */
  String changeOnce(JobRecord job, String method, String action, String body, String token) {
    return link()
        .send(
            method,
            jobPath(job.spec().name()) + "/" + action,
            body,
            about(job, token),
            () ->
                ChangeToken.of(token).resultIn(latest(job)).stream()
                    .mapToObj(result -> Json.text(new Api.Applied(result)))
                    .findAny());
  }

  void change(String method, String path, Map<String, String> headers, BooleanSupplier done) {
    link()
        .send(
            method,
            path,
            "",
            headers,
            () -> done.getAsBoolean() ? Optional.of("") : Optional.empty());
  }

  /** The same job as it is now, and not a later one of its name. */
  JobRecord latest(JobRecord job) {
    String name = job.spec().name();
    return catalog
        .latestJob(name)
        .filter(now -> now.id() == job.id())
        .orElseThrow(() -> NotFoundException.deleted(name));
  }

  /** The headers of a request for this very job. The token may be empty. */
  static Map<String, String> about(JobRecord job, String token) {
    return Map.of(Api.JOB_ID_HEADER, Long.toString(job.id()), ChangeToken.HEADER, token);
  }

  static String jobPath(String name) {
    return "/v1/jobs/" + encode(name);
  }

  static String encode(String segment) {
    return URLEncoder.encode(segment, UTF_8).replace("+", "%20");
  }

  /** Made on first use, since readers need no HTTP and its start is slow. */
  private synchronized LeaderLink link() {
    if (link == null) {
      link = new LeaderLink(access, catalog);
    }
    return link;
  }
}
