package takt.platform;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import takt.base.Kernel;

/** Finds out which running system this process is on. */
public final class Kernels {
  private Kernels() {}

  /** Only Linux tells. */
  public static Kernel own() {
    try {
      UUID boot =
          UUID.fromString(Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).get(0));
      return new Kernel(
          boot.getMostSignificantBits(),
          (Long) Files.getAttribute(Path.of("/proc/self/ns/net"), "unix:ino"),
          NetworkInterface.networkInterfaces()
              .flatMap(NetworkInterface::inetAddresses)
              // These come and go with a host's containers.
              .filter(address -> !address.isLinkLocalAddress())
              .map(InetAddress::getHostAddress)
              .sorted()
              .toList()
              .hashCode());
    } catch (IOException | RuntimeException notLinux) {
      return Kernel.UNKNOWN;
    }
  }
}
