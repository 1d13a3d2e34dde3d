package tessel;

import java.time.Duration;

/**
 * A span of time that a branch of {@link Tx#orElse} can wait for. Make it outside the body, or each
 * rerun would start it afresh. It is kept by this process, and cannot be stored.
 */
public final class Delay {
  private final long end;

  /** A delay that starts now. */
  public Delay(Duration length) {
    end = Native.askProcess(Long.class, "delay", Tessel.seconds(length));
  }

  /** Whether it has ended. If not, and the attempt retries, its end wakes the transaction. */
  public boolean isOver(Tx tx) {
    return tx.ask(Boolean.class, "is_over", end);
  }

  /** Retries until it has ended. */
  public void await(Tx tx) {
    tx.check(isOver(tx));
  }
}
