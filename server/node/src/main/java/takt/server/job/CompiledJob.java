package takt.server.job;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import takt.api.Job;
import takt.api.connector.Semantics;
import takt.engine.job.Code;
import takt.engine.job.Submission;
import takt.runtime.ContextLoader;
import takt.runtime.Program;
import takt.runtime.Programs;

/** A compiled job, and the class loader that finds its connectors. */
record CompiledJob(Program program, ClassLoader classes, Semantics semantics) implements Closeable {
  /** The jar is empty for a built-in job. */
  static CompiledJob open(long job, Code code, byte[] jar, Path scratch) throws IOException {
    String name = code.name();
    if (jar.length == 0) {
      return new CompiledJob(
          compile(BuiltInJobs.named(name), code),
          CompiledJob.class.getClassLoader(),
          code.semantics());
    }
    JarClassLoader classes = JarClassLoader.open(name, jar, code.semantics(), scratch);
    classes.belongTo(job);
    try {
      return new CompiledJob(
          linking(() -> compile(jobOf(name, classes), code)), classes, code.semantics());
    } catch (RuntimeException | Error e) {
      classes.close();
      throw e;
    }
  }

  private static Program compile(Job job, Code code) {
    return Programs.compile(
        job, code.options(), code.semantics(), code.dropCounts(), code.shape(), System::nanoTime);
  }

  /** Whether the job, as it was submitted, asks for an option. */
  boolean asksFor(String option, Submission submission) {
    Job job =
        classes instanceof JarClassLoader jar
            ? jobOf(submission.code(), jar)
            : BuiltInJobs.named(submission.code());
    return Programs.askedOptions(job, submission.options(), semantics).contains(option);
  }

  <P> List<P> providers(Class<P> type) {
    return providers(type, classes);
  }

  static <P> List<P> providers(Class<P> type, ClassLoader classes) {
    return linking(
        () ->
            ServiceLoader.load(type, classes).stream()
                .map(provider -> make(type, provider, classes))
                .toList());
  }

  private static <P> P make(
      Class<P> type, ServiceLoader.Provider<P> provider, ClassLoader classes) {
    if (!(provider.type().getClassLoader() instanceof JarClassLoader)) {
      return provider.get();
    }
    try (var unused = new ContextLoader(classes)) {
      return JarConnector.around(type, provider.get(), classes);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      program.closeResources();
    } finally {
      if (classes instanceof JarClassLoader jar) {
        jar.close();
      }
    }
  }

  private static Job jobOf(String name, JarClassLoader classes) {
    List<ServiceLoader.Provider<Job>> jobs =
        ServiceLoader.load(Job.class, classes).stream()
            .filter(provider -> classes.equals(provider.type().getClassLoader()))
            .toList();
    if (jobs.size() != 1) {
      throw new IllegalArgumentException(
          "'%s' names %d jobs; its file META-INF/services/%s must name one class of the jar"
              .formatted(name, jobs.size(), Job.class.getName()));
    }
    try (var unused = new ContextLoader(classes)) {
      return jobs.get(0).get();
    }
  }

  /** Makes a message for the user of what goes wrong as a jar's classes are loaded. */
  private static <T> T linking(Supplier<T> work) {
    try {
      return work.get();
    } catch (UnsupportedClassVersionError e) {
      throw new IllegalArgumentException(
          "the jar needs a newer Java than the cluster's; compile it with --release "
              + Runtime.version().feature(),
          e);
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new IllegalArgumentException(
          "the jar's classes cannot be loaded: "
              + e
              + (e.getCause() == null ? "" : ", caused by " + e.getCause())
              + "; it must hold every library that the job uses",
          e);
    }
  }
}
