package takt.parquet.write;

/** A value that its column cannot hold as it is. */
final class MisfitException extends Exception {
  private static final long serialVersionUID = 1;

  MisfitException(String column, String value, String complaint) {
    super("%s: %.60s %s".formatted(column, value, complaint), null, false, false);
  }
}
