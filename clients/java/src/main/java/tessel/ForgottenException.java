package tessel;

/**
 * {@link Tessel#resolve} came too long after the process that made the commit had gone. The
 * transaction may or may not have been applied.
 */
public final class ForgottenException extends RuntimeException {
  ForgottenException(String message) {
    super(message);
  }
}
