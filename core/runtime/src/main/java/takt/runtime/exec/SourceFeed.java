package takt.runtime.exec;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Decoder;
import takt.api.connector.Metadata;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.runtime.ContextLoader;
import takt.runtime.JobFailedException;
import takt.runtime.Lane;
import takt.runtime.Routing;
import takt.runtime.input.InputSchema;
import takt.runtime.input.PartitionSet;
import takt.runtime.shuffle.Envelope;

/** Hands a batch's partitions to stage 0, each with its decoder. */
final class SourceFeed {
  private final Stage stage;
  private final List<SourceLoop> loops;
  private final Source source;
  private final List<InputSchema> inputs;
  private final Map<Integer, Decoder<?>> decoders = new HashMap<>();
  private SourceLoop loop;
  private int partition;
  private long charged;

  SourceFeed(Stage stage, Plan plan, Source source) {
    this.stage = stage;
    loops = plan.sources().stream().map(each -> each.apply(stage)).toList();
    loop = loops.get(0);
    this.source = source;
    inputs = plan.inputs();
  }

  void read(Lane.Input input) throws IOException {
    charged = 0;
    stage.partitionsWithInput.clear();
    try {
      input.read(this::open);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    charge();
  }

  void expect(int next) {
    try {
      decoders.computeIfAbsent(next, this::newDecoder);
    } catch (RuntimeException e) {
      // The batch that needs it tries again, and answers for the failure.
    }
  }

  private RecordSink open(int next) {
    if (next > Envelope.MAX_PARTITION) {
      throw new JobFailedException(
          "The source has a partition " + next + ", and the limit is " + Envelope.MAX_PARTITION);
    }
    charge();
    partition = next;
    loop = loops.get(PartitionSet.sourceOf(next, loops.size()));
    loop.open(next, decoders.computeIfAbsent(next, this::newDecoder));
    return stage.classes.equals(Thread.currentThread().getContextClassLoader())
        ? loop
        : new InJobContext();
  }

  /**
   * The source's own code runs between records, and must not find the job's copies of libraries.
   */
  private final class InJobContext implements RecordSink {
    @Override
    public boolean wantsMetadata() {
      return loop.wantsMetadata();
    }

    @Override
    public void accept(long offset, Metadata metadata, byte[] bytes, int start, int length) {
      try (var unused = new ContextLoader(stage.classes)) {
        loop.accept(offset, metadata, bytes, start, length);
      }
    }

    @Override
    public void accept(long offset, byte[] bytes, int start, int length) {
      try (var unused = new ContextLoader(stage.classes)) {
        loop.accept(offset, bytes, start, length);
      }
    }

    @Override
    public @Nullable Intake intake() {
      return loop.intake();
    }

    @Override
    public void acceptDecoded(
        long offset, Object value, long digest, byte[] bytes, int start, int length) {
      try (var unused = new ContextLoader(stage.classes)) {
        loop.acceptDecoded(offset, value, digest, bytes, start, length);
      }
    }

    @Override
    public void acceptAll(long firstOffset, byte[] bytes, int start, int size, int count) {
      try (var unused = new ContextLoader(stage.classes)) {
        loop.acceptAll(firstOffset, bytes, start, size, count);
      }
    }
  }

  private Decoder<?> newDecoder(int of) {
    try (var unused = new ContextLoader(stage.classes)) {
      return source.decoder(of, inputs.get(PartitionSet.sourceOf(of, inputs.size())).type());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void charge() {
    int group = Routing.groupOfPartition(partition, stage.state().keyGroups());
    stage.charge(group, (int) (stage.records - charged));
    if (stage.records > charged) {
      stage.partitionsWithInput.set(partition);
    }
    charged = stage.records;
  }
}
