package takt.api;

/**
 * The options that a job was submitted with. An option that {@link Job#define} never asks for is
 * taken for a typing mistake, and the job is refused.
 */
public interface Options {
  String text(String name, String fallback);

  /** Refuses the job unless the option is absent, or a whole number from min to max. */
  int integer(String name, int fallback, int min, int max);
}
