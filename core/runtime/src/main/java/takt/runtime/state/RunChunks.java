package takt.runtime.state;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.Lane;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;

/** Puts a key group's bundles into chunks of runs, and follows those with their directory. */
final class RunChunks {
  /** A run in a directory, with the number of its chunk among those that the directory covers. */
  record Listed(int chunk, int position, RunSummary summary) {}

  private final ByteBufAllocator allocator;
  private final RunWriter writer;
  private final List<StoreShape> shapes;
  private final ByteWriter chunk = new ByteWriter();
  private final ByteWriter directory = new ByteWriter();
  private Lane.@Nullable ChunkSink into;
  private int group;
  private long batch;
  private int listedChunks;
  private long runs;

  /**
   * @param shapes those of the lane's keyed stores, as chunks give them
   */
  RunChunks(ByteBufAllocator allocator, RunWriter writer, List<StoreShape> shapes) {
    this.allocator = allocator;
    this.writer = writer;
    this.shapes = shapes;
    writer.beginRun(shapes.size());
  }

  /** The key group may change only after {@link #finish}. */
  void turnTo(int itsGroup, long itsBatch, Lane.ChunkSink sink) {
    group = itsGroup;
    batch = itsBatch;
    into = sink;
  }

  /** How many it has written. */
  long runs() {
    return runs;
  }

  void beginBundle(int tag) {
    writer.beginBundle(tag);
  }

  void add(KeyedStore store, long stamp, Words key, @Nullable Words value) {
    writer.add(store, stamp, key, value);
  }

  void endBundle(boolean isComplete) {
    writer.endBundle(isComplete);
    if (writer.isFull()) {
      endRun();
      flush(Chunks.FULL_BYTES);
    }
  }

  void finish() {
    if (!writer.isEmpty()) {
      endRun();
    }
    flush(1);
  }

  private void endRun() {
    if (chunk.size() == 0) {
      Chunks.begin(chunk, Chunks.Kind.RUNS, shapes, batch);
    }
    if (directory.size() == 0) {
      Chunks.begin(directory, Chunks.Kind.DIRECTORY, shapes, batch);
    }
    RunWriter.Made made =
        writer.endRun(Hashes.finish(Hashes.step(Hashes.step(runs++, batch), group)));
    directory.putUnsigned(listedChunks);
    directory.putUnsigned(chunk.size());
    made.summary().write(directory);
    chunk.putAll(ByteBufUtil.getBytes(made.bytes()));
    made.bytes().release();
    writer.beginRun(shapes.size());
  }

  private void flush(int fromBytes) {
    if (chunk.size() >= fromBytes) {
      requireNonNull(into).accept(group, Chunks.end(chunk, allocator));
      listedChunks++;
    }
    if (chunk.size() == 0 && directory.size() >= fromBytes) {
      requireNonNull(into).accept(group, Chunks.end(directory, allocator));
      listedChunks = 0;
    }
  }

  static List<Listed> readDirectory(Chunks.Opened directory) {
    List<Listed> all = new ArrayList<>();
    for (ByteReader in = directory.body(); in.remaining() > 0; ) {
      all.add(
          new Listed(
              in.getCount(Integer.MAX_VALUE),
              in.getCount(Integer.MAX_VALUE),
              RunSummary.read(in, directory.shapes().size())));
    }
    return all;
  }
}
