package tessel;

import static tessel.TesselException.Kind.MISUSE;

import java.lang.reflect.Type;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The result of an operation that a host runs at the commit, such as {@link Tx#takeLater} or {@link
 * TVar#addLater}. The body can store it or return it, but cannot look at it. So no key is held
 * while the body runs, and any number of transactions can share one queue or number.
 *
 * <p>Such an operation means just what reading and then writing would. It is fastest if the body
 * does its other reads first, and if its operations are all on one host.
 *
 * @param <T> the type of the result
 */
public final class Later<T> {
  final long number;
  private final AtomicReference<Result> slot;
  private final Type item;
  private final boolean isClaim;

  Later(long number, AtomicReference<Result> slot, Type item, boolean isClaim) {
    this.number = number;
    this.slot = slot;
    this.item = item;
    this.isClaim = isClaim;
  }

  /** A claim's job alone, which can be stored. */
  public static <T> Later<T> jobOf(Later<Claim<T>> claim) {
    return new Later<>(claim.number, claim.slot, claim.item, false);
  }

  /**
   * The result. This fails with {@code MISUSE} unless its transaction has committed.
   *
   * <p>An item of another type throws {@link UndecodableException}, which has it. It has been taken
   * all the same.
   */
  @SuppressWarnings("unchecked")
  public T get() {
    Result result = untyped();
    return isClaim
        ? (T)
            new Claim<>(
                result.lease().orElseThrow(),
                result.tries(),
                result.jobId,
                () -> result.decode(item))
        : result.itemAs(item);
  }

  /** The result, as {@link Tessel#resolveWithResults} would give it. */
  public Result untyped() {
    if (slot.get() == null) {
      throw new TesselException(
          MISUSE,
          "a Later has no result until its transaction has committed; return it from the body");
    }
    return slot.get();
  }
}
