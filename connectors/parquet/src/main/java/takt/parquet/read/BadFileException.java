package takt.parquet.read;

/** Says what is wrong with a file, in words that follow its name. */
final class BadFileException extends RuntimeException {
  private static final long serialVersionUID = 1;

  BadFileException(String predicate) {
    super(predicate);
  }

  static void damagedUnless(boolean isSound, String what) {
    if (!isSound) {
      throw new BadFileException("is damaged: " + what);
    }
  }
}
