package takt.engine.worker.batch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import takt.runtime.JobFailedException;
import takt.store.client.BlockClient;

/** Fails a job, and not its worker, if one worker's rows of a batch cannot become one block. */
final class OutputLimit {
  private static final String REMEDY =
      "make the rows fewer or smaller, use a shorter --batch, or spread them over more partitions and workers";

  private OutputLimit() {}

  static void require(long batch, long sizeBytes) {
    if (sizeBytes > BlockClient.MAX_BLOCK_BYTES) {
      throw new JobFailedException(
          "one worker made %d MiB of rows in batch %d, and the limit is %d MiB; %s"
              .formatted(sizeBytes >> 20, batch, BlockClient.MAX_BLOCK_BYTES >> 20, REMEDY));
    }
  }

  /** One large buffer that is refused leaves the worker as it was. */
  static ByteBuf allocate(ByteBufAllocator allocator, int sizeBytes) {
    try {
      return allocator.buffer(sizeBytes);
    } catch (OutOfMemoryError e) {
      throw new JobFailedException(
          "one worker has no memory to store its %d MiB of rows of a batch (%s); give it more, or %s"
              .formatted(sizeBytes >> 20, e.getMessage(), REMEDY));
    }
  }
}
