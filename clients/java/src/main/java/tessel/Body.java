package tessel;

/**
 * The body of a transaction, or a branch of one. It may run many times, so it should do nothing but
 * use {@code tx}.
 *
 * @param <T> its result
 * @param <X> the checked exception that it may throw
 */
@FunctionalInterface
public interface Body<T, X extends Exception> {
  /** Runs one attempt. */
  T run(Tx tx) throws X;

  /**
   * A body with no result.
   *
   * @param <X> the checked exception that it may throw
   */
  @FunctionalInterface
  interface Statement<X extends Exception> {
    /** Runs one attempt. */
    void run(Tx tx) throws X;
  }
}
