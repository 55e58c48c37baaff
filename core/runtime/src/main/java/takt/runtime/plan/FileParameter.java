package takt.runtime.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import takt.api.Pipeline.Opener;
import takt.runtime.ContextLoader;
import takt.runtime.JobFailedException;
import takt.runtime.ParameterFiles;
import takt.runtime.Step;
import takt.runtime.exec.UserCode;

/**
 * A parameter whose value is made from a file. A process makes each value once, and closes it when
 * no stage uses it any more. Thread-safe.
 */
final class FileParameter {
  private static final String INITIAL = "";

  /** A value, and how many hold it. */
  private static final class Held {
    final Resource<Closing> value;
    int holders;

    Held(Resource<Closing> value) {
      this.value = value;
    }
  }

  @SuppressWarnings("try") // The user's close may throw anything.
  private record Closing(Object value) implements AutoCloseable {
    @Override
    public void close() throws Exception {
      if (value instanceof AutoCloseable closeable) {
        closeable.close();
      }
    }
  }

  private final String name;
  private final Callable<?> initial;
  private final Opener<?> opener;
  private final Map<String, Held> byReference = new HashMap<>();
  private volatile ParameterFiles files =
      reference -> {
        throw new JobFailedException("The files of parameters cannot be read here");
      };

  private volatile boolean closed;

  /** Held for the stages that will soon use it. */
  private @Nullable String prepared;

  FileParameter(String name, Callable<?> initial, Opener<?> opener) {
    this.name = name;
    this.initial = initial;
    this.opener = opener;
  }

  void readFrom(ParameterFiles source) {
    files = source;
  }

  /** The caller must {@link #release} it. */
  Object acquire(Step step) {
    return acquire(step.parameters().getOrDefault(name, INITIAL));
  }

  void release(Step step) {
    release(step.parameters().getOrDefault(name, INITIAL));
  }

  /** Makes a value ahead of its first batch. */
  void prepare(String reference) {
    if (closed) {
      return;
    }
    acquire(reference);
    // The job may have ended meanwhile.
    if (closed) {
      close();
    }
    String before;
    synchronized (this) {
      before = prepared;
      prepared = reference;
    }
    if (before != null) {
      release(before);
    }
  }

  /** Throws {@link IllegalArgumentException} unless the job can open the file. */
  void check(byte[] file) {
    try {
      new Closing(UserCode.result(opener.open(file))).close();
    } catch (Exception | LinkageError | VirtualMachineError e) {
      throw new IllegalArgumentException(
          "Bad file for parameter '"
              + name
              + "': "
              + (e instanceof IllegalArgumentException ? e.getMessage() : e),
          e);
    }
  }

  void close() {
    closed = true;
    List<Held> all;
    synchronized (this) {
      all = List.copyOf(byReference.values());
    }
    all.forEach(held -> held.value.close());
  }

  private Object acquire(String reference) {
    Held held;
    synchronized (this) {
      held =
          byReference.computeIfAbsent(
              reference, its -> new Held(new Resource<>(name, () -> open(its))));
      held.holders++;
    }
    try {
      return held.value.get().value;
    } catch (RuntimeException | Error e) {
      release(reference);
      throw e;
    }
  }

  private Closing open(String reference) throws Exception {
    try (var unused = new ContextLoader(opener.getClass().getClassLoader())) {
      return new Closing(
          UserCode.result(
              reference.equals(INITIAL) ? initial.call() : opener.open(files.read(reference))));
    }
  }

  private void release(String reference) {
    Held held;
    synchronized (this) {
      held = byReference.get(reference);
      if (held == null || --held.holders > 0) {
        return;
      }
      byReference.remove(reference);
    }
    held.value.close();
  }
}
