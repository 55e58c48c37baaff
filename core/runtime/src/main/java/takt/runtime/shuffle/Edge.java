package takt.runtime.shuffle;

import takt.runtime.codec.Type;

/**
 * One stream's way into one keyed operator. An operator may have several; records with the same
 * origin then reach it in the order of their edges.
 *
 * @param id the edge's place among all of the job's
 * @param stage the receiving stage
 * @param operator the receiver's place in its stage
 * @param fixedKeyWords the size of every key, or {@link Type#VARIABLE}
 */
public record Edge(int id, int stage, int operator, int fixedKeyWords) {
  /** Where the key lies in the record that starts here. */
  public int keyAt(int start, long header) {
    int afterPath = start + Envelope.HEADER_WORDS + Envelope.pathWords(header);
    return fixedKeyWords == Type.VARIABLE ? afterPath + 1 : afterPath;
  }

  public int keyWords(long[] words, int keyAt) {
    return fixedKeyWords == Type.VARIABLE ? (int) words[keyAt - 1] : fixedKeyWords;
  }
}
