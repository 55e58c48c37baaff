package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import takt.client.Api;
import takt.client.JobResult;
import takt.client.MetastoreReads;
import takt.client.TaktClient;
import takt.client.UpgradeWait;
import takt.engine.coordinator.Admin;
import takt.engine.job.ChangeToken;
import takt.engine.job.DeleteOption;
import takt.engine.job.JobRecord;
import takt.engine.job.Submission;
import takt.engine.policy.ArchiveTuning;
import takt.jobs.FraudJob;
import takt.server.job.RefitWeights;

/** The requests that change something. Only the leader meets them. */
final class JobRoutes {
  private static final int MAX_JSON_BYTES = 1 << 20;

  /** Base64 makes four bytes of three. */
  private static final int MAX_WITH_JAR_BYTES = Submission.MAX_JAR_BYTES / 3 * 4 + MAX_JSON_BYTES;

  private final Admin admin;
  private final TaktClient client;

  /** A jar is in the heap, twice at times, from its first byte until the workers have stored it. */
  private final Turns largeJars =
      new Turns(1, Duration.ofSeconds(45), "other jars are being stored; try again");

  JobRoutes(Admin admin, TaktClient client) {
    this.admin = admin;
    this.client = client;
  }

  void addTo(HttpRoutes routes) {
    routes.add("POST", "/v1/jobs", withJar(this::submit));
    routes.add(
        "POST", "/v1/jobs/{name}/imported", request -> act(request, once(request)::imported));
    routes.add("POST", "/v1/jobs/{name}/cancel", request -> act(request, once(request)::cancel));
    routes.add("POST", "/v1/jobs/{name}/stop", request -> act(request, once(request)::stop));
    routes.add("POST", "/v1/jobs/{name}/resume", request -> act(request, once(request)::resume));
    routes.add(
        "POST",
        "/v1/jobs/{name}/accept-replay",
        request -> act(request, name -> once(request).resume(name, true)));
    routes.add("POST", "/v1/jobs/{name}/upgrade", withJar(this::upgrade), "try");
    routes.add("POST", "/v1/jobs/{name}/promote", this::promote);
    routes.add("POST", "/v1/jobs/{name}/retain", this::retain);
    routes.add("POST", "/v1/jobs/{name}/reconnect", this::reconnect);
    routes.add(
        "POST",
        "/v1/jobs/{name}/checkpoint",
        request -> act(request, once(request)::hastenCheckpoint));
    routes.add("POST", "/v1/jobs/{name}/connector-facts", this::connectorFacts);
    routes.add("DELETE", "/v1/jobs/{name}", this::delete, "free_input", "drop_unpublished");
    routes.add("PUT", "/v1/jobs/{name}/parameters/{parameter}", this::setParameter, "try");
    routes.add("PUT", "/v1/jobs/{name}/parameters/{parameter}/file", withJar(this::setFile), "try");
    routes.add("POST", "/v1/jobs/{name}/parameters/{parameter}/result", this::setResult, "try");
    routes.add("POST", "/v1/jobs/{name}/parameters/{parameter}/trial", withJar(this::tryValue));
    routes.add("POST", "/v1/jobs/{name}/skip", this::skip);
    routes.add("POST", "/v1/jobs/{name}/weights", this::weights, "try");
    routes.add(
        "POST",
        "/v1/workers/{id}/retire",
        request -> done(request, admin.retire(request.path("id"))));
    routes.add(
        "POST",
        "/v1/workers/{id}/retire-by-force",
        request -> done(request, admin.retireByForce(request.path("id"))));
  }

  private HttpRoutes.Handler withJar(HttpRoutes.Handler handler) {
    return request -> {
      if (!request.isLargerThan(MAX_JSON_BYTES)) {
        handler.handle(request);
        return;
      }
      try (Turns.Turn unused = largeJars.take()) {
        handler.handle(request);
      }
    };
  }

  private void submit(Request request) throws IOException {
    Submission submission = request.json(Api.Submit.class, MAX_WITH_JAR_BYTES).toSubmission();
    List<String> notices = new CopyOnWriteArrayList<>();
    Answers.toChange(admin.submit(submission, notices::add));
    request.reply(200, new Api.Submitted(notices));
  }

  private void upgrade(Request request) throws IOException {
    Api.Upgrade body = request.json(Api.Upgrade.class, MAX_WITH_JAR_BYTES);
    String code = Api.required(body.job(), "job");
    byte[] jar = requireNonNullElse(body.jar(), new byte[0]);
    Submission.checkJarSize(jar.length);
    MetastoreReads catalog = client.catalog();
    JobRecord before = catalog.jobOrThrow(request.path("name"));
    String name = before.spec().name();
    Answers.toChange(trying(request).upgrade(name, code, jar, Api.checked(body.options())));
    boolean isSafe =
        before.spec().archiving() == null
            || new UpgradeWait(catalog, before, catalog.jobOrThrow(name).latestCode().revision())
                .isDoneWithin(Duration.ofMillis(ArchiveTuning.CHANGE_PATIENCE_MS));
    request.reply(isSafe ? 200 : 202, Map.of());
  }

  private void promote(Request request) throws IOException {
    Api.Promote body = request.json(Api.Promote.class, MAX_JSON_BYTES);
    MetastoreReads catalog = client.catalog();
    JobRecord shadow = catalog.jobOrThrow(request.path("name"));
    long batch = Answers.toChange(once(request).promote(shadow.spec().name(), body.options()));
    JobRecord live = catalog.liveJobOf(shadow);
    boolean isSafe =
        live.spec().archiving() == null
            || UpgradeWait.ofPromotion(catalog, live, shadow)
                .isDoneWithin(Duration.ofMillis(ArchiveTuning.CHANGE_PATIENCE_MS));
    request.reply(isSafe ? 200 : 202, new Api.Applied(batch));
  }

  private void retain(Request request) throws IOException {
    Api.Retain body = request.json(Api.Retain.class, MAX_JSON_BYTES);
    long retainMs = Api.required(body.retainMs(), "retain_ms");
    act(request, name -> once(request).retain(name, retainMs));
  }

  private void reconnect(Request request) throws IOException {
    Api.Reconnect body = request.json(Api.Reconnect.class, MAX_JSON_BYTES);
    Map<String, String> sources = new TreeMap<>(requireNonNullElse(body.sources(), Map.of()));
    Map<String, String> sinks = new TreeMap<>(requireNonNullElse(body.sinks(), Map.of()));
    if (sources.size() + sinks.size() == 0
        || sources.containsValue(null)
        || sinks.containsValue(null)) {
      throw new HttpError(400, "give the new address of a source or a sink");
    }
    act(request, name -> once(request).reconnect(name, sources, sinks));
  }

  private void connectorFacts(Request request) throws IOException {
    request.reply(200, Answers.toChange(once(request).connectorFacts(existing(request))));
  }

  private void setParameter(Request request) throws IOException {
    byte[] body = request.body(MAX_JSON_BYTES);
    request.room().reserve(4L * body.length); // As characters, twice.
    String json;
    try {
      json = UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
    } catch (CharacterCodingException e) {
      throw new HttpError(400, "the value is not UTF-8; save it as that");
    }
    set(request, request.path("parameter"), json.replaceFirst("^\uFEFF", ""));
  }

  private void setFile(Request request) throws IOException {
    byte[] file =
        Api.required(request.json(Api.ParameterFile.class, MAX_WITH_JAR_BYTES).file(), "file");
    setFile(request, file);
  }

  private void setFile(Request request, byte[] file) throws IOException {
    request.reply(
        200,
        new Api.Applied(
            Answers.toChange(
                trying(request).setFile(existing(request), request.path("parameter"), file))));
  }

  private void tryValue(Request request) throws IOException {
    Api.Trial body = request.json(Api.Trial.class, MAX_WITH_JAR_BYTES);
    String parameter = request.path("parameter");
    if ((body.json() == null) == (body.file() == null)) {
      throw new HttpError(400, "give either json or file");
    }
    request.reply(
        200,
        Answers.toChange(
            body.file() != null
                ? once(request).tryFile(existing(request), parameter, body.file())
                : once(request)
                    .tryParameter(
                        existing(request), parameter, Api.required(body.json(), "json"))));
  }

  private Admin trying(Request request) {
    return switch (request.query("try").orElse("true")) {
      case "true" -> once(request).trying();
      case "false" -> once(request);
      default -> throw new HttpError(400, "try must be true or false");
    };
  }

  private void setResult(Request request) throws IOException {
    JobResult result = request.json(JobResult.class, MAX_JSON_BYTES);
    var unused = Api.required(result.job(), "job");
    if (result.asFile()) {
      setFile(request, result.json(client, request.room()).getBytes(UTF_8));
    } else {
      set(request, request.path("parameter"), result.json(client, request.room()));
    }
  }

  private void skip(Request request) throws IOException {
    String record = Api.required(request.json(Api.Skip.class, MAX_JSON_BYTES).record(), "record");
    long batch = Answers.toChange(once(request).skip(existing(request), record));
    request.reply(200, new Api.Applied(batch));
  }

  private void weights(Request request) throws IOException {
    String refit = Api.required(request.json(Api.Weights.class, MAX_JSON_BYTES).refit(), "refit");
    set(request, FraudJob.WEIGHTS, RefitWeights.of(client, refit, request.room()));
  }

  private void set(Request request, String parameter, String json) throws IOException {
    long batch = Answers.toChange(trying(request).setParameter(existing(request), parameter, json));
    request.reply(200, new Api.Applied(batch));
  }

  private void act(Request request, Function<String, CompletableFuture<Void>> action)
      throws IOException {
    done(request, action.apply(existing(request)));
  }

  private void delete(Request request) throws IOException {
    Set<DeleteOption> options = EnumSet.noneOf(DeleteOption.class);
    for (DeleteOption option : DeleteOption.values()) {
      String given = request.query(option.parameter()).orElse("false");
      if (given.equals("true")) {
        options.add(option);
      } else if (!given.equals("false")) {
        throw new HttpError(400, option.parameter() + " must be true or false");
      }
    }
    // The leader is asked first, since only it can tell a repeat from a job that never was.
    try {
      done(request, once(request).delete(request.path("name"), options));
    } catch (IllegalArgumentException refusal) {
      var unused = existing(request);
      throw refusal;
    }
  }

  private Admin once(Request request) {
    Admin once = admin.once(ChangeToken.of(request.header(ChangeToken.HEADER).orElse("")));
    try {
      return request.header(Api.JOB_ID_HEADER).map(Long::parseLong).map(once::about).orElse(once);
    } catch (NumberFormatException e) {
      throw new HttpError(400, "the header " + Api.JOB_ID_HEADER + " must be a job's id");
    }
  }

  private String existing(Request request) {
    return client.catalog().jobOrThrow(request.path("name")).spec().name();
  }

  private static void done(Request request, CompletableFuture<Void> change) throws IOException {
    Answers.toChange(change);
    request.reply(200, Map.of());
  }
}
