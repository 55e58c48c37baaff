package takt.runtime;

/** What is left of a partition after a batch. It decides whether the watermark waits for it. */
public enum Remainder {
  /** Input that was there before any job read the source, and has not been read yet. */
  BACKLOG,

  /** Whatever may still be written to it. */
  LIVE,

  /** Nothing, ever. */
  NONE
}
