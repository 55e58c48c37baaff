package takt.cli.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.takt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import takt.api.connector.SourceProvider;

/**
 * The simulator cannot show this, since it runs a lane's task, with all its tries, in one piece.
 */
@ExtendWith(Shared.class)
@Timeout(180)
class SilentSourceTest {
  /** The first worker that replays puts its pid in the address's file, and times out for good. */
  private static final String CLASSES =
      """
      public record In(long n) {}

      static void timeOutIfFirst(java.nio.file.Path file) throws java.io.IOException {
        String pid = "" + ProcessHandle.current().pid();
        if (!java.nio.file.Files.exists(file)) java.nio.file.Files.writeString(file, pid);
        if (java.nio.file.Files.readString(file).equals(pid)) {
          try { Thread.sleep(1100); } catch (InterruptedException e) { Thread.currentThread().interrupt(); }
          throw new java.io.IOException("no answer");
        }
      }

      public static class Silent implements takt.api.connector.SourceProvider {
        public String scheme() { return "silent"; }
        public String pin(String address, takt.api.connector.SourceContext job) { return address.substring(7); }
        public takt.api.connector.Source open(String file, takt.api.connector.SourceContext job) {
          return new takt.api.connector.Source() {
            public int partitions() { return 1; }
            public boolean paced() { return true; }
            public boolean bounded() { return false; }
            public java.util.OptionalLong origin(long nowMs) { return java.util.OptionalLong.of(nowMs); }
            public <T> takt.api.connector.Decoder<T> decoder(int partition, Class<T> type) {
              return (bytes, start, length) -> type.cast(new In(1));
            }
            public takt.api.connector.SourceReader open(java.util.List<takt.api.connector.Position> from, takt.api.connector.ReaderContext context) {
              return new takt.api.connector.SourceReader() {
                public takt.api.connector.Cut read(long batch, takt.api.connector.Position at, takt.api.connector.RecordSink into) {
                  into.accept(at.offset(), new byte[1], 0, 1);
                  return new takt.api.connector.Cut(new takt.api.connector.Position(0, at.offset() + 1, 0), batch + 1, 0);
                }
                public void reread(takt.api.connector.Position at, takt.api.connector.Position to, takt.api.connector.RecordSink into) throws java.io.IOException {
                  if (context.partitions() > 0) timeOutIfFirst(java.nio.file.Path.of(file));
                  for (long offset = at.offset(); offset < to.offset(); offset++) into.accept(offset, new byte[1], 0, 1);
                }
              };
            }
          };
        }
      }
      """;

  private static final String BODY =
      """
      pipeline.source(In.class).keyBy(In::n)
          .map(StateSpec.of("seen", Long.class), Long.class, (in, seen, context) -> {
            seen.set(seen.orElse(0L) + 1);
            return seen.orElse(0L);
          }).output("out");
      """;

  @TempDir Path folder;

  @Test
  void aWorkerWhoseReplayAloneKeepsTimingOutIsLeftOut() throws IOException {
    Path jar =
        Jars.providing(
            Jars.build(folder, "silent", CLASSES, BODY), SourceProvider.class, "UserJob$Silent");
    Path first = folder.resolve("first");
    takt("submit", "--name=mute", "" + jar, "--source=silent:" + first).ok();
    Shared.awaitBatches("mute", 5);
    // A resume replays nothing if a checkpoint is at the last batch.
    while (!Files.exists(first)) {
      client().cancel("mute");
      client().resume("mute");
      Shared.awaitBatches("mute", 5);
    }
    client().cancel("mute");

    List<String> counts = takt("read", "--name=mute", "--output=out").rows();
    assertThat(counts)
        .hasSizeGreaterThan(9)
        .isEqualTo(IntStream.rangeClosed(1, counts.size()).mapToObj(String::valueOf).toList());
  }
}
