package takt.runtime.state;

import io.netty.buffer.*;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.concurrent.*;
import org.rocksdb.*;

/** The same bundles in RocksDB, under key group and tag. It is spared the deletes that recalls would need. */
final class RocksCold {
  static final RocksDB DB;
  static final WriteOptions NO_LOG;
  static final List<byte[]> WANTED = new ArrayList<>();
  static final int THREADS = Integer.getInteger("readers", 24);
  static final ExecutorService POOL = Executors.newFixedThreadPool(THREADS);

  static {
    try {
      RocksDB.loadLibrary();
      Options options = new Options().setCreateIfMissing(true).setCompressionType(CompressionType.NO_COMPRESSION)
          .setWriteBufferSize(32 << 20).setMaxBackgroundJobs(4)
          .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10)).setBlockCache(new LRUCache(8 << 20)));
      if (Boolean.getBoolean("blobs")) options.setEnableBlobFiles(true).setMinBlobSize(512).setEnableBlobGarbageCollection(true);
      DB = RocksDB.open(options, System.getProperty("rocks"));
      NO_LOG = new WriteOptions().setDisableWAL(true);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  static byte[] key(int group, int tag) { return ByteBuffer.allocate(6).putShort((short) group).putInt(tag).array(); }

  static void put(int group, ByteBuf run) {
    try (WriteBatch batch = new WriteBatch()) {
      for (int at = 0; at < run.writerIndex(); at += BundleReader.sizeAt(run, at)) {
        batch.put(key(group, run.getIntLE(at + BundleReader.TAG_AT)), ByteBufUtil.getBytes(run, at, BundleReader.sizeAt(run, at)));
      }
      DB.write(NO_LOG, batch);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  static boolean recall(BundleReader reader, List<KeyedStore> stores) {
    try {
      List<Future<List<byte[]>>> parts = new ArrayList<>();
      int each = Math.max(4, (WANTED.size() + THREADS - 1) / THREADS);
      for (int i = 0; i < WANTED.size(); i += each) {
        List<byte[]> part = WANTED.subList(i, Math.min(WANTED.size(), i + each));
        parts.add(each >= WANTED.size() ? CompletableFuture.completedFuture(DB.multiGetAsList(part)) : POOL.submit(() -> DB.multiGetAsList(part)));
      }
      boolean any = false;
      for (var part : parts) {
        for (byte[] bundle : part.get()) {
          if (bundle == null) continue;
          any = true;
          for (reader.open(Unpooled.wrappedBuffer(bundle), 0); reader.next(); ) stores.get(reader.store).admit(reader.stamp, reader.key, reader.value());
        }
      }
      WANTED.clear();
      return any;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
