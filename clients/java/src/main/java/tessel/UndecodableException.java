package tessel;

import java.util.Optional;

/**
 * The item of a {@link Later}, or a job, is not of the type that it was read as. It has been taken
 * or claimed all the same, so this is not a {@link TesselException}.
 */
public final class UndecodableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Result item;

  /** The failure to read a job. */
  UndecodableException(Throwable cause) {
    super("the job could not be decoded: " + cause.getMessage(), cause);
    this.item = null;
  }

  /** The failure to read {@code item}. */
  UndecodableException(TesselException cause, Result item) {
    super(cause.getMessage() + "; its transaction has committed, and item() has it", cause);
    this.item = item;
  }

  /** The item with no type. It is empty for a job, which is still in its work queue. */
  public Optional<Result> item() {
    return Optional.ofNullable(item);
  }
}
