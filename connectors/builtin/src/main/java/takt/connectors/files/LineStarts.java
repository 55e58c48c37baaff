package takt.connectors.files;

/**
 * Compares how the lines of one CSV record begin. Rows tend to begin with an id or a time, and a
 * row that is cut short still does, while the lines of a text seldom do.
 */
final class LineStarts {
  /** The form of a first cell that has no digit, or is not whole. */
  private static final long OTHER = 0;

  private final char delimiter;
  private long firstForm = OTHER;
  private long pendingForm = OTHER;
  private long lines;
  private long alike;
  private boolean isInFirstCell;
  private boolean isAtLineStart = true;
  private long punctuation;
  private boolean hasDigit;
  private boolean hasLetter;

  LineStarts(char delimiter) {
    this.delimiter = delimiter;
  }

  /** Takes the record's next byte. */
  void add(int next) {
    if (RecordEnds.isLineEnd((byte) next)) {
      compare(pendingForm);
      isAtLineStart = true;
      return;
    }
    if (pendingForm != OTHER) {
      compare(next == ' ' ? -pendingForm : pendingForm);
    }
    if (isAtLineStart) {
      isAtLineStart = false;
      isInFirstCell = true;
      lines++;
      punctuation = 1;
      hasDigit = false;
      hasLetter = false;
    }
    if (!isInFirstCell) {
      return;
    }
    if (next == delimiter) {
      endFirstCell();
    } else if (next >= '0' && next <= '9') {
      hasDigit = true;
    } else if (Character.isLetter(next)) {
      hasLetter = true;
    } else {
      punctuation = 31 * punctuation + next;
    }
  }

  private void endFirstCell() {
    isInFirstCell = false;
    pendingForm = hasDigit ? 2 * punctuation + (hasLetter ? 1 : 0) : OTHER;
  }

  /** A space after the delimiter is part of the form, since prose has one: {@code 12, High St}. */
  private void compare(long form) {
    pendingForm = OTHER;
    if (form == OTHER) {
      return;
    }
    if (lines == 1) {
      firstForm = form;
    } else if (form == firstForm) {
      alike++;
    }
  }

  /** Whether most lines after the first begin with a cell of its form. */
  boolean areMostlyAlike() {
    return 2 * alike > lines - 1 && lines > 1;
  }
}
