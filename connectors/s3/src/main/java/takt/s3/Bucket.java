package takt.s3;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import takt.engine.job.ArchiveStore;

/**
 * The objects under one prefix. Each is written with one request, which S3 applies whole or not at
 * all, so no multipart upload is ever left behind.
 */
public final class Bucket implements ArchiveStore {
  private static final Duration SILENCE = Duration.ofSeconds(10);

  /** Lets a pack through at 140 kB/s. */
  private static final Duration LONGEST_CALL = Duration.ofSeconds(60);

  /** A leader has a call or two under way for each job, and none should wait for another job's. */
  private static final int MOST_CONNECTIONS = 2_000;

  /** A conditional write that meets another gets 409, which says nothing of its condition. */
  private static final int TRIES_IN_A_RACE = 4;

  private static final int NOT_FOUND = 404;
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private static @Nullable S3Client usual;

  private final S3Client client;
  private final S3Address address;

  public Bucket(S3Client client, S3Address address) {
    this.client = client;
    this.address = address;
  }

  /** A client's settings, but for the endpoint, the region and the login. */
  public static S3ClientBuilder clientBuilder() {
    return S3Client.builder()
        .httpClientBuilder(httpBuilder())
        // The checksum then goes in a header. Some stores misread one that follows the body.
        .serviceConfiguration(settings -> settings.chunkedEncodingEnabled(false))
        .overrideConfiguration(settings -> settings.apiCallTimeout(LONGEST_CALL));
  }

  /**
   * The JDK's client cannot close a TLS connection while a write to it blocks, so with that a call
   * would have no limit.
   */
  static Apache5HttpClient.Builder httpBuilder() {
    return Apache5HttpClient.builder()
        .connectionTimeout(SILENCE)
        .socketTimeout(SILENCE)
        .maxConnections(MOST_CONNECTIONS);
  }

  static synchronized Bucket withUsualSettings(S3Address address) throws IOException {
    if (usual == null) {
      // The SDK has no setting for this, and few other stores have a host name for each bucket.
      boolean hasOwnEndpoint =
          Stream.of("AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3")
              .anyMatch(System.getenv()::containsKey);
      try {
        usual = clientBuilder().forcePathStyle(hasOwnEndpoint).build();
      } catch (SdkException e) {
        throw failure(address, e);
      }
    }
    return new Bucket(usual, address);
  }

  @Override
  public OptionalLong sizeOf(String name) throws IOException {
    return ask(() -> OptionalLong.of(head(name).contentLength()), NOT_FOUND)
        .orElse(OptionalLong.empty());
  }

  @Override
  public String versionOf(String name) throws IOException {
    return ask(() -> head(name).eTag(), NOT_FOUND).orElse(ABSENT);
  }

  private HeadObjectResponse head(String name) {
    return client.headObject(to -> to.bucket(address.bucket()).key(address.keyOf(name)));
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    if (length == 0) {
      return new byte[0];
    }
    return readVersioned(name, offset, length).bytes();
  }

  /** Like {@link #read} of at least one byte, with the version that has those. */
  public Versioned readVersioned(String name, long offset, int length) throws IOException {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    return ask(() -> get(name, range), NOT_FOUND, RANGE_NOT_SATISFIABLE)
        .orElse(new Versioned(new byte[0], ABSENT));
  }

  @Override
  public Versioned readVersioned(String name) throws IOException {
    return ask(() -> get(name, null), NOT_FOUND).orElse(new Versioned(new byte[0], ABSENT));
  }

  private Versioned get(String name, @Nullable String range) {
    return client.getObject(
        to -> to.bucket(address.bucket()).key(address.keyOf(name)).range(range), Bucket::whole);
  }

  /** An answer that breaks off is asked for again. */
  private static Versioned whole(GetObjectResponse answer, InputStream body) {
    try {
      return new Versioned(body.readAllBytes(), answer.eTag());
    } catch (IOException e) {
      throw RetryableException.create("an answer was cut short", e);
    }
  }

  @Override
  public void write(String name, byte[] bytes) throws IOException {
    var unused = ask(() -> put(name, bytes, PutObjectRequest.builder()));
  }

  /** Writes an object that is too large for the heap. */
  public void write(String name, FileChannel content) throws IOException {
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> streamOf(content), content.size(), "application/octet-stream");
    var unused =
        ask(
            () ->
                client.putObject(to -> to.bucket(address.bucket()).key(address.keyOf(name)), body));
  }

  /** Each try gets one of its own, and closing it leaves the channel open. */
  private static InputStream streamOf(FileChannel content) {
    return new InputStream() {
      private long position;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int start, int length) throws IOException {
        int count = content.read(ByteBuffer.wrap(into, start, length), position);
        position += Math.max(0, count);
        return count;
      }
    };
  }

  /** The store does the work, and the copy appears whole. */
  public void copy(String from, String to) throws IOException {
    var unused =
        ask(
            () ->
                client.copyObject(
                    request ->
                        request
                            .sourceBucket(address.bucket())
                            .sourceKey(address.keyOf(from))
                            .destinationBucket(address.bucket())
                            .destinationKey(address.keyOf(to))));
  }

  /** A try whose answer is late or lost has the next one refused. */
  @Override
  public Optional<String> replace(String name, String version, byte[] bytes) throws IOException {
    PutObjectRequest.Builder condition =
        version.equals(ABSENT)
            ? PutObjectRequest.builder().ifNoneMatch("*")
            : PutObjectRequest.builder().ifMatch(version);
    for (int tries = 1; ; tries++) {
      try {
        return ask(() -> put(name, bytes, condition));
      } catch (IOException e) {
        if (isAnswer(e.getCause(), PRECONDITION_FAILED, NOT_FOUND)) {
          boolean wasRepeated =
              tries > 1 || (e.getCause() instanceof SdkException last && last.numAttempts() > 1);
          return wasRepeated ? versionIfItHas(name, bytes) : Optional.empty();
        } else if (tries == TRIES_IN_A_RACE || !isAnswer(e.getCause(), CONFLICT)) {
          throw e;
        }
      }
    }
  }

  private String put(String name, byte[] bytes, PutObjectRequest.Builder request) {
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream");
    return client
        .putObject(request.bucket(address.bucket()).key(address.keyOf(name)).build(), body)
        .eTag();
  }

  @Override
  public Map<String, Long> list(String prefix) throws IOException {
    int start = address.keyOf("").length();
    Supplier<Map<String, Long>> allPages =
        () -> {
          Map<String, Long> sizes = new TreeMap<>();
          client
              .listObjectsV2Paginator(
                  to -> to.bucket(address.bucket()).prefix(address.keyOf(prefix)))
              .contents()
              .forEach(object -> sizes.put(object.key().substring(start), object.size()));
          return sizes;
        };
    return ask(allPages).orElseThrow();
  }

  @Override
  public void delete(String name) throws IOException {
    var unused =
        ask(
            () -> client.deleteObject(to -> to.bucket(address.bucket()).key(address.keyOf(name))),
            NOT_FOUND);
  }

  /** Empty if the store answers with one of these statuses about the object. */
  private <T> Optional<T> ask(Supplier<T> request, int... refusals) throws IOException {
    try {
      return Optional.of(request.get());
    } catch (SdkException | UncheckedIOException e) {
      if (isAnswer(e, refusals)) {
        return Optional.empty();
      }
      throw failure(address, e);
    }
  }

  private static boolean isAnswer(@Nullable Throwable failure, int... statuses) {
    return failure instanceof S3Exception answer
        && !(failure instanceof NoSuchBucketException)
        && IntStream.of(statuses).anyMatch(status -> status == answer.statusCode());
  }

  private static IOException failure(S3Address address, RuntimeException cause) {
    return new IOException(address + " fails with: " + cause.getMessage(), cause);
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
