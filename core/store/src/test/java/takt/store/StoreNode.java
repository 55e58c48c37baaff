package takt.store;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import takt.base.Disk;
import takt.base.Fence;
import takt.base.Messenger;
import takt.base.Roster;
import takt.simworld.SimMachine;
import takt.store.client.BlockClient;

/** A machine with a block client and, if it is a worker, a block server. */
final class StoreNode {
  final SimMachine machine;
  final String host;
  private final boolean isWorker;
  WatchedWorld world;
  Messenger messenger;
  BlockClient client;
  BlockServer server;
  boolean isOpen;
  long incarnation;

  StoreNode(SimMachine machine, String host, boolean isWorker) {
    this.machine = machine;
    this.host = host;
    this.isWorker = isWorker;
  }

  void start() {
    world = new WatchedWorld(machine.start());
    incarnation++;
    isOpen = false;
    messenger = new Messenger(world);
    client = new BlockClient(world, messenger);
    if (isWorker) {
      server = new BlockServer(world, messenger, machine.address());
      server.open(() -> isOpen = true);
    }
  }

  Roster.Member member(Roster.Standing standing) {
    return new Roster.Member(machine.address(), machine.address(), host, 1, incarnation, standing);
  }

  void use(Roster roster) {
    client.use(roster);
    if (isWorker) {
      server.use(roster);
    }
  }

  /** Runs a task on the loop of the process that runs now, if one does. */
  void run(Runnable task) {
    if (machine.isRunning()) {
      world.loop().execute(task);
    }
  }

  List<String> files(String ending) {
    return machine.disk().names().stream().filter(name -> name.endsWith(ending)).toList();
  }

  byte[] read(String name) {
    try (Disk.File file = machine.process().disk().open(name)) {
      byte[] bytes = new byte[(int) file.size()];
      file.read(0, bytes.length, Unpooled.wrappedBuffer(bytes).clear());
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void write(String name, byte[] bytes) {
    try (Disk.File file = machine.process().disk().open(name)) {
      file.append(Unpooled.wrappedBuffer(bytes));
      file.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The intact blocks on the disk, read as docs/formats/blocks.md says, without the store's code.
   */
  Set<BlockRef> blocksOnDisk() {
    Set<BlockRef> blocks = new HashSet<>();
    for (String name : files(".seg")) {
      byte[] bytes = read(name);
      ByteBuffer in = ByteBuffer.wrap(bytes);
      for (int at = 0; at + 58 <= bytes.length; at++) {
        if (in.getInt(at) != 0x544B424C || in.getInt(at + 54) != (crc(bytes, at, 54) ^ at)) {
          continue;
        }
        int size = in.getInt(at + 46);
        if (size <= bytes.length - at - 58 && crc(bytes, at + 58, size) == in.getInt(at + 50)) {
          BlockId id =
              new BlockId(
                  in.getLong(at + 6),
                  new Fence(in.getLong(at + 14), in.getLong(at + 22)),
                  BlockId.Kind.values()[in.get(at + 5)],
                  in.getLong(at + 30),
                  in.getInt(at + 38),
                  in.getInt(at + 42));
          blocks.add(new BlockRef(id, size, in.getInt(at + 50)));
          at += 57 + size;
        }
      }
    }
    return blocks;
  }

  static int crc(byte[] bytes, int from, int length) {
    CRC32 crc = new CRC32();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
