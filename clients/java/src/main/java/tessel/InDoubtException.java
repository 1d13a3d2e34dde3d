package tessel;

/**
 * The caller stopped waiting while its commit was on the way. Do not simply run the transaction
 * again: {@link Tessel#resolve} says whether it was applied.
 */
public final class InDoubtException extends RuntimeException {
  private final String id;

  InDoubtException(String id) {
    super("the transaction may or may not have committed; resolve " + brief(id) + " to find out");
    this.id = id;
  }

  /** Leaves out any taken items, which follow a plus. */
  private static String brief(String id) {
    return id.replaceFirst("[+].*", "+");
  }

  /** Names the commit. Any process may resolve it. */
  public String id() {
    return id;
  }
}
