package takt.parquet.read;

import java.io.IOException;
import java.util.concurrent.Callable;
import takt.api.connector.InputLostException;
import takt.parquet.place.Place;

/** One version of a file. It tells a place that fails from content that is bad. */
record InputFile(Place place, String name, String version, long sizeBytes) {
  /** Carries the place's failure through the library, which takes every other for damage. */
  private static final class PlaceFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final IOException failure;

    PlaceFailure(IOException failure) {
      super(failure);
      this.failure = failure;
    }
  }

  /** To be called within {@link #decoding}. */
  byte[] read(long offset, int length) {
    try {
      return place.read(name, version, offset, length);
    } catch (IOException e) {
      throw new PlaceFailure(e);
    }
  }

  /** Runs work on the file's content. Whatever that throws, but for the place, stops the job. */
  <T> T decoding(Callable<T> work) throws IOException {
    try {
      return work.call();
    } catch (Exception | StackOverflowError e) {
      throw failureFor(e);
    }
  }

  private IOException failureFor(Throwable thrown) {
    for (Throwable cause = thrown; cause != null; cause = cause.getCause()) {
      if (cause instanceof PlaceFailure outside) {
        return outside.failure;
      } else if (cause instanceof BadFileException bad) {
        return new InputLostException(this + " " + bad.getMessage());
      }
    }
    InputLostException damaged =
        new InputLostException("%s is damaged: %.300s".formatted(this, thrown));
    damaged.initCause(thrown);
    return damaged;
  }

  @Override
  public String toString() {
    return place + "/" + name;
  }
}
