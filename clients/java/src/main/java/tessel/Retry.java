package tessel;

/**
 * Unwinds a body that has retried or met a conflict. It is an {@link Error}, so that a handler for
 * exceptions lets it pass. A body that catches it still cannot commit.
 */
public final class Retry extends Error {
  static final Retry INSTANCE = new Retry();

  private Retry() {
    super("this attempt is over; let the error pass", null, false, false);
  }
}
