package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.UInt64AddOperator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A sorted map of bytes in a folder, by RocksDB, for content that can be made again. A crash may
 * undo its last changes, each as a whole, and one that is found damaged is deleted. The keys 0 and
 * 1, of one byte, are its own.
 */
final class DiskTable implements Closeable {
  /** Of each table's newest changes. It has two such buffers at most, outside the heap. */
  private static final long BUFFER_BYTES = 16 << 20;

  /** For all tables together. */
  private static final long CACHE_BYTES = 64 << 20;

  private static final int FILTER_BITS = 10;

  /**
   * Each change adds 1 to this row, and puts its number in the next, so they differ if any but the
   * last changes are lost. RocksDB silently drops files whose record in its MANIFEST looks torn.
   */
  private static final byte[] CHANGES_KEPT = {0};

  private static final byte[] CHANGES_MADE = {1};

  interface Change {
    void addTo(WriteBatch batch) throws IOException, RocksDBException;
  }

  private static @Nullable Options shared;

  private final Path folder;
  private final RocksDB db;
  private final WriteOptions unsynced;
  private volatile boolean damaged;
  private long changes;

  DiskTable(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    try {
      db = RocksDB.open(options(folder.toFile().getParent()), folder.toString());
    } catch (RocksDBException e) {
      if (e.getStatus() == null || e.getStatus().getSubCode() != Status.SubCode.NoSpace) {
        Utils.delete(folder.toFile());
      }
      throw failure(e);
    }
    unsynced = new WriteOptions();
    try {
      changes = count(CHANGES_MADE);
      if (count(CHANGES_KEPT) != changes) {
        damaged = true;
        throw new IOException("the index in " + folder + " has lost rows");
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  byte @Nullable [] get(byte[] key) throws IOException {
    try {
      return db.get(key);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Nothing of a change can be read before all of it is made. For one thread at a time. */
  void write(Change change) throws IOException {
    try (WriteBatch batch = new WriteBatch()) {
      change.addTo(batch);
      batch.merge(CHANGES_KEPT, asCount(1));
      batch.put(CHANGES_MADE, asCount(changes + 1));
      db.write(unsynced, batch);
      changes++;
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Deletes the spent among so many values from a key on. Gives the next key, if there is one. */
  byte @Nullable [] sweep(byte[] from, int count, Predicate<byte[]> isSpent) throws IOException {
    try (RocksIterator each = db.newIterator()) {
      each.seek(from);
      write(
          batch -> {
            for (int seen = 0; seen < count && each.isValid(); seen++, each.next()) {
              if (isSpent.test(each.value())) {
                batch.delete(each.key());
              }
            }
            each.status();
          });
      return each.isValid() ? each.key() : null;
    }
  }

  /** Has it deleted when it is closed. */
  void discard() {
    damaged = true;
  }

  @Override
  public void close() throws IOException {
    db.close();
    unsynced.close();
    if (damaged) {
      Utils.delete(folder.toFile());
    }
  }

  private long count(byte[] key) throws IOException {
    try (ReadOptions once = new ReadOptions().setFillCache(false)) {
      byte[] value = db.get(once, key);
      return value == null ? 0 : ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN).getLong();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  private static byte[] asCount(long count) {
    return ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putLong(count).array();
  }

  private IOException failure(RocksDBException e) {
    if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption) {
      discard();
    }
    return new IOException("cannot use the index in " + folder + ": " + e.getMessage(), e);
  }

  /** Filters and indexes are read in small blocks, so memory does not grow with a table. */
  private static synchronized Options options(String libraryFolder) throws IOException {
    if (shared == null) {
      loadLibrary(libraryFolder);
      shared =
          new Options()
              .setCreateIfMissing(true)
              .setMergeOperator(new UInt64AddOperator())
              .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
              .setKeepLogFileNum(2)
              .setAllowFAllocate(false)
              .setCompressionType(CompressionType.NO_COMPRESSION)
              .setWriteBufferSize(BUFFER_BYTES)
              .setMemtableWholeKeyFiltering(true)
              .setMemtablePrefixBloomSizeRatio(0.03)
              .setMaxBytesForLevelBase(4 * BUFFER_BYTES)
              .setTargetFileSizeBase(BUFFER_BYTES)
              .setTableFormatConfig(
                  new BlockBasedTableConfig()
                      .setBlockCache(new LRUCache(CACHE_BYTES))
                      .setFilterPolicy(new BloomFilter(FILTER_BITS))
                      .setIndexType(IndexType.kTwoLevelIndexSearch)
                      .setPartitionFilters(true)
                      .setCacheIndexAndFilterBlocks(true));
    }
    return shared;
  }

  /** In the folder of temporary files, each process that is killed would leave a copy. */
  private static void loadLibrary(String folder) throws IOException {
    try {
      try {
        NativeLibraryLoader.getInstance().loadLibrary(folder);
      } catch (UnsatisfiedLinkError mountedNoexec) {
        loadLibraryBesideZstd();
      }
    } catch (UnsatisfiedLinkError | RuntimeException e) {
      throw new IOException("cannot load RocksDB from " + folder + ": " + e.getMessage(), e);
    }
  }

  /** Kafka's client needs that folder to allow exec. A library that is loaded needs no file. */
  private static void loadLibraryBesideZstd() throws IOException {
    String parent = System.getProperty("ZstdTempFolder", System.getProperty("java.io.tmpdir"));
    Path own = Files.createTempDirectory(Path.of(parent), "takt-rocksdb-");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(own.toString());
    } finally {
      Utils.delete(own.toFile());
    }
  }
}
