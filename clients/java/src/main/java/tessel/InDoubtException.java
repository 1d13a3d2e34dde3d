package tessel;

/**
 * The caller stopped waiting while its commit was on the way. Do not simply run the transaction
 * again: {@link Tessel#resolve} says whether it was applied.
 */
public final class InDoubtException extends RuntimeException {
  private final String id;

  InDoubtException(String id) {
    super("the transaction may or may not have committed; resolve " + id + " to find out");
    this.id = id;
  }

  /** Names the commit. Any process may resolve it. */
  public String id() {
    return id;
  }
}
