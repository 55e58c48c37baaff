package takt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import takt.s3.Bucket;
import takt.testsupport.ReservedPorts;
import takt.tools.bench.BenchCluster;

/** A real S3 server on loopback, with one bucket and one login. */
public final class SeaweedFs implements AutoCloseable {
  public static final String BUCKET = "archives";
  public static final String SECRET = "a-secret-of-the-store";
  private static final String KEY = "takt";

  private final Process process;
  private final int port = ReservedPorts.take();

  public SeaweedFs(Path dir) throws IOException {
    String logins =
        """
        {"identities": [{"name": "takt", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(KEY, SECRET);
    Path config = Files.writeString(Files.createDirectories(dir).resolve("s3.json"), logins);
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-dir=" + dir,
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-master.peers=none",
                "-volume.max=100",
                "-s3",
                "-s3.config=" + config,
                "-s3.port=" + port,
                "-s3.port.iceberg=0"));
    for (String each :
        List.of(
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc",
            "s3.port.grpc")) {
      command.add("-" + each + "=" + ReservedPorts.take());
    }
    process =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    try (S3Client client = clientOf(port, SECRET)) {
      BenchCluster.await("SeaweedFS, whose log is in " + dir, () -> isReady(client));
    }
  }

  private static boolean isReady(S3Client client) {
    try {
      if (client.listBuckets().buckets().isEmpty()) {
        client.createBucket(request -> request.bucket(BUCKET));
      }
      client.putObject(request -> request.bucket(BUCKET).key("ready"), RequestBody.fromString("?"));
      return true;
    } catch (SdkException notYet) {
      return false;
    }
  }

  public static S3Client clientOf(int port, String secret) {
    return Bucket.clientBuilder()
        .endpointOverride(URI.create("http://127.0.0.1:" + port))
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, secret)))
        .forcePathStyle(true)
        .build();
  }

  public int port() {
    return port;
  }

  /** With this, a process asks nobody else for a store or a login. */
  public Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        "http://127.0.0.1:" + port,
        "AWS_REGION",
        "us-east-1",
        "AWS_ACCESS_KEY_ID",
        KEY,
        "AWS_SECRET_ACCESS_KEY",
        SECRET,
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  /** Gives the exit status and the output of a command that has the store in its environment. */
  public String takt(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                Main.class.getName()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder.environment().putAll(environment());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return process.onExit().join().exitValue() + " " + output;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
