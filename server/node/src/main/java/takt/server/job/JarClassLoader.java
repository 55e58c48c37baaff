package takt.server.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.base.Strand;
import takt.platform.JobEnds;
import takt.runtime.ContextLoader;

/**
 * The classes and files of one job's jar, which lies in a scratch folder until this is closed. Of
 * the node's own, a jar sees the JDK, Takt and slf4j.
 *
 * <p>It is a {@link URLClassLoader} for libraries that list a class path. It looks entries up by
 * itself, since a jar that holds others often has the index or class path of one of them.
 */
final class JarClassLoader extends URLClassLoader implements JobEnds.Classes {
  private static final Logger LOG = LoggerFactory.getLogger(JarClassLoader.class);
  private static final List<String> SHARED = List.of("java.", "takt.api.", "org.slf4j.");
  private static final List<String> LENT = List.of("takt/", "org/slf4j/");
  private static final String SERVICES = "META-INF/services/";
  private static final Pattern SIGNATURE = Pattern.compile("(?i)META-INF/[^/]+\\.SF");
  private static final int MAX_CLASS_BYTES = 64 << 20;

  static {
    registerAsParallelCapable();
  }

  private final Path file;
  private final JarFile jar;
  private final CodeSource source;

  /** A jar that first ran before semantics V5 may rely on the node's libraries. */
  private final boolean borrowsLibraries;

  private final Manifest manifest;

  /** Before semantics V6, a package knows nothing of the manifest. */
  private final boolean describesPackages;

  /** Set before any class is loaded. */
  private volatile @Nullable LoadedOnce loadedOnce;

  private volatile @Nullable Closeable drivers;

  private volatile long job = -1;

  private JarClassLoader(Path file, JarFile jar, Semantics semantics) throws IOException {
    super(
        Strand.JOB_LOADER, new URL[] {file.toUri().toURL()}, JarClassLoader.class.getClassLoader());
    this.file = file;
    this.jar = jar;
    manifest = manifestOf(jar);
    describesPackages = Rule.JARS_DESCRIBE_PACKAGES.holdsIn(semantics);
    source = new CodeSource(file.toUri().toURL(), (CodeSigner[]) null);
    borrowsLibraries = !semantics.isStrict();
  }

  /** A jar whose manifest is missing or damaged runs all the same. */
  private static Manifest manifestOf(JarFile jar) {
    try {
      return requireNonNullElseGet(jar.getManifest(), Manifest::new);
    } catch (IOException e) {
      return new Manifest();
    }
  }

  static JarClassLoader open(String name, byte[] bytes, Semantics semantics, Path scratch)
      throws IOException {
    try {
      JarClassLoader classes = openCopy(name, bytes, semantics, scratch);
      try {
        classes.loadedOnce = LoadedOnce.of(name, classes.jar, classes.manifest, scratch);
        classes.registerDrivers();
      } catch (IOException | RuntimeException e) {
        classes.close();
        throw e;
      }
      return classes;
    } catch (IOException e) {
      throw new IOException(
          "a node cannot write '%s' to its folder %s (%s); see whether that disk is full"
              .formatted(name, scratch, e.getMessage()),
          e);
    }
  }

  private static JarClassLoader openCopy(
      String name, byte[] bytes, Semantics semantics, Path scratch) throws IOException {
    Path file = Files.createTempFile(Files.createDirectories(scratch), "job", ".jar");
    JarClassLoader classes = null;
    try {
      Files.write(file, bytes);
      removeSignatures(file);
      classes =
          new JarClassLoader(
              file,
              new JarFile(file.toFile(), false, ZipFile.OPEN_READ, Runtime.version()),
              semantics);
      return classes;
    } catch (ZipException e) {
      throw new IllegalArgumentException(
          "'" + name + "' is not a jar (" + e.getMessage() + "); build it again", e);
    } finally {
      if (classes == null) {
        Files.deleteIfExists(file);
      }
    }
  }

  /** Says which job is to fail if these classes end the process. */
  void belongTo(long id) {
    job = id;
    JobEnds.jarIsLoaded();
  }

  @Override
  public long job() {
    return job;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      if (name.equals(JarNatives.class.getName())) {
        return defineCopyOf(JarNatives.class);
      }
      JarEntry entry = isShared(name) ? null : entry(name.replace('.', '/') + ".class");
      if (entry != null) {
        LoadedOnce once = loadedOnce;
        return once != null && once.has(entry.getName())
            ? once.classes().loadClass(name)
            : define(name, entry);
      }
      return lenderOf(name.replace('.', '/')).loadClass(name);
    }
  }

  /** Where to look for a file that the jar lacks. */
  private ClassLoader lenderOf(String path) {
    boolean isService = path.startsWith(SERVICES);
    String owner = isService ? path.substring(SERVICES.length()).replace('.', '/') : path;
    // The node's providers do not fit the jar's own copy of their interface.
    boolean isLent =
        LENT.stream().anyMatch(owner::startsWith)
            || (borrowsLibraries && !(isService && entry(owner + ".class") != null));
    return isLent ? getParent() : getPlatformClassLoader();
  }

  @Override
  public @Nullable URL getResource(String name) {
    URL own = findResource(name);
    return own != null ? own : lenderOf(name).getResource(name);
  }

  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    List<URL> all = Collections.list(lenderOf(name).getResources(name));
    all.addAll(Collections.list(findResources(name)));
    return Collections.enumeration(all);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    JarEntry entry = entry(name);
    try {
      return entry != null ? jar.getInputStream(entry) : lenderOf(name).getResourceAsStream(name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public @Nullable URL findResource(String name) {
    JarEntry entry = entry(name);
    return entry == null ? null : addressOf(entry.getRealName());
  }

  private URL addressOf(String entry) {
    try {
      return URI.create(
              "jar:" + file.toUri() + "!" + new URI(null, null, "/" + entry, null).toASCIIString())
          .toURL();
    } catch (MalformedURLException | URISyntaxException e) {
      throw new IllegalStateException("no URL for the resource " + entry, e);
    }
  }

  @Override
  public Enumeration<URL> findResources(String name) {
    URL own = findResource(name);
    return Collections.enumeration(own == null ? List.of() : List.of(own));
  }

  @Override
  public void close() throws IOException {
    Closeable registered = drivers;
    try (Closeable unused = this::removeFile;
        jar) {
      if (registered != null) {
        registered.close();
      }
    }
  }

  /** The JDK keeps a jar open once one of its URLs has been read, until that copy is closed. */
  private void removeFile() throws IOException {
    try {
      if (Files.exists(file)) {
        ((JarURLConnection) addressOf("").openConnection()).getJarFile().close();
      }
    } finally {
      super.close();
      Files.deleteIfExists(file);
    }
  }

  /** See {@link JarDrivers}. One that cannot be loaded fails only the code that asks for it. */
  void registerDrivers() {
    if (entry("META-INF/services/java.sql.Driver") == null) {
      return;
    }
    try (var unused = new ContextLoader(this)) {
      drivers = (Closeable) defineCopyOf(JarDrivers.class).getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      LOG.warn("Cannot load a jar's JDBC drivers: {}", String.valueOf(e.getCause()));
    }
  }

  private Class<?> defineCopyOf(Class<?> own) throws ClassNotFoundException {
    try (InputStream in = requireNonNull(own.getResourceAsStream(own.getSimpleName() + ".class"))) {
      byte[] bytes = in.readAllBytes();
      return defineClass(own.getName(), bytes, 0, bytes.length, source);
    } catch (IOException e) {
      throw new ClassNotFoundException(own.getName(), e);
    }
  }

  private static boolean isShared(String name) {
    String resource = name.replace('.', '/') + ".class";
    return SHARED.stream().anyMatch(name::startsWith)
        ? getSystemResource(resource) != null
        : getPlatformClassLoader().getResource(resource) != null;
  }

  private @Nullable JarEntry entry(String name) {
    try {
      return jar.getJarEntry(name);
    } catch (IllegalStateException closed) {
      return null;
    }
  }

  private Class<?> define(String name, JarEntry entry) throws ClassNotFoundException {
    try (InputStream in = jar.getInputStream(entry)) {
      byte[] bytes = Redirections.appliedTo(in.readNBytes(MAX_CLASS_BYTES));
      if (describesPackages && name.contains(".")) {
        describePackage(name.substring(0, name.lastIndexOf('.')));
      }
      return defineClass(name, bytes, 0, bytes.length, source);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  /** It seals none, since a jar that holds others often has the manifest of one of them. */
  private void describePackage(String name) {
    // Not on this loader, whose lock the job's code may hold.
    synchronized (manifest) {
      if (getDefinedPackage(name) == null) {
        var unused = definePackage(name, manifest, null);
      }
    }
  }

  /**
   * A jar that holds others often has their signatures, for which the JDK would refuse its URLs.
   */
  private static void removeSignatures(Path file) throws IOException {
    List<String> signatures;
    try (ZipFile zip = new ZipFile(file.toFile())) {
      signatures =
          zip.stream().map(ZipEntry::getName).filter(SIGNATURE.asMatchPredicate()).toList();
    }
    if (!signatures.isEmpty()) {
      try (FileSystem zip = FileSystems.newFileSystem(file)) {
        for (String name : signatures) {
          Files.deleteIfExists(zip.getPath(name));
        }
      }
    }
  }
}
