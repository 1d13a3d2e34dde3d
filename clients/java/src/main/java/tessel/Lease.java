package tessel;

import java.lang.reflect.Type;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The right to finish one claim of a job. Like any handle, it can be stored and passed on.
 *
 * <p>Each operation that changes it fails with {@link TesselException.Kind#LEASE_LOST} once it has
 * run out or been ended. Closing it does not end it: the job comes again when the lease runs out.
 */
public final class Lease extends Handle {
  Lease(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** Ends the job. Make its effects in the same transaction, and they apply exactly once. */
  public void finish(Tx tx) {
    tx.ask(Object.class, "lease.finish", this);
  }

  /** Has the lease run out {@code duration} after the commit. */
  public void extend(Tx tx, Duration duration) {
    tx.ask(Object.class, "lease.extend", this, Tessel.seconds(duration));
  }

  /** Ends the lease, and has the job come again after {@code delay}. It still counts as a try. */
  public void putBack(Tx tx, Duration delay) {
    tx.ask(Object.class, "lease.put_back", this, Tessel.seconds(delay));
  }

  /**
   * As {@link #putBack}, but the job keeps the {@code reason}. Its delay is {@code backoff} after
   * its first try, and doubles after each further one, up to an hour.
   */
  public void fail(Tx tx, String reason, Duration backoff) {
    // The native library keeps 4,096 bytes, and far more would not fit in a request.
    if (reason != null && reason.length() > 2 * 4096) {
      reason = reason.substring(0, reason.offsetByCodePoints(0, 4096));
    }
    tx.ask(Object.class, "lease.fail", this, reason, Tessel.seconds(backoff));
  }

  /** Ends the lease without using a try, and has the job come again when it is due. */
  public void putOff(Tx tx, Due due) {
    tx.ask(Object.class, "lease.put_off", this, due.argument);
  }

  /** When it runs out, if it is still held. */
  public Optional<Instant> expires(Tx tx) {
    return Due.instant(tx.ask(List.class, "lease.expires", this));
  }
}
