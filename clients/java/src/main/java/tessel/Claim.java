package tessel;

import java.util.function.Supplier;

/**
 * A job that has been claimed from a {@link TWorkQueue}.
 *
 * @param <T> the type of the job
 */
public final class Claim<T> {
  private final Lease lease;
  private final int tries;
  private final String id;
  private final Decoded<T> job;

  Claim(Lease lease, long tries, String id, Supplier<T> decode) {
    this.lease = lease;
    this.tries = (int) Math.min(tries, Integer.MAX_VALUE);
    this.id = id;
    job = Decoded.by(decode);
  }

  /** The job's id. */
  public String id() {
    return id;
  }

  /**
   * The job. If it is not a {@code T} this throws {@link UndecodableException}, but it is claimed
   * all the same: leave its lease to run out, and it goes to another worker or the dead letters.
   *
   * <p>In the claiming body, ask {@link #isDecoded} first. An exception there would undo the claim,
   * and leave the job at the front for every worker to fail on.
   */
  public T job() {
    return job.get();
  }

  /** Whether the job is a {@code T}. */
  public boolean isDecoded() {
    return job.failure() == null;
  }

  /** How many times the job has been claimed, this time included. */
  public int tries() {
    return tries;
  }

  /** The right to finish it. */
  public Lease lease() {
    return lease;
  }
}
