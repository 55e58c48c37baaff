package takt.parquet.place;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import takt.engine.job.ArchiveStore;
import takt.s3.Bucket;

/** A prefix in a bucket. A file's version is its ETag. */
public record BucketPlace(Bucket bucket) implements Place {
  @Override
  public SortedMap<String, Long> list(String folder) throws IOException {
    SortedMap<String, Long> sizes = new TreeMap<>(bucket.list(folder));
    // Some tools store an empty object for each folder.
    sizes.entrySet().removeIf(one -> one.getValue() == 0 && one.getKey().matches("(?s)(.*/)?"));
    return sizes;
  }

  @Override
  public String versionOf(String name) throws IOException {
    return bucket.versionOf(name);
  }

  @Override
  public byte[] read(String name, String version, long offset, int length) throws IOException {
    ArchiveStore.Versioned found = bucket.readVersioned(name, offset, length);
    if (!found.version().equals(version) || found.bytes().length != length) {
      throw changed(name);
    }
    return found.bytes();
  }

  @Override
  public Optional<byte[]> readAll(String name) throws IOException {
    ArchiveStore.Versioned found = bucket.readVersioned(name);
    return found.version().equals(ArchiveStore.ABSENT)
        ? Optional.empty()
        : Optional.of(found.bytes());
  }

  @Override
  public boolean create(String name, byte[] bytes) throws IOException {
    return bucket.replace(name, ArchiveStore.ABSENT, bytes).isPresent();
  }

  @Override
  public void write(String name, FileChannel content) throws IOException {
    bucket.write(name, content);
  }

  @Override
  public void move(String from, String to) throws IOException {
    if (bucket.sizeOf(from).isPresent()) {
      bucket.copy(from, to);
      bucket.delete(from);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    bucket.delete(name);
  }

  @Override
  public String toString() {
    return bucket.toString();
  }
}
