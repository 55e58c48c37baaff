package takt.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.regions.Region;
import takt.engine.job.ArchiveStore;

/** A bucket behind TLS, whose server is the test's. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BucketTest {
  private static final String SECRET = "made-up";

  private static HttpsServer server;
  private static TrustManagerFactory trust;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String options =
        "-genkeypair -keyalg EC -dname CN=s3 -ext san=ip:127.0.0.1 -keystore keys -storepass "
            + SECRET;
    List<String> command =
        Stream.concat(Stream.of(keytool), Stream.of(options.split(" "))).toList();
    assertThat(new ProcessBuilder(command).directory(dir.toFile()).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(dir.resolve("keys").toFile(), SECRET.toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, SECRET.toCharArray());
    trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.start();
  }

  @AfterAll
  static void stop() {
    server.stop(0);
  }

  @Test
  void anUploadThatNobodyReadsEndsAtTheLimitOfACall() {
    server.createContext("/stalled", exchange -> {});
    Bucket bucket = bucket("stalled", Duration.ofSeconds(5));

    assertThatThrownBy(() -> bucket.write("pack", new byte[32 << 20]))
        .hasCauseInstanceOf(ApiCallTimeoutException.class);
  }

  @Test
  void aConflictIsNoFailedCondition() throws IOException {
    Queue<Integer> statuses = new ConcurrentLinkedQueue<>(List.of(409, 200));
    server.createContext(
        "/racing",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().add("ETag", "first");
          exchange.sendResponseHeaders(statuses.remove(), -1);
          exchange.close();
        });

    assertThat(
            bucket("racing", Duration.ofMinutes(1)).replace("a", ArchiveStore.ABSENT, new byte[1]))
        .contains("first");
  }

  private static Bucket bucket(String name, Duration longestCall) {
    return new Bucket(
        Bucket.clientBuilder()
            .httpClientBuilder(
                Bucket.httpBuilder().tlsTrustManagersProvider(trust::getTrustManagers))
            .overrideConfiguration(settings -> settings.apiCallTimeout(longestCall))
            .endpointOverride(URI.create("https://127.0.0.1:" + server.getAddress().getPort()))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .credentialsProvider(() -> AwsBasicCredentials.create("test", SECRET))
            .build(),
        new S3Address(name, "job"));
  }
}
