package tessel;

import java.lang.reflect.Type;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Puts an item in a bag or queue at a later time, whatever has been restarted by then.
 *
 * <p>Arming, moving and cancelling a timer are writes like any others. A timer whose target is full
 * waits for room. An armed timer is kept even if no one refers to it.
 */
public final class TTimer extends Handle {
  TTimer(byte[] bytes, Type type) {
    super(bytes, type);
  }

  /**
   * Has the timer put {@code item} in {@code target} when it is due, in place of whatever it was
   * armed to do. The two must be on one host.
   */
  public <T> void arm(Tx tx, Target<T> target, T item, Due due) {
    tx.ask(Object.class, "timer.arm", this, target, ((Handle) target).checked(item), due.argument);
  }

  /** Disarms it. Returns whether it was still armed, in which case its item is never delivered. */
  public boolean cancel(Tx tx) {
    return tx.ask(Boolean.class, "timer.cancel", this);
  }

  /** Changes when it is due, if it is still armed. Returns whether it was. */
  public boolean reschedule(Tx tx, Due due) {
    return tx.ask(Boolean.class, "timer.reschedule", this, due.argument);
  }

  /** When it is due, if it is still armed. */
  public Optional<Instant> due(Tx tx) {
    return Due.instant(tx.ask(List.class, "timer.due", this));
  }
}
