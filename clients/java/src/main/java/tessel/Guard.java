package tessel;

/**
 * Has {@link TVar#addLater} retry while its sum would be outside a range, or {@link
 * TRecordMap#checkField} while its field is.
 *
 * @param min the least sum that is allowed
 * @param max the greatest sum that is allowed
 */
public record Guard(long min, long max) {
  /** Allows any sum. */
  public static final Guard NONE = new Guard(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Allows any sum from {@code min} up. */
  public static Guard atLeast(long min) {
    return new Guard(min, Long.MAX_VALUE);
  }

  /** Allows any sum up to {@code max}. */
  public static Guard atMost(long max) {
    return new Guard(Long.MIN_VALUE, max);
  }
}
