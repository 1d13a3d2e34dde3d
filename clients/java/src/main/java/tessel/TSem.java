package tessel;

import java.lang.reflect.Type;

/**
 * A semaphore: units that transactions wait for and give back. If a process takes a unit and then
 * dies, the unit is lost.
 */
public final class TSem extends Handle {
  TSem(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /** Takes {@code units}, or retries if fewer are free. */
  public void acquire(Tx tx, long units) {
    tx.ask(Object.class, "sem.wait", this, units);
  }

  /** Frees {@code units}. */
  public void release(Tx tx, long units) {
    tx.ask(Object.class, "sem.signal", this, units);
  }

  /** How many units are free. This conflicts with every change. */
  public long available(Tx tx) {
    return tx.ask(Long.class, "sem.available", this);
  }
}
