package takt.server.job;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Semantics;

/**
 * The part of a jar that its manifest wants loaded once in a process, for all jars that have the
 * same files there. That is for a native library which cannot be unloaded, with its Java classes.
 *
 * @param prefixes of the part's paths in the jar
 * @param classes has only that part, and stays open for the life of the process
 */
record LoadedOnce(List<String> prefixes, JarClassLoader classes) {
  static final String ATTRIBUTE = "Takt-Load-Once";

  private record File(String name, long sizeBytes, long checksum) {}

  /** It grows by one for each version of such a library, as the process's memory would anyway. */
  private static final Map<List<File>, JarClassLoader> LOADERS = new HashMap<>();

  /** Null if the manifest names no part. */
  static @Nullable LoadedOnce of(String name, JarFile jar, Manifest manifest, Path scratch)
      throws IOException {
    String value = manifest.getMainAttributes().getValue(ATTRIBUTE);
    if (value == null || value.isBlank()) {
      return null;
    }
    List<String> prefixes = List.of(value.strip().split("\\s+"));
    for (String prefix : prefixes) {
      if (jar.versionedStream().noneMatch(entry -> isIn(List.of(prefix), entry.getName()))) {
        throw new IllegalArgumentException(
            "'%s' has no file that begins with %s, which its manifest names in %s; give paths such as ai/onnxruntime/"
                .formatted(name, prefix, ATTRIBUTE));
      }
    }
    List<JarEntry> entries =
        jar.versionedStream()
            .filter(entry -> !entry.isDirectory() && isIn(prefixes, entry.getName()))
            .sorted(Comparator.comparing(JarEntry::getName))
            .toList();
    List<File> files =
        entries.stream()
            .map(each -> new File(each.getName(), each.getSize(), each.getCrc()))
            .toList();
    synchronized (LOADERS) {
      JarClassLoader classes = LOADERS.get(files);
      if (classes == null) {
        classes = JarClassLoader.open(name, jarOf(jar, entries), Semantics.LATEST, scratch);
        LOADERS.put(files, classes);
      }
      return new LoadedOnce(prefixes, classes);
    }
  }

  boolean has(String path) {
    return isIn(prefixes, path);
  }

  private static boolean isIn(List<String> prefixes, String path) {
    return !path.equals(JarFile.MANIFEST_NAME) && prefixes.stream().anyMatch(path::startsWith);
  }

  private static byte[] jarOf(JarFile jar, List<JarEntry> entries) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream part = new ZipOutputStream(bytes)) {
      part.setLevel(Deflater.BEST_SPEED);
      for (JarEntry entry : entries) {
        part.putNextEntry(new ZipEntry(entry.getName()));
        try (InputStream in = jar.getInputStream(entry)) {
          in.transferTo(part);
        }
      }
    }
    return bytes.toByteArray();
  }
}
