package takt.runtime;

/**
 * Which lanes help which owner of a hot key: those of its neighbours in the shuffle's grid, whom it
 * reaches in one hop. A <em>cell</em> is a number with a digit for each hop, and neighbours' cells
 * differ in one digit. The teams say who made a row, so this rule is part of the stored formats.
 *
 * @param cellOfHelper in the order of {@link Splitting#helpers}
 * @param spans for each digit, the product of its base and all lower ones
 */
public record Teams(int[] cellOfGroup, int[] cellOfHelper, int[] spans) {
  /** Every lane helps every owner. */
  public static final Teams ONE = new Teams(new int[1], new int[0], new int[0]);

  /** The digit in which two cells differ, or -1 unless there is just one. */
  public static int hopBetween(int cell, int other, int[] spans) {
    for (int hop = 0, below = 1; hop < spans.length; below = spans[hop++]) {
      if (cell % below == other % below && cell / spans[hop] == other / spans[hop]) {
        return cell == other ? -1 : hop;
      }
    }
    return -1;
  }
}
