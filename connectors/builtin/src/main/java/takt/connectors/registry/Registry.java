package takt.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A schema registry that has Confluent's REST API. Thread-safe. Its failures are plain {@link
 * IOException}s without a cause, so that none is taken for a complaint about a record.
 */
public final class Registry {
  private static final int TIMEOUT_MS = 3000;

  /**
   * How often one request is sent again to a registry that limits its rate, and the longest pause.
   */
  private static final int MAX_REPEATS = 20;

  private static final int MAX_PAUSE_SECONDS = 2;

  private static final int MAX_ANSWER_BYTES = 8 << 20;
  private static final int MAX_REFERENCES = 1000;
  private static final String IDS = "/schemas/ids/";
  private static final String CONTENT_TYPE = "application/vnd.schemaregistry.v1+json";
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * @param type {@code AVRO}, {@code PROTOBUF} or {@code JSON}
   * @param references the texts that it needs, by name, each after those that it needs itself
   */
  public record Schema(String type, String text, Map<String, String> references) {}

  private record Answer(int status, JsonNode body) {
    /** A proxy's or a wrong path's 404 has no such code. */
    boolean isAbsent() {
      return status == 404 && body.path("error_code").asInt() / 100 == 404;
    }

    /** A subject of a context is written {@code :.CONTEXT:NAME}. A reference may leave that out. */
    String inItsContext(String subject) {
      String own = body.path("subject").asText();
      return own.startsWith(":.") && !subject.startsWith(":.")
          ? own.substring(0, own.indexOf(':', 1) + 1) + subject
          : subject;
    }
  }

  private final List<URI> servers;
  private final @Nullable String authorization;
  private final @Nullable SSLContext tls;

  /**
   * @param servers tried in turn
   */
  public Registry(List<URI> servers, @Nullable String authorization, @Nullable SSLContext tls) {
    this.servers = servers;
    this.authorization = authorization;
    this.tls = tls;
  }

  /** Tells it from other registries, which give the same ids to other schemas. */
  public String address() {
    return servers.get(0).toString();
  }

  /**
   * The schema that an id stands for in a subject's records. Each context of a registry counts its
   * own ids, and the subject tells it which is meant. Some registries find no id that is registered
   * under another subject only, so they are asked again without.
   */
  public Optional<Schema> byId(int id, String subject) throws IOException {
    Answer answer = call(IDS + id + "?subject=" + encoded(subject), null);
    return answer.isAbsent() ? inDefaultContext(id) : schemaIn(answer);
  }

  public Optional<Schema> inDefaultContext(int id) throws IOException {
    return schemaIn(call(IDS + id, null));
  }

  public Optional<Schema> latest(String subject) throws IOException {
    return schemaIn(call(versions(subject) + "/latest", null));
  }

  /** The id of a subject's latest schema, or -1 if it has none. */
  public int latestId(String subject) throws IOException {
    Answer answer = call(versions(subject) + "/latest", null);
    return answer.isAbsent() ? -1 : field(answer, "id").asInt();
  }

  /** A subject's schemas, oldest first, with those that were deleted and can still be read. */
  public List<Schema> history(String subject) throws IOException {
    return versionsOf(subject).stream().map(Version::schema).toList();
  }

  /** The ids that a subject had before this one, oldest first. None if it never had this one. */
  public List<Integer> idsBefore(int id, String subject) throws IOException {
    List<Integer> ids = versionsOf(subject).stream().map(Version::id).toList();
    return ids.subList(0, Math.max(0, ids.indexOf(id)));
  }

  private record Version(int id, Schema schema) {}

  private List<Version> versionsOf(String subject) throws IOException {
    int latest = call(versions(subject) + "/latest", null).body.path("version").asInt();
    List<Version> schemas = new ArrayList<>();
    for (int version = 1; ; version++) {
      Answer answer = call(versions(subject) + "/" + version + "?deleted=true", null);
      Optional<Schema> schema = schemaIn(answer);
      schema.ifPresent(its -> schemas.add(new Version(answer.body.path("id").asInt(), its)));
      // The server that named the latest may lag, and later ones may have been deleted.
      if (version > latest && answer.body.path("version").asInt() != version) {
        return schemas;
      }
    }
  }

  /** Gives the schema's id, which is the old one if the registry has it already. */
  public int register(String subject, String type, String text) throws IOException {
    Answer answer =
        call(versions(subject), JSON.writeValueAsBytes(Map.of("schemaType", type, "schema", text)));
    if (answer.status == 409 || answer.status == 422) {
      throw new IllegalArgumentException(
          "%s refuses the output's schema for the subject '%s': %s"
              .formatted(this, subject, answer.body.path("message").asText()));
    }
    return field(answer, "id").asInt();
  }

  private Optional<Schema> schemaIn(Answer answer) throws IOException {
    if (answer.isAbsent()) {
      return Optional.empty();
    }
    String text = field(answer, "schema").asText();
    Map<String, String> references = new LinkedHashMap<>();
    addReferences(answer, references, 0);
    return Optional.of(new Schema(answer.body.path("schemaType").asText("AVRO"), text, references));
  }

  private void addReferences(Answer from, Map<String, String> into, int depth) throws IOException {
    for (JsonNode reference : from.body.path("references")) {
      String name = reference.path("name").asText();
      if (depth + into.size() > MAX_REFERENCES) {
        throw new IOException(this + " has a schema with over " + MAX_REFERENCES + " references");
      }
      if (!into.containsKey(name)) {
        Answer answer =
            call(
                versions(from.inItsContext(reference.path("subject").asText()))
                    + "/"
                    + reference.path("version").asInt()
                    + "?deleted=true",
                null);
        addReferences(answer, into, depth + 1);
        into.put(name, field(answer, "schema").asText());
      }
    }
  }

  private static String versions(String subject) {
    return "/subjects/" + encoded(subject) + "/versions";
  }

  private static String encoded(String subject) {
    return URLEncoder.encode(subject, UTF_8).replace("+", "%20");
  }

  private JsonNode field(Answer answer, String name) throws IOException {
    if (answer.status == 401 || answer.status == 403) {
      throw new IOException(
          "%s refuses Takt's login (%d); check basic.auth.user.info or bearer.auth.token in the config file"
              .formatted(this, answer.status));
    }
    if (answer.status != 200 || !answer.body.hasNonNull(name)) {
      throw new IOException(
          "%s answers %d: %.200s"
              .formatted(
                  this,
                  answer.status,
                  answer.body.path("message").asText("it may be another kind of server")));
    }
    return answer.body.get(name);
  }

  /** A thing is absent only if every server says so, since one may lag behind the others. */
  private Answer call(String path, byte @Nullable [] body) throws IOException {
    String problem = null;
    Answer absent = null;
    for (URI server : servers) {
      try {
        Answer answer = call(server, path, body);
        if (answer.isAbsent()) {
          absent = answer;
        } else if (answer.status < 500) {
          return answer;
        } else {
          problem = server + " answers " + answer.status;
        }
      } catch (IOException e) {
        problem = server + ": " + e;
      }
    }
    if (absent != null && problem == null) {
      return absent;
    }
    throw new IOException("cannot use " + this + " (" + problem + ")");
  }

  /** Waits out a limit on the rate here, so that a series of requests keeps its progress. */
  private Answer call(URI server, String path, byte @Nullable [] body) throws IOException {
    for (int repeats = 0; ; repeats++) {
      HttpURLConnection http = send(server, path, body);
      Answer answer = answerOf(http);
      if (answer.status != 429 || repeats == MAX_REPEATS) {
        return answer;
      }
      try {
        TimeUnit.SECONDS.sleep(
            Math.min(MAX_PAUSE_SECONDS, http.getHeaderFieldInt("Retry-After", 1)));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while the registry limits its rate");
      }
    }
  }

  private HttpURLConnection send(URI server, String path, byte @Nullable [] body)
      throws IOException {
    var http = (HttpURLConnection) URI.create(server + path).toURL().openConnection();
    http.setConnectTimeout(TIMEOUT_MS);
    http.setReadTimeout(TIMEOUT_MS);
    http.setInstanceFollowRedirects(false);
    http.setRequestProperty("Accept", CONTENT_TYPE + ", application/json");
    if (authorization != null) {
      http.setRequestProperty("Authorization", authorization);
    }
    if (tls != null && http instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls.getSocketFactory());
    }
    if (body != null) {
      http.setRequestProperty("Content-Type", CONTENT_TYPE);
      http.setDoOutput(true);
      try (OutputStream out = http.getOutputStream()) {
        out.write(body);
      }
    }
    return http;
  }

  private static Answer answerOf(HttpURLConnection http) throws IOException {
    int status = http.getResponseCode();
    try (InputStream in = status < 400 ? http.getInputStream() : http.getErrorStream()) {
      return new Answer(
          status, JSON.readTree(in == null ? new byte[0] : in.readNBytes(MAX_ANSWER_BYTES)));
    } catch (JsonProcessingException notJson) {
      return new Answer(status, JSON.missingNode());
    }
  }

  @Override
  public String toString() {
    return "the schema registry " + servers.get(0);
  }
}
