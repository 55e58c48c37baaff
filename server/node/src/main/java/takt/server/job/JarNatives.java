package takt.server.job;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Loads native libraries for a jar, whose classes call the methods here in place of those of {@link
 * System} and {@link Runtime}. The JVM gives a library's file to one class loader, and a job has
 * several at once or in turn. So a loader that finds the file taken gets a copy.
 *
 * <p>A library belongs to its caller's loader, so {@link JarClassLoader} defines a copy of this
 * class, which uses only the JDK.
 */
public final class JarNatives {
  private static final Pattern TAKEN =
      Pattern.compile("Native Library (.+) (already|is being) loaded in another classloader");

  /** Each file's copy stays this loader's, so that a second call for it does nothing. */
  private static final Set<Path> COPIED = new HashSet<>();

  private JarNatives() {}

  public static void load(String file) {
    try {
      System.load(file);
    } catch (UnsatisfiedLinkError e) {
      loadCopy(e);
    }
  }

  public static void load(Runtime unused, String file) {
    load(file);
  }

  public static void loadLibrary(String name) {
    try {
      System.loadLibrary(name);
    } catch (UnsatisfiedLinkError e) {
      loadCopy(e);
    }
  }

  public static void loadLibrary(Runtime unused, String name) {
    loadLibrary(name);
  }

  /** The libraries that the original needs are loaded already, so the copy finds them anywhere. */
  private static synchronized void loadCopy(UnsatisfiedLinkError refusal) {
    Matcher taken = TAKEN.matcher(String.valueOf(refusal.getMessage()));
    if (!taken.matches()) {
      throw refusal;
    }
    Path original = Path.of(taken.group(1));
    if (COPIED.contains(original)) {
      return;
    }
    try {
      Path jar =
          Path.of(JarNatives.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      Path copy = Files.createTempFile(jar.getParent(), "native", "-" + original.getFileName());
      try {
        Files.copy(original, copy, StandardCopyOption.REPLACE_EXISTING);
        System.load(copy.toAbsolutePath().toString());
        COPIED.add(original);
      } finally {
        Files.delete(copy);
      }
    } catch (IOException | URISyntaxException e) {
      throw new UnsatisfiedLinkError("a node cannot copy " + original + " to its folder: " + e);
    }
  }
}
