package takt.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
import takt.base.Disk;
import takt.base.DiskSpace;
import takt.base.EventLoop;
import takt.base.Metastore;
import takt.base.Network;
import takt.base.Strand;
import takt.base.World;

/** A world whose disk counts what is read, and whose reads and fsyncs can be made to fail. */
final class WatchedWorld implements World, Disk {
  private final World world;
  boolean syncsFail;
  boolean readsFail;
  long readBytes;

  WatchedWorld(World world) {
    this.world = world;
  }

  @Override
  public EventLoop loop() {
    return world.loop();
  }

  @Override
  public Network network() {
    return world.network();
  }

  @Override
  public Disk disk() {
    return this;
  }

  @Override
  public Metastore metastore() {
    return world.metastore();
  }

  @Override
  public RandomGenerator random() {
    return world.random();
  }

  @Override
  public ByteBufAllocator allocator() {
    return world.allocator();
  }

  @Override
  public Strand strand(String name) {
    return world.strand(name);
  }

  @Override
  public List<String> list() throws IOException {
    return world.disk().list();
  }

  @Override
  public void delete(String name) throws IOException {
    world.disk().delete(name);
  }

  @Override
  public DiskSpace space() throws IOException {
    return world.disk().space();
  }

  @Override
  public File open(String name) throws IOException {
    File file = world.disk().open(name);
    return new File() {
      private boolean hasFailed;

      @Override
      public long size() throws IOException {
        return file.size();
      }

      @Override
      public void append(ByteBuf bytes) throws IOException {
        file.append(bytes);
      }

      @Override
      public void read(long position, int length, ByteBuf into) throws IOException {
        if (readsFail) {
          throw new IOException("Input/output error");
        }
        readBytes += length;
        file.read(position, length, into);
      }

      /** As on Linux, the fsync after a failed one succeeds without saving what was lost. */
      @Override
      public void sync() throws IOException {
        if (syncsFail) {
          hasFailed = true;
          throw new IOException("Input/output error");
        }
        if (!hasFailed) {
          file.sync();
        }
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }
}
