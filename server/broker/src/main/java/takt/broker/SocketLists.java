package takt.broker;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the lists in which Linux gives each TCP socket with its user. That takes milliseconds. */
final class SocketLists {
  static final Path PROC = Path.of("/proc/self");
  private static final Pattern EFFECTIVE_USER = Pattern.compile("(?m)^Uid:\\s+\\d+\\s+(\\d+)");
  private static final int ROOT = 0;
  private static final String CONNECTING = "02";

  /** A connection, as the socket that opened it has it. */
  record Ends(InetSocketAddress from, InetSocketAddress to) {}

  private SocketLists() {}

  static boolean exist() {
    return Files.exists(PROC.resolve("net/tcp"));
  }

  /** Whether each socket is of this process's user or root. One that no list has is left out. */
  static Map<Ends, Boolean> areOwners(Path proc, Set<Ends> wanted) throws IOException {
    Matcher user = EFFECTIVE_USER.matcher(SmallFiles.text(proc.resolve("status")));
    int owner = user.find() ? Integer.parseUnsignedInt(user.group(1)) : ROOT;
    Set<String> ports =
        wanted.stream().map(ends -> ":%04X ".formatted(ends.to.getPort())).collect(toSet());
    Map<Ends, Boolean> verdicts = new HashMap<>();
    for (String list : List.of("net/tcp6", "net/tcp")) {
      if (verdicts.size() == wanted.size()) {
        break;
      }
      String rows = SmallFiles.text(proc.resolve(list));
      for (String row : rows.lines().filter(r -> ports.stream().anyMatch(r::contains)).toList()) {
        String[] fields = row.strip().split(" +", -1);
        var ends = new Ends(address(fields[1]), address(fields[2]));
        // A socket that is still connecting only shares its port with one that was accepted.
        if (wanted.contains(ends) && !fields[3].equals(CONNECTING)) {
          boolean held = !fields[9].equals("0");
          boolean owners = isOwners(Integer.parseUnsignedInt(fields[7]), held, owner);
          verdicts.merge(ends, owners, Boolean::logicalOr);
        }
      }
    }
    return verdicts;
  }

  /** A socket that no process holds has no inode, and seems root's once its user is forgotten. */
  static boolean isOwners(int user, boolean held, int owner) {
    return user == ROOT ? held : user == owner;
  }

  /** The address is in words of 32 bits, each in the machine's order. */
  private static InetSocketAddress address(String field) throws IOException {
    int colon = field.indexOf(':');
    ByteBuffer bytes = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    for (int at = 0; at < colon; at += 8) {
      bytes.putInt(HexFormat.fromHexDigits(field, at, at + 8));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(bytes.array()),
        HexFormat.fromHexDigits(field, colon + 1, field.length()));
  }
}
