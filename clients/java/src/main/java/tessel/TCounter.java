package tessel;

import java.lang.reflect.Type;

/** A count that is never negative, and that many transactions can change at once. */
public final class TCounter extends Handle {
  TCounter(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** Raises the count. */
  public void add(Tx tx, long amount) {
    tx.ask(Object.class, "counter.add", this, amount);
  }

  /** Lowers the count, or retries if it is less than {@code amount}. */
  public void take(Tx tx, long amount) {
    tx.ask(Object.class, "counter.take", this, amount);
  }

  /**
   * As {@link #take}, but saves a round trip by leaving the check to the commit. If the count is
   * short, the body runs again and retries here. The rest of the body must not depend on its
   * success.
   */
  public void deduct(Tx tx, long amount) {
    tx.ask(Object.class, "counter.deduct", this, amount);
  }

  /** The exact count. This conflicts with every change to it. */
  public long get(Tx tx) {
    return tx.ask(Long.class, "counter.get", this);
  }
}
