package takt.runtime.plan;

import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.runtime.JobFailedException;
import takt.runtime.exec.ResourceFaults;
import takt.runtime.exec.UserCode;

/** Something that all lanes of a program share. It is opened at its first use. */
final class Resource<R extends AutoCloseable> implements Supplier<R> {
  private final String name;
  private final Callable<? extends R> opener;
  private volatile @Nullable R open;
  private boolean closed;

  Resource(String name, Callable<? extends R> opener) {
    this.name = name;
    this.opener = opener;
  }

  @Override
  public R get() {
    R value = open;
    return value != null ? value : openOnce();
  }

  private synchronized R openOnce() {
    if (closed) {
      throw new JobFailedException("The resource '" + name + "' is used after the job's end");
    }
    R value = open;
    if (value == null) {
      try {
        value = Objects.requireNonNull(opener.call(), "it is null");
      } catch (Throwable failure) {
        throw ResourceFaults.note(failureToOpen(failure));
      }
      open = value;
    }
    return value;
  }

  private RuntimeException failureToOpen(Throwable failure) {
    try {
      return UserCode.failed("Opening the resource '" + name + "'", failure);
    } catch (RuntimeException passedOn) {
      return passedOn;
    }
  }

  synchronized void close() {
    R value = open;
    open = null;
    closed = true;
    try {
      if (value != null) {
        value.close();
      }
    } catch (Exception | LinkageError e) {
      throw new JobFailedException("Closing the resource '" + name + "' failed: " + e, e);
    }
  }
}
