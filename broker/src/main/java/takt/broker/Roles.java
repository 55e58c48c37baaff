package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * The last epochs in which a broker has led a partition, and followed its leader, for {@link
 * Choice}. Kafka keeps no lasting trace of an epoch in which nothing was written.
 */
record Roles(int led, int followed) {
  static final Roles NONE = new Roles(Span.NO_EPOCH, Span.NO_EPOCH);

  private static final String FILE = "roles";

  /** The line stands twice, so that damage shows. */
  private static final Pattern FORM =
      Pattern.compile("version 1\n(led (-1|\\d{1,9}) followed (-1|\\d{1,9})\n)\\1");

  static Roles read(Path log) throws IOException {
    var text = FORM.matcher(Disk.text(log.resolve(FILE)));
    return text.matches()
        ? new Roles(Integer.parseInt(text.group(2)), Integer.parseInt(text.group(3)))
        : NONE;
  }

  Roles and(Roles other) {
    return new Roles(Math.max(led, other.led), Math.max(followed, other.followed));
  }

  /** Adds these to what a log's folder has noted. Durable on return. */
  void note(Path log) throws IOException {
    Roles all = and(read(log));
    String line = "led " + all.led + " followed " + all.followed + "\n";
    Disk.write(log.resolve(FILE), "version 1\n" + line + line);
  }
}
